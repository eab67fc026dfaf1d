package prepared

import (
	"bytes"
	"slices"

	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Context is the settings under which a session parses and plans now. It is made for one question, and is not kept.
type Context struct {
	Eager    *session.Settings // those that its backends always get
	Parsing  uint64            // identifies those of them that can affect how text is parsed
	Planned  uint64            // and those that a plan may hold
	Analyzer *effects.Analyzer
	Reported *session.Parameters // as of the backend's last ReadyForQuery
	Delta    *session.Delta

	Unreported bool // one that affects parsing may have changed since then
	Unrevised  *Unrevised

	Block, Failed bool
	SnapshotTaken bool
}

// Unrevised is the statements that have been parsed under a change that the backend has yet to report.
// A reload is such a change too, and nothing announces it.
type Unrevised struct {
	list []*session.Statement
	from int // 1 and the mark in the session's statements ahead of the first that a backend has parsed since it last reported
}

// Sent comes before the session is given a statement that its backend is about to parse.
func (u *Unrevised) Sent(to *session.Statements) {
	if u.from == 0 {
		u.from = 1 + to.Mark()
	}
}

// Reloaded corrects those for the values that the backend has now reported, and that are no doing of the session's. It yields each that it changes.
func (u *Unrevised) Reloaded(in *session.Statements, reported *session.Parameters, own *session.Delta, revised func(*session.Statement)) {
	if u.from == 0 {
		return
	}
	for st := range in.PutSince(u.from - 1) {
		if st.Parsed == nil || st.Parsed.ParseHash == reported.ParseHash {
			continue
		}
		st.Parsed = st.Parsed.Restored(reported, func(name string) bool {
			return !own.Touches(func(changed string) bool { return changed == name })
		})
		revised(st)
	}
}

// Add takes a new one.
func (u *Unrevised) Add(st *session.Statement) { u.list = append(u.list, st) }

// Has reports whether st is one.
func (u *Unrevised) Has(st *session.Statement) bool { return slices.Contains(u.list, st) }

// Revise corrects their Parsed, now that the backend has reported.
func (u *Unrevised) Revise(reported *session.Parameters) {
	for _, st := range u.list {
		st.Parsed = reported
	}
	*u = Unrevised{}
}

// MayShare reports whether what a new statement means can be told from here, if no name can mean an object of its session's own.
func (c *Context) MayShare(st *session.Statement) bool {
	stmts := st.Query.Statements
	// Another session's copy could stand for an earlier time.
	readsClock := effects.AnyOf(stmts, effects.TransactionTime) && effects.ReadsClockWhenParsed(st.Written(), st.Parsed.Lexing)
	return !c.Delta.Touches(outline.AffectsParsing) && (len(stmts) != 1 || stmts[0].Kind != effects.Execute) && !readsClock
}

// Share gives it the alias that it has in common with the statements of sessions that have the same role, search path and settings for parsing.
func (c *Context) Share(st *session.Statement) { st.Share(st.Parsed.ParseHash + c.Parsing) }

// KeepApart gives it one of its own instead, by a number that is never used again.
func (c *Context) KeepApart(st *session.Statement, serial uint64) {
	st.Share(st.Parsed.ParseHash + c.Parsing + serial)
}

// NoteParsing comes behind the message that prepares a client's statement. It returns the settings that the backend must be asked for, if it has started.
func (c *Context) NoteParsing(st *session.Statement, started bool) (ask [][]byte) {
	if st.Context, st.Namespace = c.Parsing, c.Parsing; c.Parsing != 0 {
		st.Quiet = c.Eager.Only(isQuietParsing)
	}
	if !started || !c.Delta.Touches(isQuietParsing) || !c.mayFollowQuery(st) {
		return nil
	}
	for _, name := range quietParsing {
		ask = append(ask, []byte(name))
	}
	return ask
}

// quietParsing is the settings that a statement keeps from its Parse, beside those that a server reports.
// Another backend must parse it under the same, or it would mean something else there, and for other sessions too.
var quietParsing = []string{"array_nulls", "backslash_quote", "lc_monetary", "timezone_abbreviations", "transform_null_equals", "xmloption"}

func isQuietParsing(name string) bool { return slices.Contains(quietParsing, name) }

// GotQuiet takes the answer for NoteParsing.
func GotQuiet(st *session.Statement, row *wire.Reader) {
	for _, name := range quietParsing {
		st.Quiet.Set(name, string(row.Value()))
	}
}

// quietChanges lists those that may differ from when st was first parsed.
func (c *Context) quietChanges(st *session.Statement) (names []string) {
	if st.Quiet.Len() == 0 && st.Context == c.Parsing && !c.Delta.Touches(isQuietParsing) {
		return nil
	}
	for _, name := range quietParsing {
		then, had := st.Quiet.Get(name)
		if now, has := c.Eager.Get(name); had != has || then != now || c.Delta.Touches(func(other string) bool { return other == name }) {
			names = append(names, name)
		}
	}
	return names
}

// ParsedUnder returns the value that a setting had for st, or nil for its default.
func ParsedUnder(st *session.Statement, name string) *string {
	if !isQuietParsing(name) {
		return new(st.Parsed.Get(name))
	}
	if value, had := st.Quiet.Get(name); had {
		return &value
	}
	return nil
}

// mayFollowQuery reports whether a query of the proxy's may come before st in its transaction.
func (c *Context) mayFollowQuery(st *session.Statement) bool {
	alone := effects.OwnTransaction
	if !c.Block {
		alone |= effects.NeedsBlock // from PostgreSQL 18, an earlier statement in the batch makes a block
	}
	return !c.Failed && !slices.ContainsFunc(st.Query.Statements, func(fx effects.Statement) bool {
		return fx.Flags&alone != 0 || fx.Isolation != effects.DefaultIsolation || effects.IsBare(&fx) && !c.SnapshotTaken ||
			fx.Kind != effects.Plain && fx.Kind != effects.Prepare && fx.Kind != effects.Execute
	})
}

// Changed lists the settings that may differ from when st was first parsed.
func (c *Context) Changed(st *session.Statement) (names []string) {
	now := c.Reported
	if c.Unrevised.Has(st) {
		return nil
	}
	names = c.quietChanges(st)
	for _, name := range session.ParseTime {
		if c.Unreported || st.Parsed.ParseHash != now.ParseHash && st.Parsed.Get(name) != now.Get(name) {
			names = append(names, name)
		}
	}
	if names == nil || !c.mayFollowQuery(st) {
		return nil
	}
	return names
}

// AsRunNow keeps a statement apart once the session has changed a setting that
// it was parsed under. The server parses a statement again after any change to
// the schema, under the settings of whoever runs it next, and the sessions that
// still have the first settings must not get that result. catalog is the frontier's latest value.
func (c *Context) AsRunNow(st *session.Statement, catalog uint64) *session.Statement {
	now := c.Reported.ParseHash
	switch {
	case st.Alias == "", c.Unrevised.Has(st):
		return st
	case c.parsesUnseen():
		now = 0
	case c.quietChanges(st) != nil:
		now += c.Parsing + 1
	case now == st.Parsed.ParseHash:
		return st
	}
	return st.Variant(now + catalog)
}

// parsesUnseen reports whether a setting that affects parsing may have a value that the proxy does not know.
func (c *Context) parsesUnseen() bool {
	return c.Unreported || c.Delta.Touches(isQuietParsing)
}

// ParsedText returns the text by which a Parse prepares st again, or nil if its PREPARE must run. That
// would look for the types of its parameters again, and may find others.
func ParsedText(st *session.Statement) []byte {
	switch {
	case !st.SQL:
		return st.Text
	case st.Shape == 0 || len(st.ParameterTypes()) == 0:
		return nil
	}
	return effects.PreparedBody(st.Text, st.Parsed.Lexing)
}

// AsFirstDescribed takes a reply to that Describe or to a later one, and returns what stands for it.
func AsFirstDescribed(st *session.Statement, msg []byte) []byte {
	if msg[0] != wire.RowDescription && msg[0] != wire.NoData {
		return msg
	}
	if st.Columns == nil {
		st.Columns = bytes.Clone(msg)
	}
	return st.Columns
}

package relay

import (
	"slices"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/setbatch"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// quietParsing is the settings that a statement keeps from its Parse, beside those that a server reports.
// Another backend must parse it under the same, or it would mean something else there, and for other sessions too.
var quietParsing = []string{"array_nulls", "backslash_quote", "lc_monetary", "timezone_abbreviations", "transform_null_equals", "xmloption"}

func isQuietParsing(name string) bool { return slices.Contains(quietParsing, name) }

// noteParsing comes behind the message that prepares a client's statement.
func (s *Session) noteParsing(st *session.Statement) {
	eager := s.eagerSettings()
	if st.Context = eager.Context; eager.Context != 0 {
		st.Quiet = eager.Only(isQuietParsing)
	}
	if !s.w.started || !s.w.delta.Touches(isQuietParsing) || !s.mayFollowQuery(st) {
		return
	}
	args := make([][]byte, len(quietParsing))
	for i, name := range quietParsing {
		args[i] = []byte(name)
	}
	s.run(setbatch.SQLGet(len(args)), exchange.Support, args...).wants(want{reads: exchange.ParseSettings, st: st})
	s.caughtUp()
}

func gotParseSettings(st *session.Statement, row *wire.Reader) {
	for _, name := range quietParsing {
		st.Quiet.Set(name, string(row.Value()))
	}
}

// quietChanges lists those that may differ from when st was first parsed.
func (s *Session) quietChanges(st *session.Statement) (names []string) {
	eager := s.eagerSettings()
	if st.Quiet.Len() == 0 && st.Context == eager.Context && !s.w.delta.Touches(isQuietParsing) {
		return nil
	}
	for _, name := range quietParsing {
		then, had := st.Quiet.Get(name)
		if now, has := eager.Get(name); had != has || then != now || s.w.delta.Touches(func(other string) bool { return other == name }) {
			names = append(names, name)
		}
	}
	return names
}

// parsedUnder returns the value that a setting had for st, or nil for its default.
func parsedUnder(st *session.Statement, name string) *string {
	if !isQuietParsing(name) {
		return new(st.Parsed.Get(name))
	}
	if value, had := st.Quiet.Get(name); had {
		return &value
	}
	return nil
}

// mayFollowQuery reports whether a query of the proxy's may come before st in its transaction.
func (s *Session) mayFollowQuery(st *session.Statement) bool {
	alone := effects.OwnTransaction
	if !s.w.HasBlock() {
		alone |= effects.NeedsBlock // from PostgreSQL 18, an earlier statement in the batch makes a block
	}
	return s.w.Status() != wire.Failed && !slices.ContainsFunc(st.Query.Statements, func(fx effects.Statement) bool {
		return fx.Flags&alone != 0 || fx.Isolation != effects.DefaultIsolation || effects.IsBare(&fx) && !s.w.snapshotTaken ||
			fx.Kind != effects.Plain && fx.Kind != effects.Prepare && fx.Kind != effects.Execute
	})
}

// readsClockWhenParsed reports whether another session's copy of st could stand for an earlier time.
func (s *Session) readsClockWhenParsed(st *session.Statement) bool {
	return effects.AnyOf(st.Query.Statements, effects.TransactionTime) &&
		effects.ReadsClockWhenParsed(st.Written(), st.Parsed.Lexing)
}

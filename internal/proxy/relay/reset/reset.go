// Package reset answers the requests with which pools clear a session: DISCARD ALL, and the statements that it stands for. For SET search_path, see path.go.
//
// A session without a backend of its own is only values in the proxy, so no server has anything of its to free.
// A request is answered here if it is a whole transaction, has nothing but such statements, and cannot fail.
// Anything else goes to a server, which then gives the error or rolls the reset back.
package reset

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/frontend"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Answer is the outcome of such a request.
type Answer struct {
	Frees   effects.Frees
	Replies []byte
	Size    int      // of a batch's messages, up to its Sync
	Parsed  []Parsed // the statements that a batch leaves

	path string // the search path that it leaves, if it sets one
}

// command is one of its statements. The zero value is any other.
type command struct {
	frees effects.Frees
	path  string
}

// commandOf takes a text and its analysis, which may be nil.
func commandOf(q *effects.Query, text []byte, paths *Paths) command {
	switch {
	case q == nil || len(q.Statements) != 1 || !isPlain(text):
	case !assignsPath(&q.Statements[0]):
		return command{frees: q.Statements[0].Frees}
	case paths.of(text) != "":
		return command{setsPath, paths.of(text)}
	}
	return command{}
}

// Parsed is a statement that a batch has prepared.
type Parsed struct {
	Name  string
	Text  []byte
	Query *effects.Query
}

// Begins reports whether a request that starts with these statements may be one.
func Begins(q *effects.Query) bool {
	return len(q.Statements) > 0 && (q.Statements[0].Frees != 0 || assignsPath(&q.Statements[0]))
}

// OfQuery answers a Query in a session that has those statements.
func OfQuery(q *effects.Query, text []byte, has *session.Statements, paths *Paths) (a Answer, ok bool) {
	if c := commandOf(q, text, paths); c.frees == setsPath {
		a.execute(c)
		return a, true
	}
	for i := range q.Statements {
		frees := q.Statements[i].Frees
		if frees == 0 || frees == effects.FreesAll && len(q.Statements) > 1 { // that would be in a block
			return a, false
		}
		if frees == effects.FreesLocks {
			a.describe(frees, pgproto3.TextFormat)
		}
		a.execute(command{frees: frees})
	}
	return a, isPlain(text) && a.leavesNoPlans(has)
}

// isPlain reports whether every server reads a text alike, in any encoding. A vertical tab is a space only from PostgreSQL 16.
func isPlain(text []byte) bool { return effects.IsASCII(text) && bytes.IndexByte(text, '\v') < 0 }

// leavesNoPlans is false for a DISCARD PLANS that prepared statements outlast. Their plans are on the servers.
func (a *Answer) leavesNoPlans(has *session.Statements) bool {
	return a.Frees&effects.FreesPlans == 0 || a.Frees&effects.FreesStatements != 0 || has.Len() == 0
}

var tags = map[effects.Frees]string{
	effects.FreesAll: "DISCARD ALL", effects.FreesCursors: "CLOSE CURSOR ALL", effects.FreesIdentity: "SET", effects.FreesSettings: "RESET",
	effects.FreesStatements: "DEALLOCATE ALL", effects.FreesChannels: "UNLISTEN", effects.FreesLocks: "SELECT 1",
	effects.FreesPlans: "DISCARD PLANS", effects.FreesTemporaries: "DISCARD TEMP", effects.FreesSequences: "DISCARD SEQUENCES", setsPath: "SET",
}

func (a *Answer) execute(c command) {
	frees := c.frees
	if frees&(setsPath|effects.FreesSettings) != 0 {
		a.path = c.path
	}
	if a.Frees |= frees; frees == effects.FreesLocks {
		a.Replies, _ = (&pgproto3.DataRow{Values: [][]byte{{}}}).Encode(a.Replies) // only a huge message fails
	}
	a.Replies = wire.AppendText(a.Replies, wire.CommandComplete, tags[frees])
}

func (a *Answer) describe(frees effects.Frees, format int16) {
	const oidVoid = 2278
	if frees != effects.FreesLocks {
		a.reply(wire.NoData)
		return
	}
	column := pgproto3.FieldDescription{Name: []byte("pg_advisory_unlock_all"), DataTypeOID: oidVoid, DataTypeSize: 4, TypeModifier: -1, Format: format}
	a.Replies, _ = (&pgproto3.RowDescription{Fields: []pgproto3.FieldDescription{column}}).Encode(a.Replies) // as above
}

func (a *Answer) reply(kind byte) { a.Replies = wire.Begin(a.Replies, kind) }

// Batch is what a request in the extended protocol is read against.
type Batch struct {
	Has   *session.Statements
	Most  int // named statements
	Paths *Paths
	// Analyze returns nil if it cannot tell at once.
	Analyze func(text []byte) *effects.Query

	answer Answer
	portal []byte  // the name of the latest
	bound  command // its statement, until it is executed
	format int16
}

// Answer answers the batch that starts the input, if its Sync has come.
func (b Batch) Answer(input []byte) (_ Answer, ok bool) {
	const mostMessages = 64
	count := 0
	for msg := range wire.Messages(input) {
		if msg[0] == wire.Sync {
			return b.answer, b.answer.leavesNoPlans(b.Has)
		}
		body := wire.Body(msg)
		if count++; count > mostMessages || !b.take(msg[0], &body) || body.Short || len(body.Rest) > 0 {
			break
		}
		b.answer.Size += len(msg)
	}
	return Answer{}, false
}

func (b *Batch) take(kind byte, body *wire.Reader) bool {
	switch kind {
	case wire.Parse:
		return b.parse(body.String(), body.String(), body.Bytes(2))
	case wire.Bind:
		return b.bind(body)
	case wire.Describe:
		return b.describe(body.Byte(), body.String())
	case wire.Execute:
		return b.execute(body.String(), body.Int32())
	}
	return kind == wire.Flush
}

func isPlainName(name []byte) bool {
	return !frontend.Reserved(name) && isPlain(name) && len(session.Truncate(name)) == len(name)
}

// find returns the text of a statement as the batch has left it so far.
func (b *Batch) find(name []byte) (text []byte, found bool) {
	for _, p := range b.answer.Parsed {
		if p.Name == string(name) {
			text, found = p.Text, true
		}
	}
	st := b.Has.Get(name)
	if found || st == nil || len(name) > 0 && b.answer.Frees&effects.FreesStatements != 0 {
		return text, found
	}
	if st.SQL || !bytes.Equal(st.Types, frontend.NoParameters) {
		return nil, true
	}
	return st.Written(), true
}

func (b *Batch) lookUp(name []byte) command {
	if text, _ := b.find(name); isPlainName(name) {
		return commandOf(b.Analyze(text), text, b.Paths)
	}
	return command{}
}

func (b *Batch) parse(name, text, types []byte) bool {
	q := b.Analyze(text)
	if _, taken := b.find(name); commandOf(q, text, b.Paths).frees == 0 || !isPlainName(name) || !bytes.Equal(types, frontend.NoParameters) ||
		len(name) > 0 && (taken || b.Has.Len()+len(b.answer.Parsed) >= b.Most) {
		return false
	}
	b.answer.Parsed = append(b.answer.Parsed, Parsed{string(name), text, q})
	b.answer.reply(wire.ParseComplete)
	return true
}

func (b *Batch) bind(body *wire.Reader) bool {
	portal, c := body.String(), b.lookUp(body.String())
	_, formats := oneFormat(body)
	values := body.Uint16()
	format, results := oneFormat(body)
	if c.frees == 0 || !formats || values != 0 || !results || len(portal) > 0 && (b.portal != nil || !isPlainName(portal)) || len(b.portal) > 0 {
		return false
	}
	b.portal, b.bound, b.format = portal, c, format
	b.answer.reply(wire.BindComplete)
	return true
}

// oneFormat reads a list that has at most one.
func oneFormat(body *wire.Reader) (format int16, ok bool) {
	switch body.Uint16() {
	case 0:
		return pgproto3.TextFormat, true
	case 1:
		code := body.Bytes(2)
		if len(code) == 2 && binary.BigEndian.Uint16(code) <= pgproto3.BinaryFormat {
			return int16(code[1]), true
		}
	}
	return 0, false
}

func (b *Batch) describe(kind byte, name []byte) bool {
	if kind == 'S' {
		frees := b.lookUp(name).frees
		b.answer.Replies = append(b.answer.Replies, frontend.DescribeNoParameters...)
		b.answer.describe(frees, pgproto3.TextFormat)
		return frees != 0
	}
	b.answer.describe(b.bound.frees, b.format)
	return kind == 'P' && b.bound.frees != 0 && bytes.Equal(name, b.portal)
}

func (b *Batch) execute(portal []byte, limit int) bool {
	a, frees := &b.answer, b.bound.frees
	if frees == 0 || !bytes.Equal(portal, b.portal) || frees == effects.FreesAll && a.Frees != 0 || // that would be in a pipeline
		frees == effects.FreesLocks && limit == 1 { // and this suspended
		return false
	}
	if frees&effects.FreesStatements != 0 {
		a.Parsed = slices.DeleteFunc(a.Parsed, func(p Parsed) bool { return p.Name != "" })
	}
	a.execute(b.bound)
	b.bound = command{}
	return true
}

// Settings returns those that a session has after the answer, and what would be reported then. changed is false if they stay as they are.
// startup is those of its startup packet, and greeted what it was told under them.
func (a *Answer) Settings(has, startup *session.Settings, params, greeted *session.Parameters) (_ session.Settings, _ *session.Parameters, changed bool) {
	resets := func(name string) bool {
		if session.Identity(name) {
			return a.Frees&effects.FreesIdentity != 0
		}
		return a.Frees&effects.FreesSettings != 0
	}
	differs := func(name string) bool {
		value, had := has.Get(name)
		first, hadFirst := startup.Get(name)
		return resets(name) && (had != hadFirst || value != first)
	}
	for name, value := range has.Unlike(startup) {
		changed = changed || resets(name) && (value != session.Blank || startup.Has(name))
	}
	for name := range startup.Unlike(has) {
		changed = changed || resets(name)
	}
	if !changed {
		return session.Settings{}, params, false
	}
	settings, kept := startup.Only(resets), has.Only(func(name string) bool { return !resets(name) })
	settings.Merge(&kept)
	return settings, params.Restored(greeted, func(name string) bool {
		return differs(name) || name == "is_superuser" && (differs("role") || differs("session_authorization"))
	}), true
}

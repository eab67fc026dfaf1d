package relay

import (
	"bytes"
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/frontend"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/reloads"
	"holdfast/internal/proxy/relay/script"
	"holdfast/internal/proxy/relay/setbatch"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// prepared is a statement that a backend has, or will have if nothing fails.
type prepared struct {
	shape   uint64             // as the backend described it
	doubted bool               // a statement that is not understood may have deallocated it, or its plan may be another's
	used    uint64             // when, on the backend's count
	since   uint64             // the changes to the catalog that the server had when it parsed it
	st      *session.Statement // only for one under the client's own name

	period   *reloads.Period    // in which it was parsed
	parsedAt int64              // as session.Statement.Made
	planning planning           // under which it has been bound
	awaited  *session.Statement // whose Parse may yet be skipped, which would leave an older copy there
}

// standsFor reports whether a copy is recent enough. The server does not parse it again
// when a name comes to mean something else, as by a new overload or a table earlier in the path.
func (p *prepared) standsFor(st *session.Statement) bool {
	return p != nil && !p.doubted && p.since >= st.Since && p.period.Covers(st) && (p.parsedAt >= st.Made || !mayNameInConstant(st))
}

// mayNameInConstant reports whether a constant may stand for whichever role, label or other object had a name at the time of the Parse.
// No catalog tells of all those in time, so such a statement takes no copy that is older than itself.
func mayNameInConstant(st *session.Statement) bool {
	return st.Parsed != nil && effects.MayNameObject(st.Written(), st.Parsed.Lexing)
}

// changesSeen counts the changes to the catalog that the backend's server is sure to have.
func (b *Backend) changesSeen() uint64 {
	if b.replica {
		return b.class.db.OnReplicas().Changes
	}
	return b.class.db.Changes()
}

func (b *Backend) doubtStatements() {
	for _, p := range b.statements {
		p.doubted = true
	}
}

// newStatement copies a statement out of the client's Parse. parsed says that a server will check that, as the session's role.
func (s *Session) newStatement(draft *session.Statement, q *effects.Query, named, parsed bool) *session.Statement {
	text, source := draft.Text, []byte(nil)
	if rewritten := s.rewrite(text, q.Statements); rewritten != nil {
		text, source = rewritten.Text, bytes.Clone(text)
	}
	types := draft.Types
	if !s.w.staysPut(text) {
		both := slices.Concat(text, types)
		text, types = both[:len(text):len(text)], both[len(text):]
	}
	st := &session.Statement{
		Text: text, Types: types, Source: source,
		Parsed: s.reported(), Query: q, Analyzer: s.class.db.Analyzer(),
	}
	s.reviseLater(st)
	if !named {
		return st
	}
	st.Types, st.Made, st.Since = bytes.Clone(st.Types), s.r.world.Clock().UnixMicro(), s.class.db.Changes()
	context := st.Parsed.ParseHash + s.eagerSettings().Context
	if s.w.delta.Touches(outline.AffectsParsing) || s.mayHaveOwnObjects() || len(q.Statements) == 1 && q.Statements[0].Kind == effects.Execute ||
		s.readsClockWhenParsed(st) {
		context += s.r.tokens.Serial() // what it means cannot be told from here, so it is not shared
	} else if st.Loose = parsed && len(q.Statements) == 1 && !embeds(q); st.Loose {
		context -= s.immaterial(st)
	}
	st.Share(context)
	return st
}

// mayHaveOwnObjects reports whether a name could mean a temporary object, or one that is not committed yet.
func (s *Session) mayHaveOwnObjects() bool {
	return s.pin != 0 || s.w.flags&(effects.Schema|effects.Holds|effects.Opaque) != 0 || s.w.holdings.text.found != 0
}

func embeds(q *effects.Query) bool {
	return q.Statements[0].Embeds || q.Statements[0].Kind != effects.Plain
}

// immaterial returns the part of a statement's context that cannot change its plan, so that sessions which differ only there share one.
func (s *Session) immaterial(st *session.Statement) (hash uint64) {
	eager := s.eagerSettings()
	add := func(name string) {
		if value, has := eager.Get(name); has {
			hash += session.HashPair(name, value)
		}
	}
	if !effects.MayHaveTimes(st.Text, st.Parsed.Lexing) {
		for _, name := range [...]string{"DateStyle", "IntervalStyle", "TimeZone"} {
			hash += session.HashPair(name, st.Parsed.Get(name))
			add(strings.ToLower(name))
		}
	}
	// The server checks privileges at each run. It would plan again for a role that has policies, or a schema, of its own.
	for _, name := range outline.Identity {
		if role, has := eager.Get(name); has && !st.Query.Statements[0].Secured && eager.Analyzer.KnownSchemas(`"`+role+`"`) == "" {
			add(name)
		}
	}
	return hash
}

// reported returns the session's parameters as of the backend's last ReadyForQuery.
func (s *Session) reported() *session.Parameters {
	if s.w.params != nil {
		return s.w.params
	}
	return s.told
}

// reviseLater has a new statement's Parsed corrected, if it is parsed under a
// change that the backend has yet to report.
func (s *Session) reviseLater(st *session.Statement) {
	if w := s.w; w.sets.Unreported() {
		w.toRevise = append(w.toRevise, st)
	}
}

// prepare has the backend parse a statement, replacing any under its alias. But a client's Parse must
// not cost everybody the plan that the backend has made, so that is parsed beside it, as the unnamed one.
func (s *Session) prepare(st *session.Statement, role exchange.Role) {
	b, name := s.backend, st.Alias
	described := (name != "" || st.Shape != 0) && st.Parsed != nil && hasOwnResult(st.Query)
	if p := b.statements[name]; role == exchange.Client && described && p.standsFor(st) && p.shape != 0 {
		name, st.Beside = "", true
	}
	if name == "" {
		b.unnamed = st
	} else {
		s.makeRoom(st.Alias, role)
		b.uses++
		p := b.statements[name]
		if p == nil || !p.doubted { // one that is replaced for each request must not allocate
			p = new(prepared)
			b.statements[name] = p
		}
		if *p = (prepared{shape: st.Shape, used: b.uses, since: b.changesSeen(), period: b.class.db.reloads.Period(), parsedAt: max(st.Made, s.r.world.Clock().UnixMicro())}); described && s.w.plan.Short() && s.mayBeSkipped() {
			p.awaited = st
		}
	}
	if s.parseAs(name, st, role); described {
		s.send(s.r.scratch.Named(wire.Describe, 'S', name), exchange.Support).wants(want{reads: exchange.StatementShape, st: st, name: name})
	}
}

// hasOwnResult is false for FETCH and EXECUTE, whose columns are those of
// whatever they name at the moment. The server lets them change.
func hasOwnResult(q *effects.Query) bool {
	return !startsWith(q, "fetch") && (len(q.Statements) != 1 || q.Statements[0].Kind != effects.Execute)
}

func startsWith(q *effects.Query, word string) bool {
	return strings.EqualFold(q.Shape[:min(len(q.Shape), len(word))], word)
}

// parseAs sends a Parse under the settings that the statement was first parsed under.
func (s *Session) parseAs(name string, st *session.Statement, role exchange.Role) {
	if st.Query != nil {
		s.noteParseDraws(st.Query.Statements)
	}
	swapped := s.parseSettingsOf(st, role)
	for _, name := range swapped {
		s.run(setbatch.SQLCopy, exchange.Support, []byte(setbatch.KeptPrefix+name), []byte(name))
		s.carrying().Set(name, parsedUnder(st, name), true, exchange.Support)
	}
	var e *expect
	if text := parsedText(st); st.SQL && text == nil {
		e = s.run(session.Own(string(st.Text)), role)
	} else {
		head := wire.EndBefore(wire.AppendString(wire.Begin(s.r.scratch.Empty(), wire.Parse), name), len(text)+1+len(st.Types))
		m := append(append(head, 0), st.Types...)
		e = s.sendAround(head, text, m[len(head):], role)
		s.r.scratch.Keep(small(m))
	}
	e.wants(want{st: st, name: name})
	for _, name := range swapped {
		s.run(setbatch.SQLCopy, exchange.Support, []byte(name), []byte(setbatch.KeptPrefix+name))
	}
}

// parseSettingsOf lists the settings that may differ from when st was first parsed.
func (s *Session) parseSettingsOf(st *session.Statement, role exchange.Role) (names []string) {
	w, now := s.w, s.reported()
	if role == exchange.Client || st.Parsed == nil || slices.Contains(w.toRevise, st) {
		return nil
	}
	names = s.quietChanges(st)
	for _, name := range session.ParseTime {
		if w.sets.Unreported() || st.Parsed.ParseHash != now.ParseHash && st.Parsed.Get(name) != now.Get(name) {
			names = append(names, name)
		}
	}
	if names == nil || !s.mayFollowQuery(st) {
		return nil
	}
	return names
}

// makeRoom closes whatever the backend has under a name, and a statement
// that it has not used lately if it has too many.
func (s *Session) makeRoom(name string, role exchange.Role) {
	b := s.backend
	if role == exchange.Client {
		role = exchange.Support
	}
	s.sendClose('S', name, role)
	if b.statements[name] != nil || len(b.statements) < s.r.cfg.BackendStatements {
		return
	}
	const sample = 32 // enough to spare all that the current request has just used
	oldest, used, seen := "", b.uses+1, 0
	for other, p := range b.statements {
		if p.used < used && other != sqlSentinel.Alias {
			oldest, used = other, p.used
		}
		if seen++; seen == sample {
			break
		}
	}
	delete(b.statements, oldest)
	s.sendClose('S', oldest, role)
}

// ensure prepares a statement unless the backend has it, and reports whether it had.
func (s *Session) ensure(st *session.Statement, role exchange.Role) bool {
	b := s.backend
	if st.Alias == "" && b.unnamed == st {
		return true
	}
	if p := b.statements[st.Alias]; p.standsFor(st) && (p.shape == st.Shape || st.Shape == 0 && !st.Beside) {
		b.uses++
		p.used = b.uses
		return true
	}
	s.prepare(st, role)
	return false
}

// present makes the backend ready for a message that names one of the client's
// statements, and returns the name to use there.
func (s *Session) present(name []byte, st *session.Statement, q *effects.Query, bind []byte) (string, bool) {
	w := s.w
	if st = s.asRunNow(st); !s.keptItsColumns(st) || !s.enter(q, q.Statements, bind) || !s.supply(q.Statements) {
		return "", false
	}
	if st.SQL {
		return string(name), s.mirrorToRun(string(name), st)
	}
	if st.Shape == 0 && s.backend.unnamed == st {
		return "", true // until it is described, the one under its alias may have other columns
	}
	if !s.ensureOwnPlan(st, bind) && st.Shape != 0 && st.Checked != s.class.db.Changes() {
		// The client's own backend would refuse to change the result type under it.
		// Until the description comes, nobody else may rely on this one either.
		if w.checking = st; st.Alias != "" {
			s.backend.statements[st.Alias].shape = 0
		}
		return "", s.caughtUp()
	}
	return st.Alias, true
}

// asRunNow keeps a statement apart once the session has changed a setting that
// it was parsed under. The server parses a statement again after any change to
// the schema, under the settings of whoever runs it next, and the sessions that
// still have the first settings must not get that result.
func (s *Session) asRunNow(st *session.Statement) *session.Statement {
	now := s.reported().ParseHash
	switch {
	case st.Alias == "", slices.Contains(s.w.toRevise, st):
		return st
	case s.parsesUnseen():
		now = 0
	case s.quietChanges(st) != nil, st.Loose && embeds(st.Query):
		now += s.eager.Context + 1
	case now == st.Parsed.ParseHash:
		return st
	}
	return st.Variant(now + s.r.frontier.Latest.Catalog)
}

// parsesUnseen reports whether a setting that affects parsing may have a value that the proxy does not know.
func (s *Session) parsesUnseen() bool {
	return s.w.sets.Unreported() || s.w.delta.Touches(isQuietParsing)
}

// described takes a backend's description of a statement that it has just prepared.
func (s *Session) described(e *expect, types, description []byte) {
	w, st, shape := s.w, e.st, session.ShapeOf(types, description)
	if p := s.backend.statements[e.name]; p != nil {
		if p.shape = shape; p.awaited == st {
			p.awaited = nil
		}
	}
	switch {
	case st.Shape == 0:
		st.Describe(types, description)
		s.kept.Revised(st, &s.statements)
	case st.Shape == shape:
	case w.checking == st:
		if w.changedShape = st; s.backend.unnamed == st {
			s.backend.unnamed = nil
		}
		return
	default:
		// The schema changed too lately for the catalog to show it, and the
		// rows that follow are not what the client expects.
		st.Checked = 0
		s.backend.lose(nil)
		return
	}
	st.Checked = s.class.db.Changes()
}

// describedToNobody is described for a session that has left. The statement stays,
// and is taken to have the columns that the session knew until this says otherwise.
func (b *Backend) describedToNobody(name string, description []byte) {
	p := b.statements[name]
	if p == nil {
		return
	}
	assumed := p.shape
	if p.shape = session.ShapeOf(b.types, description); assumed != 0 && assumed != p.shape && len(b.users) > 0 {
		b.lose(nil) // they may have been sent on that assumption
	}
}

// mirror makes the backend agree with the session on one name, for SQL that
// uses it: the backend may have another client's statement there.
func (s *Session) mirror(name string) {
	b, st := s.backend, s.statements.Get([]byte(name))
	if p := b.statements[name]; p != nil && !p.doubted && p.st == st {
		return
	}
	s.makeRoom(name, exchange.Support)
	if delete(b.statements, name); st != nil {
		s.parseAs(name, st, exchange.Support)
		s.keepUnderOwnName(name, st)
	}
}

// keepUnderOwnName notes that the backend has a statement under the client's name for it. One
// that is not ASCII reads differently in another session's encoding, so it is scrubbed away first.
func (s *Session) keepUnderOwnName(name string, st *session.Statement) {
	b := s.backend
	b.statements[name] = &prepared{st: st, used: b.uses}
	if !effects.IsASCII(name) {
		b.reuse.SoilStatements(&s.user)
	}
}

// supply makes the backend ready for a PREPARE or an EXECUTE.
func (s *Session) supply(stmts []effects.Statement) bool {
	if len(stmts) != 1 || stmts[0].Kind != effects.Prepare && stmts[0].Kind != effects.Execute {
		return true
	}
	st := &stmts[0]
	target := s.statements.Get([]byte(st.Name))
	switch {
	case frontend.Reserved([]byte(st.Name)):
		s.refuse(failure.Reserved(st.Name))
		return false
	case st.Kind == effects.Prepare && target == nil && !s.mayDefine():
		return false
	case st.Kind == effects.Execute && target != nil:
		return s.effectsOf(target) != nil && s.keptItsColumns(target) && s.enter(nil, s.executes(st), nil) && s.mirrorToRun(st.Name, target)
	}
	s.mirror(st.Name)
	return true
}

// executes returns the effects of the statement that an EXECUTE runs, if any.
func (s *Session) executes(st *effects.Statement) []effects.Statement {
	if st.Kind != effects.Execute {
		return nil
	}
	target := s.statements.Get([]byte(st.Name))
	if target == nil || len(target.Query.Statements) != 1 {
		return nil
	}
	if body := frontend.BodyOf(target.Query).Statements; target.SQL || target.Query.Statements[0].Kind == effects.Plain {
		return body
	}
	return script.UnknownCall.Statements
}

// flagsOf returns what running a statement can do.
func (s *Session) flagsOf(st *effects.Statement) effects.Flags {
	if st.Kind == effects.Prepare {
		return 0
	}
	if body := s.executes(st); body != nil {
		return st.Flags | body[0].Flags
	}
	return st.Flags
}

// definedBySQL follows a PREPARE that has just been sent.
func (s *Session) definedBySQL(name string) {
	w, b := s.w, s.backend
	if s.statements.Get([]byte(name)) != nil {
		return // it is about to fail
	}
	st := &session.Statement{SQL: true, Parsed: s.reported(), Made: s.r.world.Clock().UnixMicro()}
	s.reviseLater(st)
	if c := &w.Script; c.Active() {
		if st.Text = bytes.Clone(s.w.Script.PieceText(c.Next()-1, c.Next(), s.told.Lexing)); w.rewritten != nil {
			st.Text, st.Source = w.rewritten.Text, st.Text
		}
		if more := len(c.Text()) - len(st.Written()); more > 0 && more <= keptBuffer {
			st.Within = bytes.Clone(c.Text())
		}
		st.Query = &effects.Query{Shape: c.Query().Shape, ShapeID: c.Query().ShapeID, Statements: c.Query().Statements[c.Next()-1 : c.Next()]}
	} else {
		st.Text, st.Source, st.Query = w.executing.Text, w.executing.Source, w.executing.Query
	}
	b.queue.At(b.queue.Len()-1).defines(name, st)
	s.statements.Put(name, st)
	s.keepUnderOwnName(name, st)
	s.send(s.r.scratch.Named(wire.Describe, 'S', name), exchange.Support).wants(want{reads: exchange.StatementShape, st: st, name: name}) // for pg_prepared_statements
	s.noteParsing(st)
}

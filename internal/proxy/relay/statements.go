package relay

import (
	"bytes"
	"slices"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/frontend"
	"holdfast/internal/proxy/relay/limits"
	"holdfast/internal/proxy/relay/prepared"
	"holdfast/internal/proxy/relay/reloads"
	"holdfast/internal/proxy/relay/script"
	"holdfast/internal/proxy/relay/setbatch"
	"holdfast/internal/proxy/relay/startup"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// changesSeen counts the changes to the catalog that the backend's server is sure to have.
func (b *Backend) changesSeen() uint64 {
	if b.replica {
		return b.class.db.OnReplicas().Changes
	}
	return b.class.db.Changes()
}

// preparing is a prepared.Link.
type preparing Session

func (o *preparing) Close(name string, role exchange.Role) { (*Session)(o).sendClose('S', name, role) }
func (o *preparing) Limit() int                            { return o.r.cfg.BackendStatements }
func (o *preparing) Soil()                                 { o.backend.reuse.SoilStatements(&o.user) }

func (o *preparing) Parse(name string, st *session.Statement, role exchange.Role) {
	(*Session)(o).parseAs(name, st, role)
}

func (o *preparing) Describe(name string, st *session.Statement) {
	s := (*Session)(o)
	e := s.send(s.r.scratch.Named(wire.Describe, 'S', name), exchange.Support)
	e.wants(want{reads: exchange.StatementShape, st: st, name: name})
}

func (o *preparing) Stamp() (uint64, *reloads.Period, int64) {
	return o.backend.changesSeen(), o.class.db.reloads.Period(), o.r.world.Clock().UnixMicro()
}

// MayBeSkipped reports whether the next message of a short request follows one of the client's that may yet fail, with no Sync between.
func (o *preparing) MayBeSkipped() bool {
	queue := &o.backend.queue
	for i := queue.Len() - 1; o.w.plan.Short() && i >= 0 && queue.At(i).sent != wire.Sync; i-- {
		if queue.At(i).role == exchange.Client {
			return true
		}
	}
	return false
}

// parsing gathers the facts for package prepared, on its caller's stack.
func (s *Session) parsing() *prepared.Context {
	c := new(prepared.Context)
	s.parsingInto(c)
	return c
}

func (s *Session) parsingInto(c *prepared.Context) {
	w, eager := s.w, s.eagerSettings()
	c.Eager, c.Parsing, c.Planned, c.Analyzer = &eager.Settings, eager.Context, eager.Planned, eager.Analyzer
	c.Reported, c.Delta, c.Unreported, c.Unrevised = s.reported(), &w.delta, w.sets.Unreported(), &w.toRevise
	c.Block, c.Failed, c.SnapshotTaken = w.HasBlock(), w.Status() == wire.Failed, w.snapshotTaken
}

// noteParsing comes behind the message that prepares a client's statement.
func (s *Session) noteParsing(st *session.Statement) {
	args := s.parsing().NoteParsing(st, s.w.started)
	if args == nil {
		return
	}
	s.run(setbatch.SQLGet(len(args)), exchange.Support, args...).wants(want{reads: exchange.ParseSettings, st: st})
	s.caughtUp()
}

// newStatement copies a statement out of the client's Parse.
func (s *Session) newStatement(draft *session.Statement, q *effects.Query, named bool) *session.Statement {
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
	if c := s.parsing(); !s.mayHaveOwnObjects() && c.MayShare(st) {
		c.Share(st)
	} else {
		c.KeepApart(st, s.r.tokens.Serial())
	}
	return st
}

// mayHaveOwnObjects reports whether a name could mean a temporary object, or one that is not committed yet.
func (s *Session) mayHaveOwnObjects() bool {
	return s.pin != 0 || s.w.flags&(effects.Schema|effects.Holds|effects.Opaque) != 0 || s.w.holdings.text.found != 0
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
		w.toRevise.Add(st)
	}
}

// parseAs sends a Parse under the settings that the statement was first parsed under.
func (s *Session) parseAs(name string, st *session.Statement, role exchange.Role) {
	if st.Query != nil {
		s.noteParseDraws(st.Query.Statements)
	}
	var swapped []string
	if role != exchange.Client && st.Parsed != nil {
		swapped = s.parsing().Changed(st)
	}
	for _, name := range swapped {
		s.run(setbatch.SQLCopy, exchange.Support, []byte(setbatch.KeptPrefix+name), []byte(name))
		s.carrying().Set(name, prepared.ParsedUnder(st, name), true, exchange.Support)
	}
	var e *expect
	if text := prepared.ParsedText(st); st.SQL && text == nil {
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

// present makes the backend ready for a message that names one of the client's
// statements, and returns the name to use there.
func (s *Session) present(name []byte, st *session.Statement, q *effects.Query, bind []byte) (string, bool) {
	w := s.w
	if st = s.parsing().AsRunNow(st, s.r.frontier.Latest.Catalog); !s.keptItsColumns(st) || !s.enter(q, q.Statements, bind) || !s.supply(q.Statements) {
		return "", false
	}
	if st.SQL {
		return string(name), s.mirrorToRun(string(name), st)
	}
	if st.Shape == 0 && s.backend.statements.Unnamed() == st {
		return "", true // until it is described, the one under its alias may have other columns
	}
	var had bool
	if b, to := &s.backend.statements, (*preparing)(s); st.Alias == "" {
		had = b.Ensure(to, st, exchange.Support)
	} else { // a Bind plans it, and a Describe too may have it parsed again
		had = b.EnsurePlan(to, st, s.parsing().PlanningOf(st, s.key.PID, s.presentRole(), s.pin != 0 || w.flags&effects.Opaque != 0))
	}
	if !had && st.Shape != 0 && st.Checked != s.class.db.Changes() && (hasOwnNames(s) || !s.class.shapes.Hold(st, s.backend.replica, s.class.db.Changes())) {
		// The client's own backend would refuse to change the result type under it.
		w.checking = st
		s.backend.statements.AwaitShape(st)
		return "", s.caughtUp()
	}
	return st.Alias, true
}

// presentRole identifies who the session is at this point of its transaction. It is zero if that is not known.
func (s *Session) presentRole() uint64 {
	return s.backend.reuse.Role(&s.eagerSettings().Aspects, s.w.delta.Touches(session.Identity))
}

// described takes a backend's description of a statement that it has just prepared.
func (s *Session) described(e *expect, types, description []byte) {
	w, st, shape := s.w, e.st, session.ShapeOf(types, description)
	s.backend.statements.Described(e.name, st, shape)
	if !hasOwnNames(s) && st.Namespace == s.eagerSettings().Context {
		s.class.shapes.Described(st, s.backend.replica, shape, s.class.db.Changes())
	}
	switch {
	case st.Shape == 0:
		st.Describe(types, description)
		s.kept.Revised(st, &s.statements)
	case st.Shape == shape:
	case w.checking == st:
		if w.changedShape = st; s.backend.statements.Unnamed() == st {
			s.backend.statements.LoseUnnamed()
		}
		return
	default:
		// The schema changed too lately for the catalog to show it, and the
		// rows that follow are not what the client expects.
		st.Checked = 0
		s.backend.lose(nil)
		return
	}
	if st.Checked = s.class.db.Changes(); w.replica && !effects.ProvenReads(st.Query.Statements) {
		st.Checked = w.schemaThen.Changes // a write cannot run again if the primary has other columns by now
	}
}

// describedToNobody is described for a session that has left.
func (b *Backend) describedToNobody(name string, description []byte) {
	if b.statements.DescribedToNobody(name, session.ShapeOf(b.types, description)) && len(b.users) > 0 {
		b.lose(nil) // they may have been sent on the assumption that the session knew its columns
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
	case st.Kind == effects.Prepare && target == nil && !s.take(flow.RefuseWith(limits.Statements(s.r.cfg.MaxStatements, &s.statements))):
		return false
	case st.Kind == effects.Prepare && target != nil:
		s.backend.statements.Occupy((*preparing)(s), st.Name, target)
		return true
	case st.Kind == effects.Execute && target != nil:
		return s.effectsOf(target) != nil && s.keptItsColumns(target) && s.enter(nil, s.executes(st), nil) && s.mirrorToRun(st.Name, target)
	}
	s.backend.statements.Mirror((*preparing)(s), st.Name, s.statements.Get([]byte(st.Name)))
	return true
}

// barStatements comes just ahead of statements whose code may run dynamic SQL, or with none ahead of deferred triggers.
func (s *Session) barStatements(stmts []effects.Statement) {
	bound := s.w.executing
	if s.w.Script.Active() {
		bound = nil
	}
	s.backend.statements.Bar((*preparing)(s), stmts, bound, func(st effects.Statement) bool { return startup.MayUndo(&s.startup, &st) })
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
	w.toRevise.Sent(&s.statements)
	s.statements.Put(name, st)
	s.backend.statements.KeepUnderOwnName((*preparing)(s), name, st)
	(*preparing)(s).Describe(name, st) // for pg_prepared_statements
	s.noteParsing(st)
}

var sqlStatements = session.Own(probe.Statements, exchange.OIDText)

// relistStatements asks what has become of the exposed statements.
func (s *Session) relistStatements(role exchange.Role) {
	if s.w.exposed.Any() {
		s.run(sqlStatements, role, []byte(prepared.Sentinel.Alias)).readAs(exchange.StatementList)
	}
}

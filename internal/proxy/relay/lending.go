package relay

import (
	"slices"
	"strconv"

	"holdfast/internal/proxy/relay/altersystem"
	"holdfast/internal/proxy/relay/currval"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/limits"
	"holdfast/internal/proxy/relay/listen"
	"holdfast/internal/proxy/relay/pids"
	"holdfast/internal/proxy/relay/signals"
	"holdfast/internal/proxy/relay/standin"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// lending is what an attempt has been lent.
type lending struct {
	census  *control.Census // for the next statement
	targets *signals.Targets
	signed  listen.Signature   // see signNotifications
	named   listen.SignOffTime // see nameCommit
	alters  altersystem.Change
}

// rewrite returns the text with stand-ins, or nil if it needs none.
func (s *Session) rewrite(text []byte, stmts []effects.Statement) *effects.Rewritten {
	if !currval.Reads(stmts) && !slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Needs != 0 }) {
		return nil
	}
	met := standin.MetFor(&s.settings, &s.class.logins) | effects.ComputedNames
	if s.class.db.Analyzer().Builtin() {
		met &= effects.OwnPID
	}
	return effects.Rewrite(text, s.told.Lexing, stmts, met, s.key.PID, s.class.db.Analyzer().Shadowed(s.searchPath())...)
}

// checkConnection refuses statements that would take the backend's connection for the client's.
func (s *Session) checkConnection(stmts []effects.Statement) flow.Step {
	var read effects.Connection
	for i := range stmts {
		if body := s.executes(&stmts[i]); body != nil {
			read |= body[0].Connection
		}
		if !s.w.skips(&stmts[i]) {
			read |= stmts[i].Connection
		}
	}
	return flow.RefuseWith(s.backend.connection.Refusal(read, s.encryption))
}

// lendNeeds comes between enter and the statements. bind is their Bind, if they
// have one. If it returns false, the session is parked or the request has failed.
func (s *Session) lendNeeds(stmts []effects.Statement, bind []byte) bool {
	if s.w.Status() == wire.Failed {
		return true
	}
	needs, hidden, flags := s.needsOf(stmts)
	if needs&effects.SpoilsSettings != 0 {
		s.refuse(altersystem.ErrSpoilsSettings)
		return false
	}
	if needs&effects.OwnDirectory != 0 && !s.take(flow.RefuseWith(limits.Tablespace(s.r.view.Nodes))) {
		return false
	}
	if (needs|hidden)&effects.AltersSystem != 0 {
		if bind == nil && !s.permitAlterSystem() {
			return false
		}
		s.w.alters.Sent(s.backend.id.Epoch)
	}
	if len(s.sequences) > 0 && !s.drawing().Untrapped(stmts) {
		s.refuse(currval.ErrTrapped)
		return false
	}
	if needs|hidden != 0 && !s.lendPIDs(stmts, bind, needs, hidden, flags) {
		return false
	}
	// Those wait until all that was sent is answered, so a step that runs again must not have sent this.
	s.readyForText(stmts, bind)
	if s.lendIntrospection(needs, hidden, flags); slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Unseen }) {
		s.backend.statements.Expose((*preparing)(s), &s.statements, &s.w.exposed, false, false) // it may name one of another session's
	}
	if (flags|s.w.flags)&effects.Opaque != 0 || slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Unseen }) {
		s.barStatements(stmts)
	}
	if (bind == nil || len(bind) > 0) && s.class.db.OwesProof(stmts) && !s.provesAhead(stmts) {
		s.proveProxy(exchange.Support)
	}
	if needs&effects.ComputedNames != 0 && (bind == nil || len(bind) > 0) {
		s.customs().LendHidden(stmts, bind)
	}
	if len(stmts) == 1 {
		s.lendSequences(s.executes(&stmts[0]))
	}
	s.barPrepare(stmts)
	s.namePreparer(stmts)
	if s.lendSequences(stmts); len(stmts) == 1 && stmts[0].Kind == effects.Plain {
		s.drawing().NoteBound(&stmts[0], bind)
	}
	return true
}

func (s *Session) lendPIDs(stmts []effects.Statement, bind []byte, needs, hidden effects.Needs, flags effects.Flags) bool {
	w := s.w
	if flags&(effects.OwnTransaction|effects.Unparsed) == effects.OwnTransaction && !w.inBlock() && len(stmts) == 1 {
		needs, hidden = needs&effects.OwnPID, hidden&^effects.Notifies // it must come first in its transaction
	}
	met := standin.MetFor(&s.settings, &s.class.logins)
	needs, hidden = needs&met, hidden&met
	if e := standin.Refusal(needs, hidden); e != nil {
		s.refuse(e)
		return false
	}
	if hidden&effects.Owners != 0 && needs&effects.Signals == 0 && !s.namesNoSession(bind) || needs&standin.NeedsCensus != 0 && !s.lendCensus(needs) {
		return false
	}
	if needs&effects.PIDSetting != 0 {
		s.carrying().Set(probe.PIDSetting, new(strconv.Itoa(int(s.key.PID))), true, exchange.Support)
	}
	if needs&effects.Address != 0 {
		s.carrying().Set(probe.AddressSetting, new(standin.Address(s.address)), true, exchange.Support)
	}
	if needs&effects.Notifies != 0 || hidden&effects.Notifies != 0 && s.listening.Any() {
		s.signNotifications(stmts)
	}
	return true
}

// takeCensus returns the fleet's answer, or nil if the session is parked or the request has failed.
func (s *Session) takeCensus(q control.Question) *control.Census {
	r, w := s.r, s.w
	if c := w.census; c != nil {
		w.census = nil
		return c
	}
	if !s.caughtUp() {
		return nil
	}
	waiting := s.park(flow.ForTask)
	r.world.Census(q, func(c *control.Census, err error) {
		if r.tick(); !waiting.valid() {
			return
		}
		if e := standin.CheckCensus(&q, c, err); e != nil {
			s.wakeToRefuse(e)
			return
		}
		w.census = c
		s.wake()
	})
	return nil
}

func (s *Session) lendCensus(needs effects.Needs) bool {
	b, builtin := s.backend, s.class.db.Analyzer().Builtin()
	c := s.takeCensus(standin.Question(needs, b.id.Node, s.told.Get("server_encoding")))
	if c == nil {
		return false
	}
	standin.LendCensus((*sender)(s), c, needs, control.Owner{Backend: b.id.PID, Session: s.key.PID, Sure: true}, builtin)
	s.r.scratch.Shrink()
	if c.Activity = nil; needs&effects.Signals != 0 {
		s.w.targets = signals.Lend((*sender)(s), c, s.key.PID, builtin)
	}
	return true
}

// namesNoSession refuses a statement that has a session's PID among its constants or
// parameters, since its stored code would look for that among the backends and find nothing.
func (s *Session) namesNoSession(bind []byte) bool {
	numbers := pids.In(s.w.running(), bind)
	if numbers == nil {
		return true
	}
	c := s.takeCensus(control.Question{From: slices.Min(numbers), To: slices.Max(numbers)})
	if c != nil && standin.NamesSession(c, numbers) {
		s.refuse(standin.ErrStoredLookup)
		return false
	}
	return c != nil
}

// A sender is also an exchange.Sender.

func (o *sender) Command(text []byte) *session.Statement { return o.r.own.Of(text) }

func (o *sender) Lend(name, value string, role exchange.Role) {
	(*Session)(o).carrying().Set(name, &value, true, role)
}

func (o *sender) Message(msg []byte, role exchange.Role, reads exchange.Reading) {
	(*Session)(o).send(msg, role).readAs(reads)
}

func (o *sender) Close(kind byte, name string, role exchange.Role) {
	(*Session)(o).sendClose(kind, name, role)
}

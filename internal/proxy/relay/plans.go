package relay

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A plan keeps the settings that it was made under. The planner's choose its indexes, and those of output
// shape the constants that it folds. So a backend's copy of a statement serves one set of them, and is
// replaced for another. That costs a Parse, and no more copies however many values the settings take.

// planning identifies the settings under which a statement is run. The zero value is for one that has not been.
type planning struct {
	values uint64
	// Where the values are not known, the plan is for one statement of one session, as on a connection of its own.
	pid  uint32
	made int64
}

func (s *Session) planningOf(st *session.Statement) planning {
	w, eager := s.w, s.eagerSettings()
	if s.pin != 0 || w.flags&effects.Opaque != 0 || s.parsesUnseen() ||
		w.delta.Touches(func(name string) bool { return outline.PlanMayHold(name, eager.Analyzer) }) {
		return planning{pid: s.key.PID, made: st.Made}
	}
	return planning{values: eager.Planned | 1}
}

// ensureOwnPlan is ensure for a client's statement, which is planned if there is a Bind.
func (s *Session) ensureOwnPlan(st *session.Statement, bind []byte) (had bool) {
	if st.Alias == "" || len(bind) == 0 {
		return s.ensure(st, exchange.Support)
	}
	b, now := s.backend, s.planningOf(st)
	if p := b.statements[st.Alias]; p != nil && !p.serves(st, now) {
		p.doubted = true
	}
	had = s.ensure(st, exchange.Support)
	b.statements[st.Alias].planning = now
	return had
}

func (p *prepared) serves(st *session.Statement, now planning) bool {
	return (p.planning == planning{} || p.planning == now) && (p.awaited == nil || p.awaited == st)
}

// mayBeSkipped reports whether the next message follows one of the client's that may yet fail, with no Sync between.
func (s *Session) mayBeSkipped() bool {
	queue := &s.backend.queue
	for i := queue.Len() - 1; i >= 0 && queue.At(i).sent != wire.Sync; i-- {
		if queue.At(i).role == exchange.Client {
			return true
		}
	}
	return false
}

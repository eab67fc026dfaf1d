package relay

import (
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/shared/effects"
)

// survey looks over the whole request, to see whether it is nothing but proven
// reads. It returns false if the session must wait first.
func (s *Session) survey() bool {
	r, w := s.r, s.w
	if w.first = w.query; w.first != nil {
		key := w.first.ShapeID
		if s.serves != nil { // the pool takes a block's first statement to be as slow as the whole block
			key = ^key
		}
		w.shape = s.class.Shape(key)
	}
	req := placing.Request{
		First: w.first, Input: w.unread(), InBlock: w.HasBlock(), HasPortals: !w.portals.Empty(), MayBeRead: s.told != nil && s.hub == nil,
		MayFormTrain: r.cfg.ReplicaReads && w.singly.Over() && w.proof.Ticket() == 0 && !w.history.Recovered(), StackDepth: r.cfg.StackDepth,
		PrimaryBusy: s.class.Primary.Waiting() > 0,
	}
	if w.Script.Active() {
		req.Simple, req.Query, req.AtStart = w.Script.Message(), w.Script.Query(), w.Script.Next() == 0
	}
	return w.plan.Survey((*asker)(s), &req, &w.avoid, &w.train)
}

func (a *asker) Quick(q *effects.Query) bool { return a.class.Shape(q.ShapeID).Quick() }

func (a *asker) Parsed(text, types []byte) *effects.Query {
	s := (*Session)(a)
	s.w.steering.NoteTypes(s.class.db.Analyzer(), types)
	return s.analyze(text)
}

func (a *asker) Prepared(name []byte) (*effects.Query, bool) {
	if st := a.statements.Get(name); st != nil {
		return (*Session)(a).effectsOf(st), true
	}
	return nil, false
}

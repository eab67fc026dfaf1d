package relay

import (
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/shared/effects"
)

// survey looks over the whole request, to see whether it is nothing but proven
// reads. It returns false if the session must wait first.
func (s *Session) survey() bool {
	r, w := s.r, s.w
	w.first, w.read, w.short, w.callsCode, w.joinable = w.query, false, false, false, 0
	if w.first != nil {
		w.shape = s.class.Shape(s.shapeKey(w.first))
	}
	req := placing.Request{First: w.first, Input: w.unread(), Trusted: !w.avoid.Distrusted(), HasPortals: !w.portals.empty()}
	if r.cfg.ReplicaReads && w.singly == 0 && w.proof.Ticket() == 0 && !w.avoid.Trains() && !w.history.Recovered() {
		req.MostInTrain = r.cfg.StackDepth
	}
	found, done := placing.Survey{}, true
	switch {
	case w.HasBlock() || s.told == nil || s.hub != nil || w.avoid.Misjudged():
	case w.Script.Active():
		found = placing.SurveyQuery((*asker)(s), req, w.Script.Query(), w.Script.Next() == 0)
	default:
		found, done = placing.SurveyBatch((*asker)(s), req)
	}
	if !done {
		return false
	}
	var simple []byte
	if w.Script.Active() {
		simple = w.Script.Message()
	}
	w.surveyed, w.onlyReads, w.callsCode, w.joinable = true, found.Reads, found.CallsCode, found.Joinable
	w.read = w.onlyReads && !w.avoid.Distrusted()
	w.lone = !w.read && !w.HasBlock() && !req.HasPortals && placing.IsLoneWrite(w.first, simple, req.Input)
	w.short = w.read && found.Short && !w.avoid.Stacks() && r.cfg.StackDepth > 1
	return true
}

func (a *asker) Quick(q *effects.Query) bool { return a.class.Shape(q.ShapeID).Quick() }

func (a *asker) Parsed(text, types []byte) *effects.Query {
	s := (*Session)(a)
	s.noteParameterTypes(types)
	return s.analyze(text)
}

func (a *asker) Prepared(name []byte) (*effects.Query, bool) {
	if st := a.statements.Get(name); st != nil {
		return (*Session)(a).effectsOf(st), true
	}
	return nil, false
}

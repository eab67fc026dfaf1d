package relay

import (
	"holdfast/internal/proxy/relay/frontend"
	"holdfast/internal/proxy/relay/reset"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// answersReset carries out what package reset says of the request at the cursor, whose first text is q, and reports whether it has.
// It needs no server, so it is never refused for want of one. A driver may raise such an error as that of the write which has just committed.
func answersReset(s *Session, q *effects.Query) bool {
	w := s.w
	if !reset.Begins(q) || w.started || w.HasBlock() || w.lost.Cause() != nil || w.journal.Verifying() || !w.portals.Empty() ||
		s.backend != nil || s.pin != 0 || s.locks.Any() || s.doom.Cause() != nil || s.class.logins.Private() || s.hub != nil {
		return false
	}
	var answer reset.Answer
	var ok bool
	db := s.class.db
	paths := db.paths.Under(s.class.logins.Standing(&s.settings, "quote_all_identifiers"), db.config.Values())
	if c := &w.Script; !c.Active() {
		answer, ok = reset.Batch{Has: &s.statements, Most: s.r.cfg.MaxStatements, Paths: paths, Analyze: s.quick}.Answer(w.unread())
	} else if c.Next() == 0 {
		answer, ok = reset.OfQuery(q, c.Text(), &s.statements, paths)
	}
	if ok && s.greeted.ReportsAny(db.config.ChangedSince(0)) {
		_, params, _ := answer.Settings(&s.settings, &s.startup, s.reported(), s.greeted)
		ok = params == s.reported() // or only a server knows to which values they return
	}
	if !ok || s.repeatsLoss(q, q.Statements[:1]) {
		return ok
	}
	free(s, &answer)
	for _, p := range answer.Parsed {
		st := s.newStatement(&session.Statement{Text: p.Text, Types: frontend.NoParameters}, p.Query, p.Name != "")
		s.statements.Put(p.Name, st)
		s.noteParsing(st)
	}
	if w.Consume(answer.Size); w.Script.Active() {
		w.Script.RunTo(len(q.Statements))
	}
	w.out.Add(answer.Replies)
	s.deliver() // a checkpoint has the values from now on, and not the replies that are held
	s.endJournal()
	return true
}

// free does to the session's values what the answer says.
func free(s *Session, answer *reset.Answer) {
	frees := answer.Frees
	if settings, params, changed := answer.Settings(&s.settings, &s.startup, s.reported(), s.greeted); changed {
		s.customs().ResetTo(settings)
		s.w.oweParameters(params)
	}
	if params, changed := answer.SetPath(&s.settings, s.reported()); changed {
		s.replaceSettings(s.settings)
		s.w.oweParameters(params)
	}
	if frees&effects.FreesCursors != 0 {
		s.cursors.Drop(&s.r.cursors)
	}
	if frees&effects.FreesChannels != 0 {
		s.listening.Stop()
	}
	if frees&effects.FreesStatements != 0 {
		s.statements.DropNamed()
	}
	if frees&effects.FreesSequences != 0 {
		s.forgetSequences()
	}
	if frees&(effects.FreesPlans|effects.FreesSettings) != 0 && s.user.Renew() {
		for _, b := range s.r.backends {
			b.reuse.Disown(&s.user)
		}
	}
}

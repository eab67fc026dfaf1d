package relay

import (
	"holdfast/internal/proxy/relay/judgement"
	"holdfast/internal/proxy/relay/takeover"
	"holdfast/internal/proxy/schemawatch"
	"holdfast/internal/shared/effects"
)

func (w *work) noteSchemaDebts(db *database, o *takeover.End) {
	d := &o.Debts
	d.Changed, d.SetBack = w.flags&effects.Schema != 0 || w.schema.Publishing(), w.draws.OwesSetval(w.flags) || w.schema.Publishing()
	if o.DoomIfCommitted == judgement.ErrLeftState {
		d.NoteTexts(&w.judgement, db.Copy)
	}
}

// paySchemaDebts is for a transaction that has committed. done is not called if the session has stopped waiting.
func (s *Session) paySchemaDebts(h *takeover.Heir, waiting waiter, done func()) {
	r, d, db := s.r, &h.Debts, s.class.db
	var texts []string
	var look schemawatch.Refresh
	if d.Met {
		texts, look = d.Texts, db.Refreshes().Request(effects.Changes{}, d.Names...)
	}
	u := judgement.Inherit(texts, look, s.told.Lexing)
	var step func()
	analysed := 0
	step = func() {
		switch {
		case !waiting.valid():
		case d.Met && !db.Current(look):
			r.afterLoss = append(r.afterLoss, step)
		case analysed < len(texts):
			analysed++
			s.analyzeAfterLoss(u, analysed-1, waiting, step)
		default:
			if d.Met && s.doom.Cause() == h.DoomIfCommitted && !u.LeftState(judgement.LoseDraws(&s.sequences)) {
				s.doom.Acquit(nil)
			}
			s.guarded(done)
		}
	}
	if d.Changed || d.SetBack {
		s.class.db.Publish(d.Announcement(s.class.hasOIDs()), step)
	} else {
		step()
	}
}

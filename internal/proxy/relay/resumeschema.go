package relay

import (
	"holdfast/internal/proxy/relay/takeover"
	"holdfast/internal/shared/effects"
)

func (db *database) mayHaveChanged(on relied) bool {
	return !db.Changing().Empty() && on.query.DependsOn(db.Changing()) || db.Analyzer().ChangedSince(on.query, on.version)
}

func (s *Session) noteSchemaDebts(o *takeover.End) {
	w, d := s.w, &o.Debts
	d.Changed, d.SetBack = w.flags&effects.Schema != 0 || w.schema.Publishing(), w.draws.OwesSetval(w.flags) || w.schema.Publishing()
	if o.DoomIfCommitted != errLostToDefinition {
		return
	}
	size := 0
	for _, on := range w.relied {
		if !s.class.db.mayHaveChanged(on) {
			continue
		}
		if size += len(on.text); size > takeover.MaxQuery {
			return
		}
		d.Texts, d.Names = append(d.Texts, string(on.text)), append(d.Names, on.query.Names()...)
	}
	d.Met = true
}

// paySchemaDebts is for a transaction that has committed. done is not called if the session has stopped waiting.
func (s *Session) paySchemaDebts(h *takeover.Heir, waiting waiter, done func()) {
	r, d, db := s.r, &h.Debts, s.class.db
	u := unjudged{viewpoint: viewpoint{lexing: s.told.Lexing}} // where it had steered its search path is not known
	if d.Met {
		u.look = db.Refreshes().Request(effects.Changes{}, d.Names...)
		for _, text := range d.Texts {
			u.relied = append(u.relied, relied{text: []byte(text), query: new(effects.Query)}) // so that all it does is news
		}
	}
	var step func()
	analysed := 0
	step = func() {
		switch {
		case !waiting.valid():
		case d.Met && !db.Current(u.look):
			r.afterLoss = append(r.afterLoss, step)
		case analysed < len(u.relied):
			analysed++
			s.analyzeAfterLoss(&u.relied[analysed-1], u.viewpoint, waiting, step)
		default:
			if d.Met && s.doom.Cause() == h.DoomIfCommitted && !leftState(u.relied, s.loseSequencesOf) {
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

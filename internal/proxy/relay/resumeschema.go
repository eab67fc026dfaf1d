package relay

import (
	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// schemaDebts is what a worker would have done between a commit and its reply, and its successor must.
type schemaDebts struct {
	// The fleet has yet to hear that the transaction has changed the schema, or called setval.
	changed, setBack bool
	// met says that some of its statements may have run new definitions. Unless they prove harmless, the session ends.
	met          bool
	texts, names []string // of those, and what they depend on
}

func (d *schemaDebts) append(dst []byte) []byte {
	if d.met {
		dst = checkpoint.AppendTexts(checkpoint.AppendTexts(dst, d.texts), d.names)
	}
	return dst
}

func (d *schemaDebts) read(r *checkpoint.Reader) {
	if d.met {
		d.texts, d.names = r.Texts(), r.Texts()
	}
}

func (s *Session) mayHaveChanged(on relied) bool {
	db := s.class.db
	return !db.changing.Empty() && on.query.DependsOn(&db.changing) || db.analyzer.ChangedSince(on.query, on.version)
}

func (s *Session) noteSchemaDebts(o *transactionEnd) {
	w, d := s.w, &o.debts
	d.changed, d.setBack = w.flags&effects.Schema != 0 || w.schema.publishing, w.draws.OwesSetval(w.flags) || w.schema.publishing
	if o.doomIfCommitted != errLostToDefinition {
		return
	}
	size := 0
	for _, on := range w.relied {
		if !s.mayHaveChanged(on) {
			continue
		}
		if size += len(on.text); size > maxKeptQuery {
			return
		}
		d.texts, d.names = append(d.texts, string(on.text)), append(d.names, on.query.Names()...)
	}
	d.met = true
}

// announceInherited stands for publishedSchema and publishedSetval. The dead worker may not have known yet what had changed.
func (s *Session) announceInherited(d *schemaDebts, done func()) {
	r := s.r
	change := control.SchemaChange{Database: s.class.db.name, Changes: effects.Changes{All: d.changed}, Over: true, Setval: d.setBack && s.class.hasOIDs()}
	r.world.Announce(change, func(err error) {
		if r.now = r.world.Now(); err != nil {
			r.log.Warn("cannot announce a schema change", "error", err)
		}
		done()
	})
}

// paySchemaDebts is for a transaction that has committed. done is not called if the session has stopped waiting.
func (s *Session) paySchemaDebts(h *heir, done func()) {
	r, d, db := s.r, &h.debts, s.class.db
	u := unjudged{viewpoint: viewpoint{lexing: s.told.Lexing}} // where it had steered its search path is not known
	if d.met {
		u.look = db.refreshes.Request(effects.Changes{}, d.names...)
		for _, text := range d.texts {
			u.relied = append(u.relied, relied{text: []byte(text), query: new(effects.Query)}) // so that all it does is news
		}
	}
	var step func()
	analysed := 0
	step = func() {
		switch {
		case !h.waiting.valid():
		case d.met && !r.catalogCurrent(db, u.look):
			r.afterLoss = append(r.afterLoss, step)
		case analysed < len(u.relied):
			analysed++
			s.analyzeAfterLoss(&u.relied[analysed-1], u.viewpoint, h.waiting, step)
		default:
			if d.met && s.doom.Cause() == h.doomIfCommitted && !leftState(u.relied, s.loseSequencesOf) {
				s.doom.Acquit(nil)
			}
			s.guarded(done)
		}
	}
	if d.changed || d.setBack {
		s.announceInherited(d, step)
	} else {
		step()
	}
}

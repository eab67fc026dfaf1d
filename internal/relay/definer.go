package relay

import (
	"holdfast/internal/pool"
	"holdfast/internal/probe"
	"holdfast/internal/session"
	"holdfast/internal/wire"
)

// A SECURITY DEFINER function may change a setting that the session's user could not give to another backend.
// So the session keeps none that code has left at its default, and keeps its backend for one that code has changed.

var sqlSource = session.Own(probe.Source, oidText)

// noteSetByCode follows a statement whose code may change a setting.
func (s *Session) noteSetByCode(name string) {
	if a := s.class.db.analyzer; !s.isAnyones(name) && !a.Builtin() && !s.startup.Has(name) {
		s.w.delta.Add(session.ByCode, name)
	}
}

// readSources follows the reading of the values.
func (s *Session) readSources(role role) {
	for c := range s.w.delta.Each(session.ByCode) {
		e := s.run(sqlSource, role, []byte(c.Name))
		e.reads, e.name = settingSource, c.Name
	}
}

func (s *Session) gotSource(e *expect, row *wire.Reader) {
	w, atDefault, forbidden := s.w, isTrue(row.Value()), isTrue(row.Value())
	if w.delta.ReadSource(e.name, atDefault); !atDefault && forbidden && e.role == epilogue {
		w.opaque = w.opaque || s.pin != "" || s.r.pinned < pool.Most(s.r.view.Share)
	}
}

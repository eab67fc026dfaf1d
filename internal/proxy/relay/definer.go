package relay

import (
	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// A SECURITY DEFINER function may change a setting that the session's user could not give to another backend.
// So the session keeps none that code has left at its default, and keeps its backend for one that code has changed.

var (
	sqlSource  = session.Own(probe.Source, exchange.OIDText)
	sqlVisible = session.Own(probe.Visible, exchange.OIDText)
)

// noteSetByCode follows a statement whose code may change a setting, or leave it at its default, where a reload must still reach it.
func (s *Session) noteSetByCode(name string) {
	a := s.class.db.Analyzer()
	listed := !outline.IsCustom(name) && !session.Identity(name) && name != control.IdleSessionTimeout // no backend has the session's value of that
	if !a.Builtin() && !s.startup.Has(name) && (!s.isAnyones(name) || listed && a.ListsSettings()) {
		s.w.delta.Add(session.ByCode, name)
	}
}

// readSources follows the reading of the values.
func (s *Session) readSources(role exchange.Role) {
	if !s.customs().ListsSettings(role) {
		return
	}
	for c := range s.w.delta.Each(session.ByCode) {
		e := s.run(sqlSource, role, []byte(c.Name))
		e.reads, e.name = exchange.SettingSource, c.Name
	}
}

func (s *Session) gotSource(e *expect, row *wire.Reader) {
	w, atDefault, forbidden := s.w, isTrue(row.Value()), isTrue(row.Value())
	if w.delta.ReadSource(e.name, atDefault); !atDefault && forbidden && e.role == exchange.Epilogue {
		if s.hasRoomToPin() {
			w.doubts.LoseTrack()
		}
	}
}

func (s *Session) hasRoomToPin() bool { return s.pin != 0 || s.r.pinned < pool.Most(s.r.view.Share) }

// readPrivileged asks, in the epilogue, for a setting that not every user may read.
func (s *Session) readPrivileged(name string) {
	e := s.run(sqlVisible, exchange.Epilogue, []byte(name))
	e.reads, e.name = exchange.PrivilegedValue, name
}

// gotPrivileged leaves a value that cannot be read to the backend, which the session must then keep.
func (s *Session) gotPrivileged(name string, value []byte) {
	switch w := s.w; {
	case value != nil:
		w.delta.Read(name, new(s.r.shareText(value)))
	case w.doubts.Opaque() || s.hasRoomToPin():
		w.doubts.LoseTrack()
	default:
		w.epilogue = failed
	}
}

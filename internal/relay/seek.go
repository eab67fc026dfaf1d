package relay

import "time"

// A session that must avoid some custom settings makes an urgent request. It gets
// the first backend that is free and will do, and has one opened meanwhile.

// seekUnused gives back a backend that will not do.
func (s *Session) seekUnused() {
	w := s.w
	s.r.counters.UnsetMoves++
	w.seat, w.unstacked, w.short, s.class.soughtAt = alone, true, false, s.r.now
	s.release()
	s.route()
}

// sparing reports whether the session has custom settings, and others have lately needed backends without some.
func (s *Session) sparing() bool {
	const recently = 5 * time.Second
	return s.class.soughtAt != 0 && s.r.now-s.class.soughtAt <= recently && s.settings.Len() != s.eagerSettings().Len()
}

// spares is then higher the less the backend would be spoilt for them, and zero if it has none of the session's.
func (s *Session) spares(b *Backend) (known int) {
	if !s.sparing() {
		return 0
	}
	for name := range s.settings.All() {
		if b.defined[name] {
			known++
		}
	}
	return min(known, 1) * (2*(maxDefined+known) - len(b.defined))
}

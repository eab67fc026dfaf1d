package pool

// SetApart is Keep for a backend that most requests cannot use. A quarter of the share may be held so, however small its line is.
func (s *Scheduler) SetApart(b *Backend) {
	if s.kept(b) || max(1, b.Line.open/4)-s.roomToKeep(b.Line) < max(1, s.facts.Share/4) {
		b.keptUntil = s.facts.Now + recently
	}
}

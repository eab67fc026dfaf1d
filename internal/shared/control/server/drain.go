package server

// HasOnlyBriefWork reports, during a drain, whether no proxy has a transaction that has run for long.
func (s *Server) HasOnlyBriefWork() bool {
	f := s.fleet
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range f.members {
		if m.conn != nil && !m.last.Brief {
			return false
		}
	}
	return true
}

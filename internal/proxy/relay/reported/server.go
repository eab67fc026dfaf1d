package reported

import "holdfast/internal/proxy/session"

// Server is what one backend has reported.
type Server struct {
	values  session.Settings
	hash    uint64
	standby bool
}

// Note takes a ParameterStatus. Clients talk to a primary, whoever answers.
func (s *Server) Note(name, value string) {
	if name == "in_hot_standby" {
		s.standby, value = value == "on", "off"
	}
	if old, had := s.values.Get(name); had {
		s.hash -= session.HashPair(name, old)
	}
	s.values.Set(name, value)
	s.hash += session.HashPair(name, value)
}

// Standby is what the server last said of itself.
func (s *Server) Standby() bool { return s.standby }

// Values must not be modified.
func (s *Server) Values() *session.Settings { return &s.values }

// Hash is that of the values.
func (s *Server) Hash() uint64 { return s.hash }

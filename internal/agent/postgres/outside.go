package postgres

import "errors"

// disown gives up a standby that somebody has promoted by hand. Its commits
// cannot have been acknowledged, but its timeline could pass for a later epoch.
func (s *Server) disown() error {
	s.opts.Log.Warn("the standby was promoted behind the agent's back, and will be copied afresh")
	if err := s.tools.write(s.unfinishedPath(), nil); err != nil {
		return err
	}
	s.opts.Exited()
	return errors.New("the standby was promoted by hand")
}

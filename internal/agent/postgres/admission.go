package postgres

import (
	"context"
	"errors"
	"net"
	"os"
	"regexp"
	"sync/atomic"
	"time"
)

// PostgreSQL's quorum counts senders, not standbys. A receiver whose connection is
// reset makes a new one at once, and if the primary has not heard of the reset, the
// old sender and the new one confirm a commit twice. So the receiver's password is
// taken away once it has logged in, and given back when its sender is gone.

const (
	toolsPassfile = "pgpass-tools"
	// receiverPassfile is a link to that while a receiver may log in. A server that
	// release 0.1.0 started reads this name too, and that release's agent puts the file back.
	receiverPassfile  = "pgpass"
	admissionPatience = 2 * time.Second
)

// admission is where the running server was last told to stream from, and under what name.
type admission struct {
	addr, name string
	asking     atomic.Bool
}

// admit lets the next receiver log in to that primary, as soon as it would be alone there.
func (s *Server) admit(addr, name string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.admission
	s.admission = &admission{addr: addr, name: name}
	if before != nil && before.name != name { // a name is good for one epoch, so a failover asks nobody
		return s.givePassword()
	}
	go s.readmit(s.admission)
	return s.takePassword()
}

// takePassword looks first, since even a removal of nothing would wait for a stalled disk.
func (s *Server) takePassword() error {
	if path := s.serverPath(receiverPassfile); exists(path) {
		return os.Remove(path)
	}
	return nil
}

func (s *Server) givePassword() error {
	if err := os.Symlink(toolsPassfile, s.serverPath(receiverPassfile)); !errors.Is(err, os.ErrExist) {
		return err
	}
	return nil
}

// tendAdmission acts on whether the server had a receiver, while a was its admission.
func (s *Server) tendAdmission(a *admission, receiving bool) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case a == nil || a != s.admission:
	case receiving:
		return s.takePassword()
	case !exists(s.serverPath(receiverPassfile)):
		go s.readmit(a)
	}
	return nil
}

// readmit ends any sender that the primary still has for this standby, and gives the password back.
func (s *Server) readmit(a *admission) {
	if !a.asking.CompareAndSwap(false, true) {
		return
	}
	defer a.asking.Store(false)
	ctx, cancel := context.WithTimeout(context.Background(), admissionPatience)
	defer cancel()
	var gone bool
	primary, err := s.connConfig(a.addr)
	if err == nil {
		err = once(ctx, primary, `select coalesce(bool_and(pg_terminate_backend(pid, 1000)), true)
			from pg_stat_replication where application_name = `+literal(a.name)+`::name`, &gone)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if gone && a == s.admission {
		err = errors.Join(s.givePassword(), s.reload()) // the signal ends the pause between two attempts
	}
	if !gone || err != nil {
		s.opts.Log.Debug("the receiver may not log in yet", "error", err) // Status tries again
	}
}

// upstreamPattern finds conninfo's parts in the settings file.
var upstreamPattern = regexp.MustCompile(`host=''(.*?)'' port=(\d+) .* application_name=''(.*?)''`)

// resumeAdmission takes over an earlier agent's.
func (s *Server) resumeAdmission() {
	text, _ := os.ReadFile(s.serverPath("role.conf")) // without it, the server follows nobody
	s.mu.Lock()
	defer s.mu.Unlock()
	if parts := upstreamPattern.FindStringSubmatch(string(text)); parts != nil {
		s.admission = &admission{addr: net.JoinHostPort(parts[1], parts[2]), name: parts[3]}
	}
}

// endAdmission is for a server that starts, and may have left a sender in any epoch.
func (s *Server) endAdmission() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.admission = nil
	return removeIfExists(s.serverPath(receiverPassfile))
}

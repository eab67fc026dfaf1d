package postgres

import (
	"context"
	"errors"
	"io"
	"os"
	"regexp"
	"slices"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/loggate"
	"holdfast/internal/agent/postgres/pgconf"
)

// A primary's gate holds ALTER SYSTEM, whoever runs it, before it has taken effect. The agent publishes the
// new file as if it had, and stores it once the standbys have. If they do not, the next bulletin takes it back.

// hostBound matches the settings with values that one host accepts and another refuses, though both have one build of PostgreSQL.
var hostBound = regexp.MustCompile(`^(max_stack_depth|lc_\w+|(log_)?timezone|timezone_abbreviations)$`)

// readProposed is readOverrides with the effect of a statement that the gate holds.
func (s *Server) readProposed() (_ pgconf.Values, held bool) {
	if text, err := os.ReadFile(s.DataPath(loggate.Proposed)); err == nil {
		return pgconf.Parse(text), true
	}
	return s.readOverrides(), false
}

// startDeciding follows the sight of a held statement. The caller holds the lock of sharing.
func (s *Server) startDeciding() {
	k := &s.sharing
	if k.deciding || s.Opts.Carry == nil {
		return
	}
	k.deciding = true
	go func() {
		if err := s.decide(); err != nil {
			s.Opts.Log.Warn("an ALTER SYSTEM fails", "error", err)
		}
		k.mu.Lock()
		defer k.mu.Unlock()
		k.deciding = false
		s.noticeEdit()
		s.startSharing()
	}()
}

func (s *Server) decide() error {
	path := s.DataPath(loggate.Proposed)
	file, err := os.Open(path) // while it is open, no later proposal can pass for the same file
	if err != nil {
		return nil //nolint:nilerr // it has been decided
	}
	defer file.Close()
	text, err := io.ReadAll(file)
	if err != nil {
		return err
	}
	proposed := pgconf.Parse(text).Shared()
	if changed := differences(s.readOverrides().Shared(), proposed); len(changed) > 0 {
		set := slices.DeleteFunc(changed, func(name string) bool { return proposed[name] == "" })
		ctx, cancel := context.WithTimeout(context.Background(), loggate.ProposalPatience*9/10)
		defer cancel()
		err = s.Opts.Carry(ctx, engine.Proposal{Settings: set, NeedsAll: slices.ContainsFunc(set, hostBound.MatchString)})
	}
	outcome := pgconf.AutoConf
	if errors.Is(err, engine.ErrRefusedSetting) {
		outcome = loggate.Refused
	} else if err != nil {
		outcome = loggate.Late
	}

	s.overridesMu.Lock()
	defer s.overridesMu.Unlock()
	opened, _ := file.Stat() // a failure makes them differ
	if now, _ := os.Stat(path); !os.SameFile(opened, now) {
		return errors.New("the statement has stopped waiting")
	}
	return errors.Join(err, os.Rename(path, s.DataPath(outcome))) // the server syncs it
}

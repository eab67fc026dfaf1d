package sharing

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

// readProposed is ReadOverrides with the effect of a statement that the gate holds.
func (k *Keeper) readProposed() (_ pgconf.Values, held bool) {
	if text, err := os.ReadFile(k.DataPath(loggate.Proposed)); err == nil {
		return pgconf.Parse(text), true
	}
	return k.ReadOverrides(), false
}

// startDeciding follows the sight of a held statement. The caller holds the lock of sharing.
func (k *Keeper) startDeciding() {
	if k.deciding || k.Opts.Carry == nil {
		return
	}
	k.deciding = true
	go func() {
		if err := k.decide(); err != nil {
			k.Opts.Log.Warn("an ALTER SYSTEM fails", "error", err)
		}
		k.mu.Lock()
		defer k.mu.Unlock()
		k.deciding = false
		k.noticeEdit()
		k.startSharing()
	}()
}

func (k *Keeper) decide() error {
	path := k.DataPath(loggate.Proposed)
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
	if changed := Differences(k.ReadOverrides().Shared(), proposed); len(changed) > 0 {
		set := slices.DeleteFunc(changed, func(name string) bool { return proposed[name] == "" })
		ctx, cancel := context.WithTimeout(context.Background(), loggate.ProposalPatience*9/10)
		defer cancel()
		err = k.Opts.Carry(ctx, engine.Proposal{Settings: set, NeedsAll: slices.ContainsFunc(set, hostBound.MatchString)})
	}
	outcome := pgconf.AutoConf
	if errors.Is(err, engine.ErrRefusedSetting) {
		outcome = loggate.Refused
	} else if err != nil {
		outcome = loggate.Late
	}

	k.overridesMu.Lock()
	defer k.overridesMu.Unlock()
	opened, _ := file.Stat() // a failure makes them differ
	if now, _ := os.Stat(path); !os.SameFile(opened, now) {
		return errors.New("the statement has stopped waiting")
	}
	return errors.Join(err, os.Rename(path, k.DataPath(outcome))) // the server syncs it
}

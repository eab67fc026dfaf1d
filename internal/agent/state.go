package agent

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
)

const stateFile = "agent.json"

func (a *Agent) statePath() string { return filepath.Join(a.cfg.Dir, stateFile) }

// Binding names the cluster of the agent whose directory that is. It is empty until an epoch has opened.
func Binding(dir string) (control.Binding, error) {
	var saved cluster.Saved
	text, err := os.ReadFile(filepath.Join(dir, stateFile))
	if err == nil {
		err = json.Unmarshal(text, &saved)
	}
	if err != nil && !errors.Is(err, os.ErrNotExist) {
		return control.Binding{}, fmt.Errorf("cannot tell which cluster this node is in: %w", err)
	}
	voters := slices.Compact(slices.Sorted(slices.Values(slices.Concat(saved.Record.Voters, saved.Record.Next))))
	return control.Binding{Cluster: saved.Record.Identity(), Voters: voters}, nil
}

// isRetired is true of the cluster that this node has left by pg-upgrade. Until its successor has opened, that would take the record of any node that is left of it.
func (a *Agent) isRetired(identity string) bool { return identity != "" && identity == a.retired }

// loadState treats a damaged file as a lost one, which the rules allow for.
func (a *Agent) loadState() (cluster.Saved, error) {
	var saved cluster.Saved
	text, err := os.ReadFile(a.statePath())
	if errors.Is(err, os.ErrNotExist) {
		return saved, nil
	}
	if err != nil {
		return saved, err
	}
	err = json.Unmarshal(text, &saved)
	if saved.Format > cluster.Format {
		return saved, fmt.Errorf("%s has format %d, which needs a newer holdfast", a.statePath(), saved.Format)
	}
	if err != nil {
		a.log.Warn("ignoring the agent's damaged state", "path", a.statePath(), "error", err)
		return cluster.Saved{}, nil
	}
	return saved, nil
}

// saveState never fails. A state that cannot be written, as on a full disk, is
// removed instead, and the next agent starts as if the disk were new.
func (a *Agent) saveState(saved cluster.Saved) {
	text, err := json.Marshal(saved)
	if err == nil {
		err = a.writeState(text, saved.Discarded != 0)
	}
	if err == nil {
		return
	}
	a.log.Warn("cannot save the agent's state", "error", err)
	if err := os.Remove(a.statePath()); err != nil && !errors.Is(err, os.ErrNotExist) {
		// The server cannot write to this disk either, and the state dies with it.
		a.log.Error("cannot remove the agent's outdated state", "error", err)
	}
}

// writeState keeps the disk's wait out of a failover, which saves several times in a row. The state is believed only
// while the server runs, and until then the kernel has it. Only a discarded log must be remembered after a power loss.
func (a *Agent) writeState(text []byte, lasting bool) error {
	if lasting {
		return renameio.WriteFile(a.statePath(), text, 0o600, renameio.WithTempDir(a.cfg.Dir))
	}
	next := a.statePath() + ".new"
	file, err := os.OpenFile(next, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	if _, err = file.Write(text); err == nil {
		err = os.Rename(next, a.statePath())
	}
	go func() {
		defer file.Close()
		_ = file.Sync() // it is then as good as lost with the host, which the rules allow for
	}()
	return err
}

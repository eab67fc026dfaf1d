package major

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgnode"
)

// The old cluster is only ever renamed: its data directory by a suffix, and the rest of the agent's directory into a folder there.
const (
	workSuffix   = ".upgrading"
	keptSuffix   = ".before-upgrade"
	undoneSuffix = ".undone"
	keptState    = "state" + keptSuffix
	undoneState  = "state" + undoneSuffix
	// movingState is keptState's name while files are moved in or out. Once it has the other, the rest of the directory is the new cluster's.
	movingState = "moving" + keptSuffix
)

// KeptState is where an agent's directory has the old cluster's files, if any.
func KeptState(dir string) string { return filepath.Join(dir, keptState) }

// setAside leaves a node with only the upgraded database, or with nothing if that is "".
func setAside(node engine.Options, upgraded string) error {
	for _, step := range asideSteps(node, upgraded) {
		if err := step(); err != nil {
			return errors.Join(err, Mend(node))
		}
		syscall.Sync()
	}
	return nil
}

// asideSteps have no effect until the last is done: see Mend.
func asideSteps(node engine.Options, upgraded string) []func() error {
	moving := filepath.Join(node.Dir, movingState)
	steps := []func() error{
		func() error { return moveState(node, node.Dir, moving) },
		func() error { return os.Rename(node.DataDir, node.DataDir+keptSuffix) },
	}
	if upgraded != "" {
		steps = append(steps, func() error { return os.Rename(upgraded, node.DataDir) })
	}
	return append(steps, func() error { return os.Rename(moving, filepath.Join(node.Dir, keptState)) })
}

// Mend puts back the old cluster's files if a run was cut while it moved them. It comes first for whoever locks
// the node's directory, so a database that stands in the old one's place meanwhile has never had a server.
func Mend(node engine.Options) error {
	moving, keptData := filepath.Join(node.Dir, movingState), node.DataDir+keptSuffix
	if !pgnode.Exists(moving) {
		return nil
	}
	defer syscall.Sync()
	if pgnode.Exists(keptData) {
		if pgnode.Exists(node.DataDir) {
			if err := errors.Join(os.RemoveAll(node.DataDir+workSuffix), os.Rename(node.DataDir, node.DataDir+workSuffix)); err != nil {
				return err
			}
		}
		if err := os.Rename(keptData, node.DataDir); err != nil {
			return err
		}
	}
	if err := moveState(node, moving, node.Dir); err != nil {
		return err
	}
	return os.Remove(moving)
}

// Awaiting reports whether a run has succeeded and no agent has started since. It gives the old cluster's last timeline.
func Awaiting(node engine.Options) (timeline uint64, wasPrimary, is bool) {
	state, err := stateIn(node, node.Dir)
	is = err == nil && len(state) == 0 && pgnode.Exists(filepath.Join(node.Dir, keptState)) && pgnode.Exists(node.DataDir+keptSuffix)
	return lastTimeline(node.DataDir + keptSuffix), pgnode.Exists(node.DataDir), is
}

// Undo brings the old cluster's files back, and keeps the new one's beside them. It can be run again if it is interrupted.
func Undo(node engine.Options) error {
	kept, keptData := filepath.Join(node.Dir, keptState), node.DataDir+keptSuffix
	moving := filepath.Join(node.Dir, movingState)
	switch {
	case pgnode.Exists(moving):
		return Mend(node)
	case !pgnode.Exists(kept):
		return fmt.Errorf("there is no %s, so no upgrade to undo", kept)
	case !pgnode.Exists(keptData):
		return fmt.Errorf("the old database, %s, is gone", keptData)
	}
	if pgnode.Exists(node.DataDir) {
		if err := os.Rename(node.DataDir, node.DataDir+undoneSuffix); err != nil {
			return fmt.Errorf("%w; delete what an earlier --undo has kept", err)
		}
	}
	if err := moveState(node, node.Dir, filepath.Join(node.Dir, undoneState)); err != nil {
		return fmt.Errorf("%w; delete what an earlier --undo has kept", err)
	}
	syscall.Sync()
	if err := os.Rename(kept, moving); err != nil {
		return err
	}
	return Mend(node)
}

// stateIn names all that is not a data directory, or set aside already.
func stateIn(node engine.Options, dir string) (names []string, err error) {
	entries, err := os.ReadDir(dir)
	for _, e := range entries {
		path := filepath.Join(dir, e.Name())
		isData := strings.HasPrefix(node.DataDir+"/", path+"/") || path == node.DataDir+workSuffix
		if !isData && !strings.HasSuffix(path, keptSuffix) && !strings.HasSuffix(path, undoneSuffix) && e.Name() != "lost+found" {
			names = append(names, e.Name())
		}
	}
	return names, err
}

func moveState(node engine.Options, from, to string) error {
	names, err := stateIn(node, from)
	if err = errors.Join(err, os.MkdirAll(to, 0o700)); err != nil {
		return err
	}
	for _, name := range names {
		if err := os.Rename(filepath.Join(from, name), filepath.Join(to, name)); err != nil {
			return err
		}
	}
	return nil
}

// onOneDisk reports whether directories are neither links nor mount points, beyond the first.
func onOneDisk(first string, others ...string) bool {
	var parent, own syscall.Stat_t
	if syscall.Stat(first, &parent) != nil {
		return false
	}
	for _, path := range others {
		if syscall.Lstat(path, &own) != nil || own.Dev != parent.Dev || own.Mode&syscall.S_IFMT != syscall.S_IFDIR {
			return false
		}
	}
	return true
}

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
	// whole is made in keptState once all is there. From then on, the rest of the directory is the new cluster's.
	whole = "whole"
)

// setAside leaves a node with only the upgraded database, or with nothing if that is "". After a failure or a crash, Undo mends it.
func setAside(node engine.Options, upgraded string) error {
	kept := filepath.Join(node.Dir, keptState)
	err := moveState(node, node.Dir, kept)
	if err == nil {
		err = os.Rename(node.DataDir, node.DataDir+keptSuffix)
	}
	if syscall.Sync(); err == nil {
		err = os.Mkdir(filepath.Join(kept, whole), 0o700)
	}
	if err == nil && upgraded != "" {
		err = os.Rename(upgraded, node.DataDir)
	}
	if syscall.Sync(); err != nil {
		return errors.Join(err, Undo(node))
	}
	return nil
}

// Undo brings the old cluster's files back, and keeps the new one's beside them. It can be run again if it is interrupted.
func Undo(node engine.Options) error {
	kept, keptData := filepath.Join(node.Dir, keptState), node.DataDir+keptSuffix
	if !pgnode.Exists(kept) {
		return fmt.Errorf("there is no %s, so no upgrade to undo", kept)
	}
	if pgnode.Exists(filepath.Join(kept, whole)) {
		if !pgnode.Exists(keptData) {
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
		if err := os.Remove(filepath.Join(kept, whole)); err != nil {
			return err
		}
	}
	if pgnode.Exists(keptData) {
		if err := os.Rename(keptData, node.DataDir); err != nil {
			return err
		}
	}
	defer syscall.Sync()
	if err := moveState(node, kept, node.Dir); err != nil {
		return err
	}
	return os.Remove(kept)
}

// moveState moves all that is not a data directory, or set aside already.
func moveState(node engine.Options, from, to string) error {
	entries, err := os.ReadDir(from)
	if err = errors.Join(err, os.MkdirAll(to, 0o700)); err != nil {
		return err
	}
	for _, e := range entries {
		path := filepath.Join(from, e.Name())
		isData := strings.HasPrefix(node.DataDir+"/", path+"/") || path == node.DataDir+workSuffix
		if isData || strings.HasSuffix(path, keptSuffix) || strings.HasSuffix(path, undoneSuffix) || e.Name() == "lost+found" {
			continue
		}
		if err := os.Rename(path, filepath.Join(to, e.Name())); err != nil {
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

package postgres

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/dustin/go-humanize"
	"golang.org/x/sync/errgroup"

	"holdfast/internal/agent/postgres/pgnode"
)

// A rebuild works in place. If the old database may be one of too few copies of some commits, it is
// first copied aside, each part on its own disk. Unless the rebuild finishes, that copy is put back.

const (
	keptPrefix = "holdfast.kept"
	// keptList, in the data directory, lists the parts once all of them are on the disk.
	keptList = keptPrefix + ".json"
	// keptSlack is what the copy leaves free, for the rebuild itself and for etcd.
	keptSlack = 64 << 20
)

var errNoRoom = errors.New("there is no room")

// keptPart is a directory that may be on a disk of its own.
type keptPart struct {
	Dir, Copy string
	Names     []string // what Dir held
}

func isKept(name string) bool { return strings.HasPrefix(name, keptPrefix) }

// parts has no Names. A tablespace's copy lies beside it, since replay may drop it.
func (s *Server) parts() []keptPart {
	parts := []keptPart{{Dir: s.Opts.DataDir, Copy: s.DataPath(keptPrefix)}, {Dir: s.LogDir(), Copy: s.DataPath("pg_wal", keptPrefix)}}
	for _, dir := range s.tablespaces("*") {
		if _, err := os.Readlink(filepath.Dir(dir)); err == nil { // or else it lies in the data directory
			place, _ := filepath.EvalSymlinks(filepath.Dir(dir)) // it has just been listed
			parts = append(parts, keptPart{Dir: filepath.Join(place, filepath.Base(dir)), Copy: filepath.Join(place, keptPrefix+"."+s.Opts.Name)})
		}
	}
	return parts
}

// names lists what belongs to the part.
func (p keptPart) names() (names []string, err error) {
	entries, err := os.ReadDir(p.Dir)
	for _, entry := range entries {
		if name := entry.Name(); !isKept(name) && name != "pg_wal" && name != "lost+found" {
			names = append(names, name)
		}
	}
	return names, err
}

// walk visits each directory before its content.
func (p keptPart) walk(visit func(from, to string, info fs.FileInfo) error) error {
	for _, name := range p.Names {
		root := filepath.Join(p.Dir, name)
		if err := filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
			if err != nil {
				return err
			}
			return visit(path, filepath.Join(p.Copy, name, strings.TrimPrefix(path, root)), info)
		}); err != nil {
			return err
		}
	}
	return nil
}

// keepData is for a server that has stopped.
func (s *Server) keepData(ctx context.Context) (err error) {
	parts := s.parts()
	for i := range parts {
		if parts[i].Names, err = parts[i].names(); err != nil {
			return err
		}
	}
	if err := checkRoom(parts); err != nil {
		return fmt.Errorf("the old database may have the only other copy of some commits, and cannot be kept beside the new one: %w; "+
			"make room, bring another node back, or empty %s to take the risk", err, s.Opts.DataDir)
	}
	s.Opts.Log.Info("keeping a copy of the old database until the new one is whole")
	for _, part := range parts {
		if err := s.copyPart(ctx, part); err != nil {
			return err
		}
	}
	text, _ := json.Marshal(parts) // it has only strings
	return s.Tools.Write(s.DataPath(keptList), text)
}

func checkRoom(parts []keptPart) error {
	needs := map[syscall.Fsid]uint64{}
	for _, part := range parts {
		var disk syscall.Statfs_t
		if err := errors.Join(syscall.Statfs(part.Dir, &disk), part.walk(func(_, _ string, info fs.FileInfo) error {
			needs[disk.Fsid] += uint64(info.Size())
			return nil
		})); err != nil {
			return err
		}
		if need := needs[disk.Fsid] + keptSlack; disk.Bavail*uint64(disk.Bsize) < need {
			return fmt.Errorf("%w: the disk of %s needs %s free", errNoRoom, part.Dir, humanize.IBytes(need))
		}
	}
	return nil
}

func (s *Server) copyPart(ctx context.Context, part keptPart) error {
	if err := s.MakeDir(part.Copy); err != nil {
		return err
	}
	dirs := []string{filepath.Dir(part.Copy), part.Copy}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(syncsAtOnce)
	err := part.walk(func(from, to string, info fs.FileInfo) error {
		switch {
		case strings.HasPrefix(info.Name(), stampPrefix):
			dirs = append(dirs, to)
			return errors.Join(s.MakeDir(to), os.Chtimes(to, time.Time{}, info.ModTime()))
		case info.IsDir():
			dirs = append(dirs, to)
			return s.MakeDir(to)
		case info.Mode().IsRegular():
			group.Go(func() error { return s.copyFile(from, to, info.Mode()) })
		case info.Mode()&fs.ModeSymlink != 0:
			target, err := os.Readlink(from)
			return errors.Join(err, s.Tools.Link(target, to))
		}
		return ctx.Err()
	})
	for _, dir := range dirs {
		group.Go(func() error { return pgnode.SyncDir(dir) })
	}
	return errors.Join(group.Wait(), err)
}

// copyFile shares the blocks, where the file system can.
func (s *Server) copyFile(from, to string, mode fs.FileMode) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode.Perm())
	if err != nil {
		return err
	}
	_, err = io.Copy(out, in)
	return errors.Join(err, s.Tools.Own(to), out.Sync(), out.Close())
}

// keptParts is empty unless there is a whole copy.
func (s *Server) keptParts() (parts []keptPart) {
	text, _ := os.ReadFile(s.DataPath(keptList)) // there is seldom one
	_ = json.Unmarshal(text, &parts)
	return parts
}

// resolveKept puts the old database back if a rebuild has left the new one unfinished, and otherwise drops it. It can be interrupted anywhere.
func (s *Server) resolveKept(ctx context.Context) error {
	if !pgnode.Exists(s.DataPath(keptPrefix)) {
		return nil
	}
	parts := s.keptParts()
	if pgnode.Exists(s.unfinishedPath()) && parts != nil && !slices.ContainsFunc(parts, func(p keptPart) bool { return !pgnode.Exists(p.Copy) }) {
		s.Opts.Log.Info("putting the old database back, since the new one was not finished")
		if err := errors.Join(s.Stop(ctx), s.Process.Stop(ctx)); err != nil {
			return err
		}
		for _, part := range parts {
			if err := s.putBack(part); err != nil {
				return err
			}
		}
		if err := s.finishData(); err != nil {
			return err
		}
	}
	if err := errors.Join(pgnode.RemoveIfExists(s.DataPath(keptList)), pgnode.SyncDir(s.Opts.DataDir)); err != nil {
		return err
	}
	// The data directory's goes last, since it shows that there may be others.
	for _, part := range slices.Backward(append(s.parts(), parts[min(1, len(parts)):]...)) {
		if err := os.RemoveAll(part.Copy); err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) putBack(part keptPart) error {
	if err := s.MakeDir(part.Dir); err != nil {
		return err
	}
	present, err := part.names()
	for _, name := range present {
		if !slices.Contains(part.Names, name) || isThere(filepath.Join(part.Copy, name)) {
			err = errors.Join(err, os.RemoveAll(filepath.Join(part.Dir, name)))
		}
	}
	for _, name := range part.Names {
		if kept := filepath.Join(part.Copy, name); err == nil && isThere(kept) {
			err = os.Rename(kept, filepath.Join(part.Dir, name))
		}
	}
	return errors.Join(err, pgnode.SyncDir(part.Dir), pgnode.SyncDir(part.Copy), pgnode.SyncDir(filepath.Dir(part.Copy)))
}

// isThere is exists, but true also of a link that leads nowhere.
func isThere(path string) bool {
	_, err := os.Lstat(path)
	return err == nil
}

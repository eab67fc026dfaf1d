package pgnode

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"
)

const StandbySignal = "standby.signal"

// lifelineSearch is how many descriptors are looked at. The pipe is among the
// first that the postmaster opens, after its listening sockets.
const lifelineSearch = 128

// OpenPipes opens those that a postmaster writes, through Linux's /proc. It leaves
// out the logging collector's, which the postmaster writes as its standard error.
func OpenPipes(postmaster int) (pipes []int, err error) {
	for fd := 3; fd < lifelineSearch; fd++ {
		path := fmt.Sprintf("/proc/%d/fd/%d", postmaster, fd)
		target, _ := os.Readlink(path) // most are not open
		// The link's own mode tells how the descriptor was opened.
		if link, err := os.Lstat(path); err != nil || link.Mode()&0o200 == 0 || !strings.HasPrefix(target, "pipe:") {
			continue
		}
		if pipe, err := syscall.Open(path, syscall.O_WRONLY|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0); err == nil {
			pipes = append(pipes, pipe)
		}
	}
	if pipes == nil {
		return nil, errors.New("its pipes cannot be opened through /proc")
	}
	return pipes, nil
}

func CloseAll(files []int) {
	for _, file := range files {
		syscall.Close(file)
	}
}

// GroupAccess is the mode of a data directory in which PostgreSQL lets its group read every file.
const GroupAccess = 0o750

// DirMode is that of the database's directories.
func (t Tools) DirMode() fs.FileMode {
	if info, err := os.Stat(t.dataDir); err == nil && info.Mode().Perm() == GroupAccess {
		return GroupAccess | info.Mode()&fs.ModeSetgid
	}
	return 0o700
}

// FileMode is for a file at that path. Those outside the data directory may have secrets.
func (t Tools) FileMode(path string) fs.FileMode {
	if rel, err := filepath.Rel(t.dataDir, path); err != nil || !filepath.IsLocal(rel) {
		return 0o600
	}
	return t.DirMode() & 0o666
}

// Owns reports whether the file is the server's user's.
func (t Tools) Owns(info fs.FileInfo) bool {
	return t.Owner == nil || info.Sys().(*syscall.Stat_t).Uid == t.Owner.Uid
}

func Exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func RemoveIfExists(paths ...string) error {
	for _, path := range paths {
		if err := os.Remove(path); err != nil && !errors.Is(err, os.ErrNotExist) {
			return fmt.Errorf("clear the way: %w", err)
		}
	}
	return nil
}

func (n *Node) MakeDir(path string) error {
	if info, err := os.Stat(path); err != nil || !info.IsDir() {
		if err := errors.Join(os.RemoveAll(path), os.MkdirAll(path, 0o700)); err != nil {
			return err
		}
	} else if n.Tools.Owns(info) {
		return os.Chmod(path, n.Tools.DirMode()|info.Mode()&os.ModeSetgid)
	}
	return errors.Join(n.Tools.Own(path), os.Chmod(path, n.Tools.DirMode()))
}

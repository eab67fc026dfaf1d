package minidb

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"

	"holdfast/internal/agent/minidb/store"
	"holdfast/internal/agent/minidb/wal"
	"holdfast/internal/shared/login"
)

const (
	// identityFile is written last and removed first, so a directory that has it is complete.
	identityFile = "identity"
	pidFile      = "postmaster.pid"
	storeDir     = "store"
	newStoreDir  = "store.new" // a copy that is not whole yet
)

// Identity is what every copy of a database shares, and what never changes.
type Identity struct {
	System     string            // chosen at creation
	Database   string            // the name of the only database
	Verifiers  map[string]string // by role; all roles are superusers
	Standalone bool              // no agent runs it, so it is always its own primary
}

// NewIdentity makes the Identity of a new database. A role with an empty password cannot log in.
func NewIdentity(database string, passwords map[string]string) Identity {
	id := Identity{System: rand.Text(), Database: database, Verifiers: map[string]string{}}
	for role, password := range passwords {
		if password != "" {
			id.Verifiers[role] = login.NewVerifier(password)
		}
	}
	return id
}

// ReadIdentity reads a data directory's Identity. The error is os.ErrNotExist if it holds no database.
func ReadIdentity(dir string) (id Identity, err error) {
	file, err := os.Open(filepath.Join(dir, identityFile))
	if err != nil {
		return id, err
	}
	defer file.Close()
	if err = wal.ReadHeader(file); err == nil {
		err = json.NewDecoder(file).Decode(&id)
	}
	if err != nil {
		return id, fmt.Errorf("%s: %w", file.Name(), err)
	}
	return id, nil
}

// leftover matches what an interrupted Create or Clone can leave in a directory that has no Identity.
var leftover = regexp.MustCompile(`^(postmaster\.pid|\.identity\d*|store(\.new)?(/\.?(checkpoint|[0-9A-F]{16}\.log)\d*)?)$`)

// RequireVacant fails if dir, which has no Identity, holds files that a new database must not join or replace.
func RequireVacant(dir string) error {
	err := fs.WalkDir(os.DirFS(dir), ".", func(path string, _ fs.DirEntry, err error) error {
		switch {
		case path == "lost+found":
			return fs.SkipDir
		case path != "." && !leftover.MatchString(path):
			return fmt.Errorf("%s holds no built-in database, and is not empty: it has %s", dir, path)
		}
		return err
	})
	if errors.Is(err, os.ErrNotExist) {
		return nil
	}
	return err
}

// Create makes an empty database in dir, which must hold none.
func Create(dir string, id Identity) error {
	if logs, _ := fs.Glob(os.DirFS(dir), storeDir+"/*.log"); len(logs) > 0 {
		return fmt.Errorf("%s holds the log of a database", dir)
	}
	if err := RequireVacant(dir); err != nil {
		return err
	}
	return replace(dir, id, store.Create)
}

// Clone replaces the database in dir, on which no server may be running, by a copy of a primary's.
// The old one stays until the copy is whole.
func Clone(ctx context.Context, dir string, from Peer) error {
	if _, err := ReadIdentity(dir); err != nil {
		if err := RequireVacant(dir); err != nil {
			return err
		}
	}
	conn, err := from.dial(ctx, serviceClone)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	in := bufio.NewReader(conn)
	var id Identity
	if err := readJSON(in, &id); err != nil {
		return err
	}
	return replace(dir, id, func(dir string) error { return store.Restore(dir, in) })
}

func replace(dir string, id Identity, fill func(dir string) error) error {
	identity, data, fresh := filepath.Join(dir, identityFile), filepath.Join(dir, storeDir), filepath.Join(dir, newStoreDir)
	if err := errors.Join(os.RemoveAll(fresh), os.MkdirAll(fresh, 0o700)); err != nil {
		return err
	}
	if err := fill(fresh); err != nil {
		return errors.Join(err, os.RemoveAll(fresh))
	}
	if err := errors.Join(os.RemoveAll(identity), wal.SyncDir(dir), wal.SyncDir(filepath.Dir(dir))); err != nil {
		return err
	}
	if err := errors.Join(os.RemoveAll(data), os.Rename(fresh, data), wal.SyncDir(dir)); err != nil {
		return err
	}
	return wal.WriteFile(identity, func(w io.Writer) error { return json.NewEncoder(w).Encode(id) })
}

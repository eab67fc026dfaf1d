package minidb

import (
	"bufio"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"holdfast/internal/login"
	"holdfast/internal/minidb/store"
	"holdfast/internal/minidb/wal"
)

const (
	// identityFile is written last and removed first, so a directory that has it is complete.
	identityFile = "identity"
	pidFile      = "postmaster.pid"
	storeDir     = "store"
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

// Create makes an empty database in dir, in place of any that is there.
func Create(dir string, id Identity) error { return replace(dir, id, store.Create) }

// Clone replaces the database in dir, on which no server may be running, by a copy of a primary's.
func Clone(ctx context.Context, dir string, from Peer) error {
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
	if _, err := os.Stat(filepath.Join(dir, "PG_VERSION")); err == nil {
		return fmt.Errorf("%s holds a PostgreSQL database, not a built-in one", dir)
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	identity, data := filepath.Join(dir, identityFile), filepath.Join(dir, storeDir)
	if err := os.Remove(identity); err != nil && !errors.Is(err, os.ErrNotExist) {
		return err
	}
	if err := errors.Join(wal.SyncDir(dir), wal.SyncDir(filepath.Dir(dir)), os.RemoveAll(data), os.Mkdir(data, 0o700)); err != nil {
		return err
	}
	if err := fill(data); err != nil {
		return err
	}
	return wal.WriteFile(identity, func(w io.Writer) error { return json.NewEncoder(w).Encode(id) })
}

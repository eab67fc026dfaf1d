package postgres

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/agent/postgres/pgnode"
)

// checkUnlogged refuses a database that would lose something when it starts as a standby,
// since PostgreSQL then puts each unlogged relation's init file in the place of its data.
func (s *Server) checkUnlogged() error {
	for _, path := range UnloggedFiles(s.Opts.DataDir) {
		if used, err := isUsed(path); err != nil {
			return err
		} else if used {
			return fmt.Errorf("the unlogged table or sequence in %s would be emptied, now and at every failover; "+
				"start PostgreSQL yourself, make it LOGGED or TRUNCATE it with RESTART IDENTITY, and stop PostgreSQL again", path)
		}
	}
	return nil
}

// UnloggedFiles lists the first file of each unlogged relation.
func UnloggedFiles(dataDir string) (paths []string) {
	for _, pattern := range []string{"base/*/*", "pg_tblspc/*/PG_*/*/*"} {
		inits, _ := filepath.Glob(filepath.Join(dataDir, pattern+initFork)) // fails only on a bad pattern
		for _, init := range inits {
			paths = append(paths, strings.TrimSuffix(init, initFork))
		}
	}
	return paths
}

// IsPrimary is true of a running server that has been promoted, whether or not it has a quorum.
func (s *Server) IsPrimary() bool {
	return s.Instance() != "" && !pgnode.Exists(s.DataPath(pgnode.StandbySignal))
}

// DatabasesWithUnlogged gives the OIDs of those with such a relation. A running server extends a file before it fills the page.
func (s *Server) DatabasesWithUnlogged(evenEmpty bool) (oids []uint32) {
	for _, path := range UnloggedFiles(s.Opts.DataDir) {
		if info, err := os.Stat(path); err == nil && info.Size() == 0 && !evenEmpty {
			continue
		}
		if oid, err := strconv.ParseUint(filepath.Base(filepath.Dir(path)), 10, 32); err == nil && !slices.Contains(oids, uint32(oid)) {
			oids = append(oids, uint32(oid))
		}
	}
	return oids
}

// isUsed is true of a table that has a page, and of a sequence that has moved. An index only follows its table.
func isUsed(path string) (bool, error) {
	const sequenceMagic, magicFromEnd, stateSize = 0x1717, 8, 24
	first, err := firstPage(path)
	if err != nil {
		return false, err
	}
	empty, err := firstPage(path + initFork)
	if len(empty) < magicFromEnd+stateSize || len(first) != len(empty) {
		return len(empty) == 0 && len(first) > 0, err
	}
	end := len(empty) - magicFromEnd
	return binary.NativeEndian.Uint32(empty[end:]) == sequenceMagic && !bytes.Equal(first[end-stateSize:end], empty[end-stateSize:end]), err
}

func firstPage(path string) ([]byte, error) {
	const largestPage = 32 << 10
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(io.LimitReader(file, largestPage))
}

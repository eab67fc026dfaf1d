package postgres

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control/pgservices"
)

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

// HasUnlogged reports whether there is any unlogged relation, be it empty.
func (s *Server) HasUnlogged() bool { return UnloggedFiles(s.Opts.DataDir) != nil }

// UnloggedUse reports whether an unlogged table has a page, which a running server adds to the file before it fills it. An index only follows its table.
// Otherwise it gives the state to which a promotion would set each unlogged sequence, by database. Only the server knows their present ones.
func (s *Server) UnloggedUse() (used bool, sequences map[uint32]pgservices.SequenceStates) {
	const sequenceMagic, magicFromEnd, stateSize, calledOffset = 0x1717, 8, 24, 16
	sequences = map[uint32]pgservices.SequenceStates{}
	for _, path := range UnloggedFiles(s.Opts.DataDir) {
		main, mainErr := os.Stat(path)
		empty, err := firstPage(path + initFork)
		if errors.Is(mainErr, os.ErrNotExist) || errors.Is(err, os.ErrNotExist) { // it has been dropped
			continue
		} else if mainErr != nil || err != nil || len(empty) == 0 && main.Size() > 0 {
			return true, nil
		}
		if end := len(empty) - magicFromEnd; end >= stateSize && binary.NativeEndian.Uint32(empty[end:]) == sequenceMagic {
			oid, _ := strconv.ParseUint(filepath.Base(filepath.Dir(path)), 10, 32) // no database has zero, so that counts as moved
			name, _ := filepath.Rel(s.Opts.DataDir, path)                          // it is below that
			if sequences[uint32(oid)] == nil {
				sequences[uint32(oid)] = pgservices.SequenceStates{}
			}
			state := empty[end-stateSize:]
			sequences[uint32(oid)][name] = pgservices.SequenceState{Last: int64(binary.NativeEndian.Uint64(state)), Called: state[calledOffset] != 0}
		}
	}
	return false, sequences
}

// Checkpoint may be called beside an op.
func (s *Server) Checkpoint(ctx context.Context) error {
	own := pgnode.Session{Config: s.Login, Rescue: s.Rescue}
	defer own.Close()
	return own.Exec(ctx, "checkpoint")
}

// shelveAdopted is for a primary that another has stopped, and that is about to start as a standby. A crash has left nothing to keep.
func (s *Server) shelveAdopted(ctx context.Context) error {
	if !s.HasUnlogged() {
		return s.clearShelves()
	}
	if control, err := s.ControlData(ctx); err != nil || control["Database cluster state"] != "shut down" {
		return err
	}
	return s.shelveStopped(ctx, func(cluster.Position) {})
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

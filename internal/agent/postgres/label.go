package postgres

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"path/filepath"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
)

// Files that have been read from a running server are given the form of a standby's base backup. That takes
// no work of the source, and lets replay begin at any checkpoint that is early enough.

// The control file's fields that say how far a standby must replay. pg_controldata confirms that they are there.
const (
	controlFile = "global/pg_control"
	controlSize = 8192
	stateOffset = 16
	// A server that was stopped cleanly does not sync each of its files and segments before it replays.
	// The ones that were read are on the disk, and replay writes again whatever a crash has left unsynced.
	stoppedInRecovery = 2
)

// mustReachOffset is that of minRecoveryPoint, which lies behind the copy of the last checkpoint.
func mustReachOffset(t pgnode.Tools) int {
	const firstWithLongerCheckpoint = 19
	if t.Version >= firstWithLongerCheckpoint {
		return 144
	}
	return 136
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// controlLength finds the checksum, whose place differs between releases. It is zero if the file was read while it was written.
func controlLength(control []byte) int {
	const shortest = 160
	for length := shortest; length+4 <= min(len(control), 512); length += 4 {
		if crc32.Checksum(control[:length], castagnoli) == binary.NativeEndian.Uint32(control[length:]) {
			return length
		}
	}
	return 0
}

// label comes after the last file has been read. It returns the position up to which the server will take no connections.
func (m *mender) label(ctx context.Context, start wal.Checkpoint) (needs cluster.Position, err error) {
	var control []byte
	for attempt := 0; controlLength(control) == 0; attempt++ {
		if attempt == 10 {
			return needs, errors.New("the source's control file cannot be read")
		}
		if control, err = m.src.read(ctx, controlFile, controlSize); err != nil {
			return needs, err
		}
	}
	if needs, err = m.src.reached(ctx); err != nil {
		return needs, err
	}
	length, mustReachOffset := controlLength(control), mustReachOffset(m.Tools)
	binary.NativeEndian.PutUint32(control[stateOffset:], stoppedInRecovery)
	binary.NativeEndian.PutUint64(control[mustReachOffset:], uint64(needs.LSN))
	binary.NativeEndian.PutUint32(control[mustReachOffset+8:], uint32(needs.Epoch))
	binary.NativeEndian.PutUint32(control[length:], crc32.Checksum(control[:length], castagnoli))
	label := fmt.Appendf(nil, "START WAL LOCATION: %s (file %s)\nCHECKPOINT LOCATION: %s\nBACKUP METHOD: streamed\nBACKUP FROM: standby\n",
		start.Redo, filepath.Base(m.wal.SegmentPath(start.At.Epoch, start.Redo, m.src.segmentSize)), start.At.LSN)
	if err := errors.Join(m.Tools.Write(m.DataPath("backup_label"), label), m.Tools.Write(m.DataPath(controlFile), control)); err != nil {
		return needs, err
	}
	read, err := m.ControlData(ctx)
	end, _ := cluster.ParseLSN(read["Minimum recovery ending location"]) // zero is not what was written
	if at := (cluster.Position{Epoch: read.Number("Min recovery ending loc's timeline"), LSN: end}); err == nil && (read["Database cluster state"] != "shut down in recovery" || at != needs) {
		err = fmt.Errorf("this holdfast does not know the control file of PostgreSQL %d; empty %s to have it copied afresh", m.Tools.Version, m.Opts.DataDir)
	}
	return needs, err
}

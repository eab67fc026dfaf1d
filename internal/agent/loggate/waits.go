package loggate

import (
	"bytes"
	"encoding/binary"
	"errors"
	"time"

	"holdfast/internal/shared/cluster"
)

// A cancel or a terminate ends a commit's wait for the standbys. Everybody then sees the commit, and a subscription's worker
// confirms it to its publisher. But first the process logs a warning, and it leaves the queue of waiting commits only after
// that (SyncRepWaitForLSN in syncrep.c). So while it is held there, a WAL sender still marks its wait as complete, as any other.

// The values of PGPROC.syncRepState, which is the field after waitLSN in every release.
const (
	waiting      = 1
	waitComplete = 2
)

// procSearch is how far into a PGPROC they are looked for. They are about 150 bytes in, depending on the release.
const procSearch = 1024

// firstPosition is where the log begins, with the smallest segments.
const firstPosition = 1 << 20

// awaitedPosition reads the end of the title of a process that waits for the standbys.
func awaitedPosition(title []byte) (cluster.LSN, bool) {
	const words = " waiting for "
	i := bytes.LastIndex(title, []byte(words))
	if i < 0 {
		return 0, false
	}
	text := title[i+len(words):]
	position, err := cluster.ParseLSN(string(text))
	return position, err == nil && position >= firstPosition && len(bytes.Trim(text, "0123456789ABCDEF")) == len("/")
}

// holdCommit lasts until the quorum has that position.
func holdCommit(p process, position cluster.LSN) (hold, error) {
	// A commit holds off interrupts. The title alone proves nothing, since an autovacuum worker's ends with a database's name.
	if held, err := p.number(holdoffs, 4); held == 0 || err != nil {
		return nil, err
	}
	proc, address, err := p.pointee(myProc, procSearch)
	if err != nil {
		return nil, err
	}
	for _, state := range []uint32{waiting, waitComplete} {
		fields := binary.NativeEndian.AppendUint32(binary.NativeEndian.AppendUint64(nil, uint64(position)), state)
		if offset := bytes.Index(proc, fields); offset >= 0 {
			return func(time.Duration) bool {
				now, err := p.read(address+uint64(offset)+8, 4)
				return err == nil && binary.NativeEndian.Uint32(now) == waitComplete
			}, nil
		}
	}
	return nil, errors.New("this release of PostgreSQL keeps the state of a commit's wait elsewhere")
}

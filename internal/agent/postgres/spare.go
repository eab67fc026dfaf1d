package postgres

import (
	"cmp"
	"os"
	"slices"
	"strconv"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
)

// A server keeps the files of old log under the names of segments to come. At a change of timeline
// PostgreSQL renames ten of these spares and deletes the others, with an fsync for each. The winner
// does that before it takes a write, and a follower before it replays on. There can be thousands.

// spare is such a file.
type spare struct {
	name  string
	start uint64
}

// carrySpares gives a detached standby's spares to the epoch that begins at fork, so that PostgreSQL finds none
// to delete, and reports whether there were any. The new names must be on disk before anything is committed there.
//
// It must not run beside a receiver or a change of timeline, which choose names too.
func (s *Server) carrySpares(end cluster.Position, fork cluster.LSN, epoch uint64) (carried bool) {
	size := s.segmentSize
	// What follows the end of the log without a break is a torn record and its cap, which a follower has yet to read.
	first := uint64(end.LSN) - uint64(end.LSN)%size + size
	for s.isWritten(end.Epoch, first) {
		first += size
	}
	first = max(first, uint64(fork)-uint64(fork)%size+size)

	next := first
	for _, file := range s.sparesFrom(first, epoch) {
		// A page counts as log only at the address in its header, which is never past its file's name.
		// So a later name is safe, and saves a read from the disk.
		to := max(next, file.start+size)
		if next == first && file.name == wal.SegmentName(end.Epoch, first, size) && !s.isWritten(end.Epoch, first) {
			to = first // which is needed soonest
		}
		path := s.wal.SegmentPath(epoch, cluster.LSN(to), size)
		if next = to + size; pgnode.Exists(path) {
			continue
		}
		if err := os.Rename(s.DataPath("pg_wal", file.name), path); err != nil {
			s.Opts.Log.Warn("cannot keep the spare segments of the log, so the server will delete them", "error", err)
			break
		}
		carried = true
	}
	return carried
}

// Expect implements engine.Expecter.
func (s *Server) Expect(epoch uint64, fork cluster.LSN) {
	if s.settled != nil {
		s.carriedTo, s.carried = epoch, s.carrySpares(*s.settled, fork, epoch)
	}
}

func (s *Server) isWritten(timeline, start uint64) bool {
	_, written := s.wal.ReadHeader(timeline, start, s.segmentSize)
	return written
}

// sparesFrom lists, in the log's order, what the change to that epoch would remove.
func (s *Server) sparesFrom(first, epoch uint64) (spares []spare) {
	names, _ := s.wal.Files() // the server would fail likewise, and say why
	for _, name := range names {
		if len(name) != wal.SegmentNameLength {
			continue
		}
		timeline, timelineErr := strconv.ParseUint(name[:8], 16, 32)
		number, numberErr := strconv.ParseUint(name[8:], 16, 64)
		start := number>>32<<32 + uint64(uint32(number))*s.segmentSize
		if timelineErr == nil && numberErr == nil && timeline < epoch && start >= first {
			spares = append(spares, spare{name, start})
		}
	}
	slices.SortFunc(spares, func(a, b spare) int { return cmp.Compare(a.start, b.start) })
	return spares
}

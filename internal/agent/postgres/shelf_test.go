package postgres

import (
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
)

func TestShelvesFitOnlyTheLogThatEndsWithTheirCheckpoint(t *testing.T) {
	const at, record, header = 0x1000000, 120, 40
	note := shelfNote{cluster.Position{Epoch: 3, LSN: at}}
	for end, fits := range map[cluster.Position]bool{
		{Epoch: 3, LSN: at + record}:          true,
		{Epoch: 3, LSN: at + record + header}: true,
		{Epoch: 3, LSN: at}:                   false,
		{Epoch: 3, LSN: at + 2*record}:        false,
		{Epoch: 4, LSN: at + record}:          false,
	} {
		if note.endsAt(end) != fits {
			t.Errorf("a log that ends at %s: want %t", end, fits)
		}
	}
}

func TestAShutdownCheckpointIsFoundAcrossPagesAndSegments(t *testing.T) {
	const segmentSize, pageSize, length, aligned, online = 4 * 8192, 8192, 114, 120, 0x10
	s := &Server{Node: &pgnode.Node{}, segmentSize: segmentSize}
	s.Opts.DataDir = t.TempDir()
	if err := os.Mkdir(s.LogDir(), 0o700); err != nil {
		t.Fatal(err)
	}
	for edge, header := range map[int]int{segmentSize + pageSize: 24, 2 * segmentSize: 40} {
		for start := edge - 2*aligned; start <= edge; start += 8 {
			for _, kind := range []byte{0, online} {
				log, record := make([]byte, 3*segmentSize), make([]byte, aligned)
				binary.NativeEndian.PutUint32(record, length)
				record[16] = kind
				end := start + copy(log[start:edge], record)
				if rest := record[end-start:]; len(rest) > 0 {
					end = edge + header + copy(log[edge+header:], rest)
				}
				for at := segmentSize; at < len(log); at += segmentSize {
					if err := os.WriteFile(filepath.Join(s.LogDir(), wal.SegmentName(2, uint64(at), segmentSize)), log[at:at+segmentSize], 0o600); err != nil {
						t.Fatal(err)
					}
				}
				if found := endsWithShutdown(s.lastOfLog(cluster.Position{Epoch: 2, LSN: cluster.LSN(end)})); found != (kind == 0) {
					t.Errorf("a record of kind %#x, %d bytes before a header of %d: found %t", kind, edge-start, header, found)
				}
			}
		}
	}
}

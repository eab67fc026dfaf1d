package wal_test

import (
	"bytes"
	"testing"

	"holdfast/internal/agent/minidb/wal"
)

// The scanner gives a record only as it was written, and at that place.
func FuzzScanner(f *testing.F) {
	f.Add(wal.AppendRecord(nil, 7, []byte("payload"))[2:], uint8(7))
	f.Fuzz(func(t *testing.T, rest []byte, from uint8) {
		log := append([]byte{0, 0}, rest...) // a longer length would only cost memory
		scanner := wal.NewScanner(bytes.NewReader(log), wal.LSN(from))
		var read []byte
		if payload, err := scanner.Next(); err == nil {
			read = wal.AppendRecord(nil, wal.LSN(from), payload)
		}
		if !bytes.HasPrefix(log, read) || int(scanner.End) != int(from)+len(read) {
			t.Fatalf("read %x, up to %d", read, scanner.End)
		}
	})
}

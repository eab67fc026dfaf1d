// Package wal is the built-in database's log: checksummed records in segment
// files, made durable in groups. The same framing is used on the replication
// stream and in checkpoints.
package wal

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// LSN counts the bytes of records ever written. A record's LSN is that of its end.
type LSN = uint64

// MaxRecord is the longest payload.
const MaxRecord = 1 << 30

// Large is the size past which a payload is handed over rather than copied.
// A copy into fresh memory can take a second, under the log's lock and without
// preemption, which is long enough for the agent to take the server for dead.
const Large = 1 << 20

// frameSize is the length word and the checksum in front of each payload.
const frameSize = 8

// ErrTorn means that a record is incomplete or fails its checksum.
var ErrTorn = errors.New("incomplete or damaged record")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// checksum depends on the record's place too, so a record is valid nowhere else.
func checksum(start LSN, payload []byte) uint32 {
	sum := uint32(start)
	for part := range slices.Chunk(payload, Large) {
		sum = crc32.Update(sum, castagnoli, part)
	}
	return sum
}

// AppendRecord frames a payload, which must not be empty, as the record that starts at start.
func AppendRecord(dst []byte, start LSN, payload []byte) []byte {
	return append(appendFrame(dst, start, payload), payload...)
}

func appendFrame(dst []byte, start LSN, payload []byte) []byte {
	return binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(dst, uint32(len(payload))), checksum(start, payload))
}

// Scanner reads records from a stream.
type Scanner struct {
	End LSN // of the last record read
	// Step, if set, is called as each part of a Large payload has been read.
	Step func()

	source *bufio.Reader
	frame  [frameSize]byte
	buffer []byte
}

// NewScanner reads the records in r, of which the first starts at from.
func NewScanner(r io.Reader, from LSN) *Scanner {
	return &Scanner{End: from, source: bufio.NewReaderSize(r, 64<<10)}
}

// Next returns the next payload, which is lent until the following call unless it
// is Large. It returns io.EOF only if the stream ends between two records.
func (s *Scanner) Next() ([]byte, error) {
	if _, err := io.ReadFull(s.source, s.frame[:]); errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, ErrTorn
	} else if err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(s.frame[:])
	if size == 0 || size > MaxRecord {
		return nil, ErrTorn
	}
	var payload []byte
	if size > Large {
		payload = make([]byte, size)
	} else {
		s.buffer = slices.Grow(s.buffer, int(size))
		payload = s.buffer[:size]
	}
	for part := range slices.Chunk(payload, Large) {
		if _, err := io.ReadFull(s.source, part); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil, ErrTorn
		} else if err != nil {
			return nil, err
		} else if size > Large && s.Step != nil {
			s.Step()
		}
	}
	if checksum(s.End, payload) != binary.BigEndian.Uint32(s.frame[4:]) {
		return nil, ErrTorn
	}
	s.End += frameSize + LSN(size)
	return payload, nil
}

// Each passes every record to visit, until the stream ends or either fails.
func (s *Scanner) Each(visit func(end LSN, payload []byte) error) error {
	for {
		payload, err := s.Next()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err == nil {
			err = visit(s.End, payload)
		}
		if err != nil {
			return err
		}
	}
}

// FormatVersion is the version of the files that this build writes.
const FormatVersion = 1

const (
	magic      = "HFDB"
	headerSize = 8
)

// Header starts every file of the built-in database.
func Header() []byte { return binary.BigEndian.AppendUint32([]byte(magic), FormatVersion) }

// ReadHeader consumes a Header and refuses a format that it does not know.
func ReadHeader(r io.Reader) error {
	var header [headerSize]byte
	if _, err := io.ReadFull(r, header[:]); err != nil || string(header[:len(magic)]) != magic {
		return errors.New("not a file of the built-in database")
	}
	if version := binary.BigEndian.Uint32(header[len(magic):]); version != FormatVersion {
		return fmt.Errorf("%w: it has format version %d, and this holdfast reads only version %d", errors.ErrUnsupported, version, FormatVersion)
	}
	return nil
}

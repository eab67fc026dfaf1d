package checkpoint

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"time"
)

// Why a successor cannot have what it asks for.
var (
	ErrEmpty   = errors.New("no checkpoint was kept")
	ErrDamaged = errors.New("the checkpoint is damaged")
)

// Source is another process's arena. It trusts none of it, and returns only copies.
type Source struct{ memory []byte }

// NewSource takes the arena's memory.
func NewSource(memory []byte) (*Source, error) {
	if format := binary.LittleEndian.Uint32(memory[formatAt:]); format != Format {
		return nil, fmt.Errorf("the checkpoints are in format %d, and this release reads %d", format, Format)
	}
	return &Source{memory}, nil
}

// StillFor returns how long ago the writer ended its last turn, or zero if it does not say.
func (s *Source) StillFor() time.Duration {
	at := int64(binary.LittleEndian.Uint64(s.memory[turnedAt:]))
	if at == 0 {
		return 0
	}
	return time.Since(time.UnixMicro(at))
}

func (s *Source) holds(at, length uint32) bool {
	return uint64(at)+uint64(length) <= uint64(len(s.memory))
}

func (s *Source) checked(at, length, sum uint32) ([]byte, error) {
	if !s.holds(at, length) {
		return nil, ErrDamaged
	}
	data := bytes.Clone(s.memory[at : at+length])
	if crc32.Checksum(data, castagnoli) != sum {
		return nil, ErrDamaged
	}
	return data, nil
}

// Shared returns a value that Slot.Share has stored.
func (s *Source) Shared(v Shared) ([]byte, error) { return s.checked(v.at, v.length, v.sum) }

// Settings returns the value of Arena.Settings.
func (s *Source) Settings() ([]byte, error) { return s.Note(settingsAt) }

// Note returns the value of a note.
func (s *Source) Note(cell uint32) ([]byte, error) {
	if cell == 0 || cell%smallestBlock != 0 || !s.holds(cell, smallestBlock) {
		return nil, ErrDamaged
	}
	named := word(s.memory, cell).Load()
	switch at := uint32(named >> 32); {
	case named == 0:
		return nil, ErrEmpty
	case !s.holds(at, 4):
		return nil, ErrDamaged
	default:
		return s.checked(at+4, binary.LittleEndian.Uint32(s.memory[at:]), uint32(named))
	}
}

// Saved is a slot as of its latest Commit.
type Saved struct {
	*Source
	Record []byte
	// Running says that the process was at work on the connection's request when it crashed, hung or ran out of memory.
	Running bool

	cell  *cell
	tapes [tapes]tape
}

// Read returns what a slot holds.
func (s *Source) Read(cell uint32) (*Saved, error) {
	record, err := s.Note(cell)
	if err != nil {
		return nil, err
	}
	last := len(record) - 1
	if last < 0 || int(record[last]) > last {
		return nil, ErrDamaged
	}
	split := last - int(record[last])
	saved := &Saved{Source: s, Record: record[:split], cell: cellAt(s.memory, cell)}
	saved.Running = saved.cell.running != 0 && s.memory[KilledAt] == 0
	r := NewReader(record[split:last])
	for i := range saved.tapes {
		t := &saved.tapes[i]
		if t.length = uint32(r.Uint()); t.length > 0 {
			t.trimmed = uint32(r.Uint())
			t.sum, t.at = r.fixed(), r.fixed()
		}
	}
	return saved, r.Err()
}

// Tape returns the content of one.
func (s *Saved) Tape(which Tape) ([]byte, error) {
	t := s.tapes[which]
	data, err := s.checked(t.at, t.length, t.sum)
	if err != nil {
		return nil, err
	}
	return data[t.trimmed:], nil
}

// Intake returns the n bytes that the kernel says were read from the socket after the Commit.
func (s *Saved) Intake(n uint64) ([]byte, error) {
	at, length := s.cell.intakeAt, s.cell.intakeLen
	switch {
	case n == 0:
		return nil, nil
	case uint64(length) == n:
		return s.checked(at, length, s.cell.intakeSum)
	case length != 0 || at < intakeAt || n > blocksAt || uint64(at)+n > blocksAt:
		return nil, ErrDamaged
	}
	return bytes.Clone(s.memory[at:][:n]), nil // the process died as the call returned
}

// Tally returns the memory of Slot.NewTally, or nil.
func (s *Saved) Tally() []byte {
	if at := s.cell.tally; at != 0 && s.holds(at, TallySize) {
		return bytes.Clone(s.memory[at:][:TallySize])
	}
	return nil
}

// Take empties the slot, so that nobody can start from it a second time.
func (s *Saved) Take() { s.cell.record.Store(0) }

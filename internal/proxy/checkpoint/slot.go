package checkpoint

import (
	"encoding/binary"
	"hash/crc32"
	"sync/atomic"
	"unsafe"

	"github.com/zeebo/xxh3"
)

// Tape names one of a slot's byte strings, which grow at the end and are trimmed at the front.
type Tape int

// The tapes.
const (
	Output  Tape = iota // for the socket, which may not have taken it
	Input               // from the client, which may have to be read again
	State               // changes to the session
	Unnamed             // its unnamed statement
	tapes
)

// cell is the part of a slot that stays in one place.
type cell struct {
	record atomic.Uint64 // see publish
	// intake is where the latest read from the socket went. Its length is zero until the call has returned.
	intakeAt, intakeSum, intakeLen uint32
	running                        uint32
	tally                          uint32 // where that is, or zero
}

func cellAt(memory []byte, at uint32) *cell { return (*cell)(unsafe.Pointer(&memory[at])) }

// tape's checksum is of all of its length, of which the first bytes may have been trimmed.
type tape struct {
	block
	length, trimmed, sum uint32
}

// Slot is what is kept of one connection. Changes count from the next Commit.
// One that has run out of room, or has been closed, holds nothing and ignores all calls.
type Slot struct {
	arena   *Arena
	cell    *cell // nil if it holds nothing
	at      uint32
	changed bool // see Changed
	record  block
	tally   block
	tapes   [tapes]tape
	shares  []*shared
}

// shared is a value that is stored once for all slots.
type shared struct {
	key xxh3.Uint128
	block
	length, sum uint32
	users       int
}

// NewSlot returns nil if there is no room.
func (a *Arena) NewSlot() *Slot {
	b := a.allocate(smallestBlock)
	if b.size == 0 {
		return nil
	}
	clear(a.bytes(b))
	return &Slot{arena: a, cell: cellAt(a.memory, b.at), at: b.at}
}

// TallySize is the length of a slot's tally.
const TallySize = 256

// NewTally gives the slot zeroed memory that a successor finds as it was last written, with no Commit. It is nil if there is no room.
func (s *Slot) NewTally() []byte {
	if s.tally = s.arena.allocate(TallySize); s.tally.size == 0 {
		return nil
	}
	clear(s.arena.bytes(s.tally))
	s.cell.tally = s.tally.at
	return s.arena.bytes(s.tally)
}

// Cell is what Source.Read takes.
func (s *Slot) Cell() uint32 { return s.at }

// Holds reports whether the slot is in working order.
func (s *Slot) Holds() bool { return s.cell != nil }

// Scratch returns an empty buffer, which is the caller's until the next call on any slot.
// KeepScratch gives it back, if it has grown.
func (s *Slot) Scratch() []byte { return s.arena.scratch[:0] }

// KeepScratch is described with Scratch.
func (s *Slot) KeepScratch(buffer []byte) {
	if cap(buffer) > cap(s.arena.scratch) && cap(buffer) <= largeBlock {
		s.arena.scratch = buffer
	}
}

// Len returns the length of a tape.
func (s *Slot) Len(which Tape) int { return int(s.tapes[which].length - s.tapes[which].trimmed) }

// Changed reports whether it needs a Commit before the turn ends. Output that the socket has taken can be trimmed without one.
func (s *Slot) Changed() bool { return s.changed }

// Append adds to a tape.
func (s *Slot) Append(which Tape, p []byte) {
	t := &s.tapes[which]
	s.changed = true
	if s.cell == nil || len(p) == 0 || int(t.length)+len(p) > int(t.size) && !s.grow(t, len(p)) {
		return
	}
	copy(s.arena.memory[t.at+t.length:], p)
	t.length, t.sum = t.length+uint32(len(p)), crc32.Update(t.sum, castagnoli, p)
}

func (s *Slot) grow(t *tape, more int) bool {
	a := s.arena
	old := a.memory[t.at : t.at+t.length]
	kept := old[t.trimmed:]
	b := a.allocate(len(kept) + max(len(kept)/2, more))
	a.retire(t.block)
	sum := t.sum
	*t = tape{block: b, length: uint32(len(kept))}
	if b.size == 0 || len(old) > 0 && crc32.Checksum(old, castagnoli) != sum { // damage must not get a new checksum
		s.empty()
		return false
	}
	if len(kept) > 0 {
		copy(a.bytes(b), kept)
		t.sum = crc32.Checksum(kept, castagnoli)
	}
	return true
}

// Trim leaves at most the last n bytes of a tape.
func (s *Slot) Trim(which Tape, n int) {
	s.changed = s.changed || which != Output
	if t := &s.tapes[which]; n == 0 {
		s.arena.retire(t.block)
		*t = tape{}
	} else if n < s.Len(which) {
		t.trimmed = t.length - uint32(n)
	}
}

// Shared names a value that Source.Shared can read.
type Shared struct{ at, length, sum uint32 }

// Share stores a value until Unshare, unless another slot has an equal one.
func (s *Slot) Share(value []byte) Shared {
	if s.cell == nil {
		return Shared{}
	}
	a, key := s.arena, xxh3.Hash128(value)
	v := a.shared[key]
	if v == nil {
		v = &shared{key: key, block: a.allocate(len(value)), length: uint32(len(value)), sum: crc32.Checksum(value, castagnoli)}
		if v.size == 0 {
			s.empty()
			return Shared{}
		}
		copy(a.bytes(v.block), value)
		a.shared[key] = v
	}
	v.users++
	s.shares, s.changed = append(s.shares, v), true
	return Shared{v.at, v.length, v.sum}
}

// Shares returns the number of calls of Share since Unshare.
func (s *Slot) Shares() int { return len(s.shares) }

// Unshare gives up all of the slot's shared values.
func (s *Slot) Unshare() {
	for _, v := range s.shares {
		if v.users--; v.users == 0 {
			delete(s.arena.shared, v.key)
			s.arena.retire(v.block)
		}
	}
	s.shares, s.changed = nil, true
}

// Commit makes the tapes as they are now, and the record, what a successor finds. It appends to record.
func (s *Slot) Commit(record []byte) []byte {
	if s.cell == nil {
		return record
	}
	length := len(record)
	s.changed = false
	for i := range s.tapes {
		if t := &s.tapes[i]; t.length == 0 {
			record = append(record, 0)
		} else {
			record = AppendUint(AppendUint(record, t.length), t.trimmed)
			record = binary.LittleEndian.AppendUint64(record, uint64(t.at)<<32|uint64(t.sum))
		}
	}
	record = append(record, byte(len(record)-length))
	s.arena.retire(s.record)
	if s.record = s.arena.publish(s.at, record); s.record.size == 0 {
		s.empty()
	}
	return record
}

// Intake returns the memory for this turn's one read from the socket, or nil if that must wait for the next turn.
func (s *Slot) Intake(n int) []byte {
	a := s.arena
	if int(a.intake)+n > blocksAt {
		return nil
	}
	if s.cell != nil {
		s.cell.intakeLen = 0
		s.cell.intakeAt = a.intake
	}
	return a.memory[a.intake:][:n:n]
}

// Took follows that read.
func (s *Slot) Took(p []byte) {
	if s.arena.intake += uint32(len(p)); s.cell != nil {
		s.cell.intakeSum = crc32.Checksum(p, castagnoli)
		s.cell.intakeLen = uint32(len(p))
	}
}

// SetRunning says at once whether the process is at work on this connection's request.
func (s *Slot) SetRunning(running bool) {
	if s.cell == nil {
		return
	}
	if s.cell.running = 0; running {
		s.cell.running = 1
	}
}

// empty leaves a successor nothing, so that it closes the connection.
func (s *Slot) empty() {
	if s.cell != nil {
		s.cell.record.Store(0)
	}
	for which := range tapes {
		s.Trim(which, 0)
	}
	s.Unshare()
	s.arena.retire(s.record)
	s.cell, s.record = nil, block{}
}

// Close frees the slot.
func (s *Slot) Close() {
	if s.empty(); s.at != 0 {
		s.arena.retire(block{s.at, smallestBlock})
		s.arena.retire(s.tally)
		s.at, s.tally = 0, block{}
	}
}

// Leave is Close for a slot that a living process gives to another. Its memory stays as it is.
// The function tells whether the other has taken it.
func (s *Slot) Leave() (taken func() bool) {
	left := s.cell
	s.arena.watched = true
	*s = Slot{arena: s.arena}
	return func() bool { return left.record.Load() == 0 }
}

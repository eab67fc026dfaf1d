// Package checkpoint keeps, in shared memory, what another process needs to carry on with a
// client's connection. The writer may die at any instruction.
//
// Each connection has a Slot. Its cell is one word that names its latest record, and that names
// its tapes. Nothing that the latest record names is changed until the next has replaced it, by one
// store. Everything has a checksum. The allocator's own state is not shared, so it cannot be torn.
package checkpoint

import (
	"encoding/binary"
	"hash/crc32"
	"math/bits"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/zeebo/xxh3"
)

// Format is the version of all that an Arena holds, whichever package has encoded it. A release
// must read every earlier one. Raise handover.Format with it.
const Format = 1

// The layout of an arena. Only the pages that are in use take memory.
const (
	// Size is that of the file.
	Size = 1 << 30
	// TurnsAt is where the writer counts the turns of its loop, in eight bytes.
	TurnsAt = 8
	// KilledAt is a byte that the keeper sets if the writer was killed from outside.
	KilledAt = 16

	formatAt   = 0
	turnedAt   = 24 // when its last turn ended, in microseconds since 1970; zero from an earlier release
	settingsAt = 32
	intakeAt   = 4 << 10
	blocksAt   = intakeAt + 8<<20

	smallestBlock = 32
	// A free block of largeBlock or more gives its pages back, unless fewer than keptLarge bytes of them are free.
	largeBlock = 64 << 10
	keptLarge  = 8 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Arena is one process's shared memory, as its writer sees it. It is for one goroutine.
type Arena struct {
	memory  []byte
	release func(pages []byte)

	top       uint32       // nothing from here on has been used
	free      [31][]uint32 // by the logarithm of their size
	cold      [31][]uint32 // those that have no pages
	freeLarge uint32
	resident  int
	limit     int
	retired   []block // free once the turn's records have been written
	intake    uint32  // the next free byte there
	turns     uint64
	shared    map[xxh3.Uint128]*shared
	watched   bool // another process may be reading
	scratch   []byte
}

// block is a piece of the arena, whose size is a power of two. The zero value is none.
type block struct{ at, size uint32 }

// NewArena takes memory that is all zero. release is given whole pages that are no longer needed.
func NewArena(memory []byte, release func(pages []byte)) *Arena {
	binary.LittleEndian.PutUint32(memory[formatAt:], Format)
	return &Arena{memory: memory, release: release, limit: len(memory), top: blocksAt, intake: intakeAt, shared: map[xxh3.Uint128]*shared{}}
}

// EndTurn follows the Commit of every slot that has been changed or has had input.
func (a *Arena) EndTurn() {
	for _, b := range a.retired {
		a.recycle(b)
	}
	a.retired, a.intake = a.retired[:0], intakeAt
	a.turns++
	binary.LittleEndian.PutUint64(a.memory[TurnsAt:], a.turns)
	binary.LittleEndian.PutUint64(a.memory[turnedAt:], uint64(time.Now().UnixMicro()))
}

// Limit bounds Resident from now on.
func (a *Arena) Limit(bytes int) { a.limit = bytes }

// Resident returns the memory that its blocks take, free or not.
func (a *Arena) Resident() int { return a.resident }

// allocate returns the zero block if there is no room. No one block may take most of it.
func (a *Arena) allocate(n int) block {
	if n > a.limit/4 {
		return block{}
	}
	class := bits.Len32(uint32(max(n, smallestBlock) - 1))
	size := uint32(1) << class
	if b := a.reuse(class); b.size > 0 {
		return b
	}
	if a.resident+int(size) > a.limit {
		return a.split(class)
	}
	at, found := pop(&a.cold[class])
	if !found {
		if at = a.top; size >= largeBlock {
			at = (at + largeBlock - 1) &^ (largeBlock - 1) // so that it has whole pages
		}
		if int(at)+int(size) > len(a.memory) {
			return a.split(class)
		}
		a.top = at + size
	}
	a.resident += int(size)
	return block{at, size}
}

func (a *Arena) reuse(class int) block {
	at, found := pop(&a.free[class])
	if !found {
		return block{}
	}
	b := block{at, 1 << class}
	if b.size >= largeBlock {
		a.freeLarge -= b.size
	}
	return b
}

// split halves a larger free block, so that what one client has left does not keep the others out.
func (a *Arena) split(class int) block {
	for larger := class + 1; larger < len(a.free); larger++ {
		if b := a.reuse(larger); b.size > 0 {
			for b.size > 1<<class {
				b.size /= 2
				a.recycle(block{b.at + b.size, b.size})
			}
			return b
		}
	}
	return block{}
}

func pop(list *[]uint32) (at uint32, found bool) {
	last := len(*list) - 1
	if last < 0 {
		return 0, false
	}
	at, *list = (*list)[last], (*list)[:last]
	return at, true
}

func (a *Arena) retire(b block) {
	if b.size > 0 {
		a.retired = append(a.retired, b)
	}
}

func (a *Arena) recycle(b block) {
	class := bits.TrailingZeros32(b.size)
	switch {
	case b.size < largeBlock:
	case a.freeLarge+b.size <= keptLarge:
		a.freeLarge += b.size
	default:
		a.release(a.bytes(b))
		a.cold[class], a.resident = append(a.cold[class], b.at), a.resident-int(b.size)
		return
	}
	a.free[class] = append(a.free[class], b.at)
}

func (a *Arena) bytes(b block) []byte { return a.memory[b.at : b.at+b.size] }

func word(memory []byte, at uint32) *atomic.Uint64 {
	return (*atomic.Uint64)(unsafe.Pointer(&memory[at]))
}

// publish has a cell name a copy of data, and returns where that is. If there is no room, it names nothing.
// The word holds the checksum, so that a damaged one cannot name an older record.
func (a *Arena) publish(cell uint32, data []byte) block {
	b := a.allocate(4 + len(data))
	if b.size == 0 {
		word(a.memory, cell).Store(0)
		return b
	}
	binary.LittleEndian.PutUint32(a.bytes(b), uint32(len(data)))
	copy(a.bytes(b)[4:], data)
	named := uint64(b.at)<<32 | uint64(crc32.Checksum(data, castagnoli))
	if a.watched {
		word(a.memory, cell).Store(named)
	} else {
		// A process that dies has made all of its stores up to some instruction, and the compiler keeps their order. A fence would only wait for them.
		*(*uint64)(unsafe.Pointer(&a.memory[cell])) = named
	}
	return b
}

// Note is a value that many slots refer to, and that can change. A nil Note holds nothing.
type Note struct {
	arena       *Arena
	cell, value block
}

// NewNote returns nil if there is no room.
func (a *Arena) NewNote(value []byte) *Note {
	n := &Note{arena: a, cell: a.allocate(8)}
	if n.cell.size == 0 {
		return nil
	}
	n.Set(value)
	return n
}

// Settings returns the note that Source.Settings reads.
func (a *Arena) Settings() *Note { return &Note{arena: a, cell: block{settingsAt, 0}} }

// Set replaces the value at once.
func (n *Note) Set(value []byte) {
	if n == nil {
		return
	}
	old := n.value
	if n.value = n.arena.publish(n.cell.at, value); !n.arena.watched {
		n.arena.retire(old)
	}
}

// Cell is what Source.Note takes.
func (n *Note) Cell() uint32 {
	if n == nil {
		return 0
	}
	return n.cell.at
}

// Close is for a note that no open slot refers to.
func (n *Note) Close() {
	if n != nil && !n.arena.watched {
		n.arena.retire(n.cell)
		n.arena.retire(n.value)
	}
}

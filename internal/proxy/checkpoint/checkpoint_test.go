package checkpoint

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
)

func newTestArena(t *testing.T, room int) (*Arena, *Source) {
	memory := make([]byte, blocksAt+room)
	a := NewArena(memory, func(pages []byte) { clear(pages) })
	source, err := NewSource(memory)
	if err != nil {
		t.Fatal(err)
	}
	return a, source
}

// content is all that a successor can read of a slot.
type content [tapes + 1][]byte

func read(source *Source, cell uint32) (c content, err error) {
	saved, err := source.Read(cell)
	for which := Tape(0); which < tapes && err == nil; which++ {
		c[which], err = saved.Tape(which)
		c[tapes] = saved.Record
	}
	return c, err
}

func (c content) equal(other content) bool { return slices.EqualFunc(c[:], other[:], bytes.Equal) }

// The process may die after any call, so every slot is read after each.
func TestASuccessorFindsTheLastCommit(t *testing.T) {
	a, source := newTestArena(t, 8<<20)
	random := rand.New(rand.NewPCG(1, 2))
	text := func() []byte {
		p := make([]byte, random.IntN(1<<random.IntN(12)))
		for i := range p {
			p[i] = byte(random.Uint32())
		}
		return p
	}
	var slots [4]*Slot
	var pending, committed [len(slots)]content
	check := func() {
		for i, s := range slots {
			if got, err := read(source, s.Cell()); err != nil || !got.equal(committed[i]) {
				t.Fatalf("slot %d differs from its last commit: %v", i, err)
			}
		}
	}
	for i := range slots {
		slots[i] = a.NewSlot()
		slots[i].Commit(nil)
	}
	for range 2000 {
		for range 6 {
			i, which := random.IntN(len(slots)), Tape(random.IntN(int(tapes)))
			tape := &pending[i][which]
			if n := random.IntN(len(*tape)+1) * random.IntN(2); random.IntN(3) == 0 {
				slots[i].Trim(which, n)
				*tape = (*tape)[len(*tape)-n:]
			} else {
				more := text()
				slots[i].Append(which, more)
				*tape = slices.Concat(*tape, more)
			}
			check()
		}
		for i, s := range slots {
			pending[i][tapes] = text()
			s.Commit(slices.Clone(pending[i][tapes]))
			committed[i] = pending[i]
			check()
		}
		a.EndTurn()
	}
}

func TestNoFlippedBitIsBelieved(t *testing.T) {
	a, source := newTestArena(t, 1<<20)
	s := a.NewSlot()
	for _, text := range []string{"an older record", "the latest record"} {
		s.Append(Input, []byte(text))
		s.Commit([]byte(text))
	}
	want, _ := read(source, s.Cell())
	noticed := 0
	for bit := blocksAt * 8; bit < int(a.top)*8; bit++ {
		a.memory[bit/8] ^= 1 << (bit % 8)
		if got, err := read(source, s.Cell()); err != nil {
			noticed++
		} else if !got.equal(want) {
			t.Fatalf("with bit %d flipped it reads as %q", bit, got)
		}
		a.memory[bit/8] ^= 1 << (bit % 8)
	}
	if noticed < 8*len(want[Input]) {
		t.Errorf("only %d flips were noticed", noticed)
	}
}

func TestDamageGetsNoNewChecksumWhenATapeMoves(t *testing.T) {
	a, source := newTestArena(t, 1<<20)
	s := a.NewSlot()
	s.Append(State, []byte("tenant one"))
	a.memory[s.tapes[State].at]++
	s.Append(State, make([]byte, 100))
	s.Commit(nil)
	if _, err := read(source, s.Cell()); !errors.Is(err, ErrEmpty) || s.Holds() {
		t.Errorf("it reads with %v", err)
	}
}

func TestASlotWithoutRoomLeavesNoOlderCheckpoint(t *testing.T) {
	a, source := newTestArena(t, 1<<20)
	s := a.NewSlot()
	s.Commit([]byte("older"))
	s.Append(Output, make([]byte, 2<<20))
	if _, err := read(source, s.Cell()); !errors.Is(err, ErrEmpty) {
		t.Errorf("it reads with %v", err)
	}
}

func TestTheKernelsCountTellsHowMuchWasRead(t *testing.T) {
	a, source := newTestArena(t, 1<<20)
	s := a.NewSlot()
	s.Took(s.Intake(3)) // in an earlier turn
	s.Commit(nil)
	a.EndTurn()
	copy(s.Intake(64), "request") // and the process dies as the call returns
	saved, _ := source.Read(s.Cell())
	if got, err := saved.Intake(7); string(got) != "request" {
		t.Errorf("it reads %q, %v", got, err)
	}
	s.Took(a.memory[intakeAt:][:7])
	a.memory[intakeAt]++
	if _, err := saved.Intake(7); !errors.Is(err, ErrDamaged) {
		t.Errorf("damaged input reads with %v", err)
	}
}

func TestClosedSlotsLeaveNoMemoryInUse(t *testing.T) {
	a, _ := newTestArena(t, 1<<20)
	for round := range 10000 {
		s := a.NewSlot()
		s.Share([]byte{byte(round), byte(round >> 8)})
		s.Append(State, make([]byte, 1000))
		if s.Commit(nil); !s.Holds() {
			t.Fatalf("there is no room in round %d", round)
		}
		s.Close()
		a.EndTurn()
	}
}

func TestWhatOneSlotHasLeftServesOthersWithinTheLimit(t *testing.T) {
	const limit = 256 << 10
	a, _ := newTestArena(t, 8<<20)
	a.Limit(limit)
	hog := a.NewSlot()
	for i := 0; hog.Holds(); i++ {
		hog.Share(append(make([]byte, 8000), byte(i)))
	}
	a.EndTurn()
	for i := range 1000 {
		s := a.NewSlot()
		if s.Commit(make([]byte, 100)); !s.Holds() || a.Resident() > limit {
			t.Fatalf("slot %d holds: %t, with %d bytes in use", i, s.Holds(), a.Resident())
		}
	}
}

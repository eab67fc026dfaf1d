// Package replay holds the rules of recovery: what may be done about an
// interrupted transaction, and whether a second run gave the same replies.
package replay

import (
	"math/rand/v2"

	"github.com/zeebo/xxh3"
)

// seed keeps anyone from preparing two replies with one digest.
var seed = rand.Uint64()

const markSize = 24

// mark stands for one piece of output that the client was given.
type mark struct {
	length int
	digest xxh3.Uint128
}

// digests remembers everything that a client was given in one transaction,
// at a fixed cost for each piece. The zero value is ready.
type digests struct {
	marks  []mark
	next   int // marks before it have been matched, or recorded, in this run
	passed int // their length
}

// Record notes output that goes to the client.
func (d *digests) Record(p []byte) {
	d.marks = append(d.marks, mark{len(p), xxh3.Hash128Seed(p, seed)})
	d.next, d.passed = d.next+1, d.passed+len(p)
}

// Passed returns how much of this run's output has been matched or recorded.
func (d *digests) Passed() int { return d.passed }

// Rewind starts another run, which must produce everything recorded so far.
func (d *digests) Rewind() { d.next, d.passed = 0, 0 }

// Verifying reports whether this run has yet to match some recorded output.
func (d *digests) Verifying() bool { return d.next < len(d.marks) }

// Unverified returns the length of that output.
func (d *digests) Unverified() (length int) {
	for _, m := range d.marks[d.next:] {
		length += m.length
	}
	return length
}

// Verify compares the front of this run's output with the record. It returns
// how many bytes matched, which the caller must drop, or false if they differ.
// Output too short to judge is left for a later call.
func (d *digests) Verify(p []byte) (matched int, ok bool) {
	for ; d.Verifying(); d.next++ {
		m := d.marks[d.next]
		if len(p)-matched < m.length {
			break
		}
		if xxh3.Hash128Seed(p[matched:matched+m.length], seed) != m.digest {
			return matched, false
		}
		matched, d.passed = matched+m.length, d.passed+m.length
	}
	return matched, true
}

// WouldVerify reports whether Verify would accept that output, and changes nothing.
func (d *digests) WouldVerify(p []byte) bool {
	trial := *d
	_, ok := trial.Verify(p)
	return ok
}

// Told reports whether the client has been given anything.
func (d *digests) Told() bool { return len(d.marks) > 0 }

// size returns the memory that the record takes, in bytes.
func (d *digests) size() int { return len(d.marks) * markSize }

// reset forgets the record.
func (d *digests) reset() {
	if d.marks, d.next, d.passed = d.marks[:0], 0, 0; cap(d.marks) > 64 {
		d.marks = nil
	}
}

// Package pids numbers sessions, and finds their numbers in what clients send.
//
// A session's PID is above any process's, and unique in the fleet. A proxy numbers its sessions from
// a random block, having asked the others whether they do too, and which of its PIDs are still in use.
package pids

import (
	"crypto/rand"
	"encoding/binary"
	mathrand "math/rand/v2"
	"regexp"
	"strconv"
	"time"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
)

// The size of a block, and the range of all.
const (
	InBlock = 1 << 14
	// A request for a terminate flips a PID's highest bit, and must not then look like a process's or a spare's.
	Lowest     = probe.TerminateBit + 1<<22
	Highest    = probe.TerminateBit + probe.SparePIDs - 1
	claimRetry = time.Second
)

type block struct {
	first, next uint32
	inUse       map[uint32]int // nil until the fleet has been asked
}

// Draw stands for rand.Uint32N, unless it is nil.
type Draw func(n uint32) uint32

func (draw Draw) block() *block {
	if draw == nil {
		draw = mathrand.Uint32N
	}
	first := Lowest + InBlock*draw((Highest+1-Lowest)/InBlock)
	return &block{first: first, next: first}
}

// Numbering is the block in use, and the one after it.
type Numbering struct {
	claimant      string // names the proxy in its claims
	block, coming *block
	claiming      bool
	claimAt       time.Duration
}

// New returns a proxy's.
func New() Numbering { return Numbering{claimant: rand.Text()[:13]} }

// NewKey never waits for the fleet. If the next block is unchecked when it is needed, a PID
// may by a small chance be there twice, and signals for it are then refused. claim is to ask the next Claim, if there is one.
func (n *Numbering) NewKey(draw Draw, claim func(), exists func(control.CancelKey) bool) control.CancelKey {
	for {
		if b := n.block; b == nil || b.next == b.first+InBlock || b.inUse == nil && n.coming.inUse != nil {
			if n.block, n.coming = n.coming, draw.block(); n.block == nil {
				continue
			}
		}
		claim()
		var secret [4]byte
		_, _ = rand.Read(secret[:])
		key := control.CancelKey{PID: n.block.next, Secret: binary.BigEndian.Uint32(secret[:])}
		n.block.next++
		if _, taken := n.block.inUse[key.PID]; !taken && !exists(key) {
			return key
		}
	}
}

// Claim asks the fleet about a block.
type Claim struct {
	Question control.Question
	block    *block
}

// Claim returns the one that has the coming block checked, or nil if none is due. The fleet cannot be asked before it is known.
func (n *Numbering) Claim(draw Draw, now time.Duration, fleetKnown bool) *Claim {
	if n.coming == nil {
		n.coming = draw.block()
	}
	b := n.coming
	if b.inUse != nil || n.claiming || now < n.claimAt || !fleetKnown {
		return nil
	}
	n.claiming = true
	return &Claim{control.Question{From: b.first, To: b.first + InBlock - 1, Claimant: n.claimant}, b}
}

// Answered takes the fleet's answer, and reports whether another block must be claimed at once.
func (n *Numbering) Answered(claim *Claim, draw Draw, now time.Duration, c *control.Census, err error) (again bool) {
	b := claim.block
	switch n.claiming = false; {
	case err != nil:
		n.claimAt = now + claimRetry
	case c.Claimed || n.block != nil && n.block != b && n.block.first == b.first:
		*b = *draw.block()
		return true
	default:
		b.inUse = c.UserOf
	}
	return false
}

// Contests reports whether a question is another proxy's claim to a block of this one's.
func (n *Numbering) Contests(q *control.Question) bool {
	return q.Claimant != "" && q.Claimant != n.claimant && (n.block != nil && n.block.first == q.From || n.coming != nil && n.coming.first == q.From)
}

var tenDigits = regexp.MustCompile(`\b1\d{9}\b`)

// In returns the constants of a statement, and the values of its Bind, that could be PIDs of sessions.
func In(statement, bind []byte) (numbers []uint32) {
	add := func(n uint64) {
		if n >= Lowest && n <= Highest {
			numbers = append(numbers, uint32(n))
		}
	}
	for _, text := range [][]byte{statement, bind} {
		for _, digits := range tenDigits.FindAll(text, -1) {
			n, _ := strconv.ParseUint(string(digits), 10, 64)
			add(n)
		}
	}
	if bind != nil {
		values := exchange.Parameters(bind)
		for range values.Uint16() {
			if value := values.Value(); len(value) == 4 || len(value) == 8 {
				add(uint64(binary.BigEndian.Uint32(value[len(value)-4:])))
			}
		}
	}
	return numbers
}

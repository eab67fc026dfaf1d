package relay

import (
	"crypto/rand"
	"encoding/binary"
	mathrand "math/rand/v2"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
)

// A session's PID is above any process's, and unique in the fleet. A proxy numbers its sessions from
// a random block, having asked the others whether they do too, and which of its PIDs are still in use.

const (
	pidsInBlock = 1 << 14
	// A request for a terminate flips a PID's highest bit, and must not then look like a process's or a spare's.
	lowestPID  = probe.TerminateBit + 1<<22
	highestPID = probe.TerminateBit + probe.SparePIDs - 1
	claimRetry = time.Second
)

type pidBlock struct {
	first, next uint32
	inUse       map[uint32]int // nil until the fleet has been asked
}

func (r *Relay) newPIDBlock() *pidBlock {
	draw := r.cfg.DrawPID
	if draw == nil {
		draw = mathrand.Uint32N
	}
	first := lowestPID + pidsInBlock*draw((highestPID+1-lowestPID)/pidsInBlock)
	return &pidBlock{first: first, next: first}
}

// numbering is the block in use, and the one after it.
type numbering struct {
	block, coming *pidBlock
	claiming      bool
	claimAt       time.Duration
}

// newKey never waits for the fleet. If the next block is unchecked when it is needed, a PID
// may by a small chance be there twice, and signals for it are then refused.
func (r *Relay) newKey() control.CancelKey {
	n := &r.numbering
	for {
		if b := n.block; b == nil || b.next == b.first+pidsInBlock || b.inUse == nil && n.coming.inUse != nil {
			if n.block, n.coming = n.coming, r.newPIDBlock(); n.block == nil {
				continue
			}
		}
		r.claimPIDs()
		var secret [4]byte
		_, _ = rand.Read(secret[:])
		key := control.CancelKey{PID: n.block.next, Secret: binary.BigEndian.Uint32(secret[:])}
		n.block.next++
		if _, taken := n.block.inUse[key.PID]; !taken && r.sessions[key] == nil {
			return key
		}
	}
}

// claimPIDs has the coming block checked.
func (r *Relay) claimPIDs() {
	n := &r.numbering
	if n.coming == nil {
		n.coming = r.newPIDBlock()
	}
	b := n.coming
	if b.inUse != nil || n.claiming || r.now < n.claimAt || r.view.Epoch == 0 {
		return
	}
	n.claiming = true
	q := control.Question{From: b.first, To: b.first + pidsInBlock - 1, Claimant: r.claimant}
	r.world.Census(q, func(c *control.Census, err error) {
		switch r.now, n.claiming = r.world.Now(), false; {
		case err != nil:
			n.claimAt = r.now + claimRetry
		case c.Claimed || n.block != nil && n.block != b && n.block.first == b.first:
			*b = *r.newPIDBlock()
			r.claimPIDs()
		default:
			b.inUse = c.UserOf
		}
	})
}

func (n *numbering) claims(first uint32) bool {
	return n.block != nil && n.block.first == first || n.coming != nil && n.coming.first == first
}

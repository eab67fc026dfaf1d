package blockread

import (
	"time"

	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/shared/effects"
)

// A replica's answer takes longer than the primary's, and costs that a share of a frontier request. This file says when it is worth asking for.

// Crowd follows how many of a proxy's sessions wait for an answer at once.
type Crowd struct {
	mean  float64
	large bool
}

// Sample takes their number, and the time since the last.
func (c *Crowd) Sample(waiting int, elapsed time.Duration) {
	const over, enough, tooFew = 250 * time.Millisecond, 4, 3
	c.mean += min(1, float64(elapsed)/float64(over)) * (float64(waiting) - c.mean)
	c.large = c.mean >= enough || c.large && c.mean >= tooFew
}

// Large reports whether there are enough to share frontier requests.
func (c *Crowd) Large() bool { return c.large }

// Balance is the part of the blocks whose reads stay on the primary for the sake of the proxy's thread, where a moved one costs about twice as much.
type Balance struct{ kept float64 }

// Sample takes the parts of the time for which the thread and the primary's cores have lately been busy, and the time since the last.
// It moves towards the point at which the thread has room, or at least as much as the primary.
func (b *Balance) Sample(thread, primary float64, elapsed time.Duration) {
	const room, plain, swing = 0.8, 0.1, time.Second
	excess := max(-1, min(1, (thread-max(room, primary))/plain))
	b.kept = max(0, min(1, b.kept+excess*float64(min(elapsed, swing/10))/float64(swing)))
}

// Keeps reports whether the block that began at that moment is among them. One whose reads ran on both sides would wait for each in turn.
func (b *Balance) Keeps(began time.Duration) bool {
	const scatter = 0x9e3779b97f4a7c15
	return float64(uint64(began)*scatter>>32) < b.kept*(1<<32)
}

// Habits has what a class's blocks have gone on to do, by the shape of their first read.
type Habits struct{ writes map[uint64]uint8 }

// Of the last few blocks, a count rises for each that soon needed the primary, and falls for each other.
const (
	fewReads = 2
	likely   = 4
)

// Learn follows the end of a block.
func (h *Habits) Learn(reads *Block) {
	const most = 4096
	if reads.opener == 0 {
		return
	}
	switch n := h.writes[reads.opener]; {
	case reads.over && reads.count <= fewReads:
		if h.writes == nil {
			h.writes = map[uint64]uint8{}
		}
		bounded.Put(h.writes, most, reads.opener, min(n+1, 2*likely))
	case n > 0:
		h.writes[reads.opener] = n - 1
	}
}

// SoonWrites reports whether a block is likely to need the primary right after that read. It would only hold its backend for longer.
func (h *Habits) SoonWrites(reads *Block, q *effects.Query) bool {
	opener := reads.opener
	if reads.count == 0 {
		opener = q.ShapeID
	}
	return reads.count < fewReads && h.writes[opener] >= likely
}

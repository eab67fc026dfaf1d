// Package cancels says what a cancel request does, and remembers those that have yet to take effect.
package cancels

import (
	"time"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// Early is the latest that found no session, and when they came. Theirs may be on its way from another worker.
type Early struct {
	newer, older map[control.CancelKey]time.Duration
}

// Add notes one.
func (c *Early) Add(key control.CancelKey, by time.Duration) {
	const generation = 4096
	if earlier, came := c.Take(key); came {
		by = max(by, earlier)
	}
	if c.newer == nil || len(c.newer) == generation {
		c.newer, c.older = map[control.CancelKey]time.Duration{}, c.newer
	}
	c.newer[key] = by
}

// Take removes the one for a session that has arrived, if one came.
func (c *Early) Take(key control.CancelKey) (by time.Duration, came bool) {
	if by, came = c.newer[key]; !came {
		by, came = c.older[key]
	}
	delete(c.newer, key)
	delete(c.older, key)
	return by, came
}

// OnlyCancelled reports whether replies end in a cancel and show nothing of the data.
func OnlyCancelled(replies []byte) bool {
	for msg := range wire.Messages(replies) {
		switch replies = replies[len(msg):]; msg[0] {
		case wire.ErrorResponse:
			return len(replies) == 0 && string(wire.Field(msg, 'C')) == failure.CodeCanceled
		case wire.DataRow, wire.CopyData, wire.CommandComplete, wire.NoticeResponse:
			return false
		}
	}
	return false
}

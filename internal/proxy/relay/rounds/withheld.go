package rounds

import (
	"slices"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/control"
)

// A reply that is held for a claim anyway waits there for its round too. Any other that is quicker than its round
// is left unread, so that to all the other rules it is still on the network. It is read before its connection or its epoch ends.

// Withheld is the primary's input on one backend that waits for a round.
type Withheld struct {
	round  control.Round // of the latest request that the backend was sent
	input  []byte
	pieces []piece
	paused bool // the backend, for that
	closed bool // the connection has ended behind it
}

type piece struct {
	size  int
	round control.Round
}

// Round returns that which new input waits for.
func (h *Withheld) Round() control.Round { return h.round }

// Empty reports whether nothing waits.
func (h *Withheld) Empty() bool { return len(h.pieces) == 0 }

// Keep takes input, and reports whether the backend must now be paused, since there is that much.
func (h *Withheld) Keep(p []byte, most int, isPaused bool) (pause bool) {
	h.input, h.pieces = append(h.input, p...), append(h.pieces, piece{len(p), h.round})
	pause = len(h.input) >= most && !isPaused
	h.paused = h.paused || pause
	return pause
}

// Close says that the connection has ended, and reports whether word of that must wait behind the input.
func (h *Withheld) Close() bool {
	h.closed = true
	return !h.Empty()
}

// Release has the input read whose rounds allow it. read is told whether to resume the backend first.
// all says that no more is left, and closed that the connection has ended behind that.
func (h *Withheld) Release(allows func(control.Round) bool, read func(p []byte, resume bool)) (all, closed bool) {
	size, n := 0, 0
	for ; n < len(h.pieces) && allows(h.pieces[n].round); n++ {
		size += h.pieces[n].size
	}
	if n == 0 {
		return false, false
	}
	resume := h.paused
	h.paused = false
	read(h.input[:size], resume)
	h.input, h.pieces = slices.Delete(h.input, 0, size), slices.Delete(h.pieces, 0, n)
	if len(h.pieces) > 0 {
		return false, false
	}
	if cap(h.input) > replay.KeptBuffer {
		h.input = nil
	}
	return true, h.closed
}

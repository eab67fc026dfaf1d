package listen

import (
	"encoding/hex"
	"slices"
	"time"

	"holdfast/internal/proxy/relay/lifesigns"
	"holdfast/internal/proxy/route"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A hub whose primary has gone listens again on the next. Its listeners go on if the WAL then shows
// no commit that may have notified, from the last that it has heard of, other than with copies
// or ahead of a sign-off that the hub was holding. Otherwise their sessions end.

// gap is the time from the loss of a hub's backend until that is known.
type gap struct {
	doubt     control.Doubt
	due       time.Duration
	greeted   *session.Parameters
	reopen    bool         // the line has lost its backend
	asker     int          // the opening of the line that was listening when the ticket was taken
	listening route.Ticket // whose answer ends the gap in the WAL; zero once the agent has been asked
	failed    bool
	queue     []byte // notifications from the new backend

	held     []byte         // from the old one, as listeners are to get them
	heldUpTo map[uint32]int // how much of that each commit ends
}

// Loss is the end of a hub's backend.
type Loss struct {
	Backend   control.Backend
	Life      *lifesigns.Signs
	Held      []byte              // the notifications that were waiting for the proof of their commits
	ExposedAt control.LSN         // as in route.Frontier
	Key       control.AuthorKey   // that seals copies
	Due       time.Duration       // for the gap to be closed
	Greeted   *session.Parameters // what the line was told at its login
}

// Lose begins a gap. If the hub had yet to make up for the last loss, that gap goes on.
func (h *Hub[S, W]) Lose(l Loss) {
	if h.gap == nil {
		g := &gap{due: l.Due, greeted: l.Greeted, heldUpTo: map[uint32]int{}}
		claim := control.Claim{Listens: true, Heard: h.heard, TakesCopies: !h.midway, Key: &l.Key}
		for msg := range wire.Messages(l.Held) {
			g.held = append(g.held, h.sender.named(msg)...)
			if xid := signedOff(msg); xid != 0 {
				claim.Held, g.heldUpTo[xid] = append(claim.Held, xid), len(g.held)
			}
		}
		h.gap, g.doubt = g, l.Life.Doubt(l.Backend, l.ExposedAt, claim)
	}
	h.gap.reopen, h.gap.failed = true, h.gap.failed || len(h.gap.queue) > 0
	h.sender, h.heard = sender{}, 0
	h.line.Stir()
}

// InGap reports whether the listeners may have missed something.
func (h *Hub[S, W]) InGap() bool { return h.gap != nil }

// Greeted returns what the line was told before a gap, or nil.
func (h *Hub[S, W]) Greeted() *session.Parameters {
	if h.gap == nil {
		return nil
	}
	return h.gap.greeted
}

// Move is what a hub asks for next.
type Move uint8

// The moves.
const (
	Wait   Move = iota
	GiveUp      // close the line for good
	Reopen      // close it, and call Open
)

// Tend takes the next step towards closing a gap.
func (h *Hub[S, W]) Tend(now time.Duration, frontier *route.Frontier) Move {
	switch g := h.gap; {
	case g == nil:
	case g.failed || now >= g.due || h.Unused():
		return GiveUp
	case g.reopen:
		return Reopen
	case len(h.asked) == 0 && g.asker != h.opened && !h.line.Closed():
		g.asker, g.listening = h.opened, frontier.Ticket()
	}
	return Wait
}

// IsDeaf reports whether the fleet must wait for the hub, since a notification would end its listeners' sessions.
func (h *Hub[S, W]) IsDeaf() bool { return h.gap != nil && (h.gap.asker != h.opened || h.gap.reopen) }

// Question asks the agent what has been notified in a gap.
type Question struct {
	Doubt control.Doubt
	Due   time.Duration
	asker int
}

// Bound follows each frontier, and returns the question once that gives the gap's end in the WAL.
func (h *Hub[S, W]) Bound(frontier *route.Frontier) *Question {
	g := h.gap
	if g == nil || g.listening == 0 || h.IsDeaf() {
		return nil
	}
	if _, answered := frontier.FreshAt(g.listening); !answered {
		return nil
	}
	doubt, claim := g.doubt, *g.doubt.Claim
	g.listening, claim.Until, doubt.Claim = 0, frontier.Latest.Inserted, &claim
	return &Question{doubt, g.due, g.asker}
}

// Stands reports whether the line that has asked is still open.
func (h *Hub[S, W]) Stands(q *Question) bool { return q.asker == h.opened && !h.line.Closed() }

// Judge takes the answer. If nothing is lost it closes the gap, and returns the notifications that the hub must now hear.
func (h *Hub[S, W]) Judge(v control.Verdict, err error) (queue []byte, closed bool) {
	g := h.gap
	missed, _ := hex.DecodeString(v.Missed) // the agent has made it
	if g.failed = g.failed || err != nil || !v.Granted || !h.mayPass(missed); g.failed {
		return nil, false
	}
	h.gap = nil
	return slices.Concat(g.held[:g.heldUpTo[v.LastHeld]], missed, g.queue), true
}

// mayPass reports whether copies of notifications, which are in UTF-8, suit the hub's listeners.
func (h *Hub[S, W]) mayPass(copies []byte) bool {
	for msg := range wire.Messages(copies) {
		if h.encoding != "UTF8" && !effects.IsASCII(msg[wire.HeaderSize+4:]) {
			return false
		}
	}
	return true
}

// noteRefusal follows an error of the line that was to listen again.
func (h *Hub[S, W]) noteRefusal() {
	g := h.gap
	g.reopen = h.line.Refused() && len(g.queue) == 0
	g.failed = g.failed || !g.reopen
}

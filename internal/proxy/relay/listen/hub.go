// Package listen lets many sessions listen through one connection, and knows when one of them may have missed a notification.
//
// A Hub has that connection, and a Listener is a session's side of it. Their type parameters are the caller's handles: S for a
// session, and W for one wait of a session's. The sessions that notify have a Signature and Copies, which a hub relies on.
package listen

import (
	"cmp"
	"iter"
	"maps"
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// MaxQueued is how many bytes of notifications may wait for one client.
const MaxQueued = 16 << 20

// Line is a hub's connection.
type Line[W any] interface {
	Send(query []byte)
	Closed() bool
	// Refused says that the hub could not listen again under its present login. It reports whether there is another to try.
	Refused() (another bool)
	// AfterNotifications calls then once those that have come so far are passed on. It returns false if there is no backend.
	AfterNotifications(then func()) bool
	// Wake empties a list, to which those who must wait again add themselves.
	Wake(waiting *[]W)
	// Waits reports whether a wait still lasts.
	Waits(w W) bool
	// Stir asks for Read and Tend at the end of the turn.
	Stir()
}

// Hub listens on one backend for all of a database's listeners that have one encoding.
type Hub[S comparable, W any] struct {
	line     Line[W]
	opened   int // how often the line has been
	encoding string
	channels map[string]*channel[S, W]
	asked    []*channel[S, W] // one for each request that has no ReadyForQuery yet; nil for UNLISTEN
	failure  *wire.Error      // of the oldest request
	sender   sender
	heard    uint32 // as in control.Claim
	midway   bool   // it may have had only some of a transaction's
	gap      *gap

	round            *channel[S, W] // stands for the round trip that is under way
	begun, delivered uint64         // the number of the latest, and of the latest whose notifications the listeners have
	behind           []W
}

type channel[S comparable, W any] struct {
	name      string
	live      bool // the backend listens on it
	failure   *wire.Error
	listeners map[S]bool
	waiting   []W
}

// NewHub returns one that is yet to be opened.
func NewHub[S comparable, W any](line Line[W], encoding string) *Hub[S, W] {
	return &Hub[S, W]{line: line, encoding: encoding, channels: map[string]*channel[S, W]{}}
}

// Open has connect begin a new connection. That listens in one round trip on the channels that the last did.
func (h *Hub[S, W]) Open(connect func()) {
	names := slices.Sorted(maps.Keys(h.channels))
	live := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !h.channels[name].live })
	h.round, h.asked, h.failure = nil, []*channel[S, W]{nil}, nil
	if h.opened++; h.gap != nil {
		h.gap.reopen = false
	}
	connect()
	h.askAll("LISTEN", append([]string{probe.SenderChannel}, live...), nil)
	for _, name := range names {
		if c := h.channels[name]; !c.live {
			h.ask("LISTEN", c, c)
		}
	}
}

func (h *Hub[S, W]) ask(command string, c, answerTo *channel[S, W]) {
	h.askAll(command, []string{c.name}, answerTo)
}

func (h *Hub[S, W]) askAll(command string, channels []string, answerTo *channel[S, W]) {
	var statements []string
	for _, name := range channels {
		statements = append(statements, channelCommand(command, name))
	}
	h.asked = append(h.asked, answerTo)
	h.line.Send(wire.AppendText(nil, wire.Query, strings.Join(statements, "; ")))
}

func channelCommand(command, name string) string {
	return command + ` "` + strings.ReplaceAll(name, `"`, `""`) + `"`
}

func channelOf(notification []byte) []byte {
	body := wire.Body(notification)
	body.Int32()
	return body.String()
}

// Read takes one of the line's replies.
func (h *Hub[S, W]) Read(msg []byte) {
	switch msg[0] {
	case wire.ErrorResponse:
		h.failure = failure.WithSeverity(wire.SeverityError, wire.ParseError(msg))
		if h.gap != nil && !h.gap.reopen {
			h.noteRefusal()
		}
	case wire.ReadyForQuery:
		c, failure := h.asked[0], h.failure
		if h.asked, h.failure = h.asked[1:], nil; c != nil {
			if c.live, c.failure = failure == nil, failure; c == h.round {
				h.answeredRound()
			}
			h.line.Wake(&c.waiting)
		}
	}
}

// Hear takes a notification, and returns it as listeners are to get it. That is nil for one of the proxy's own,
// and for one that is kept until a gap is closed. unnamed says that its commit is not known.
func (h *Hub[S, W]) Hear(msg []byte) (_ []byte, unnamed bool) {
	if g := h.gap; g != nil {
		if g.queue = append(g.queue, msg...); len(g.queue) > MaxQueued {
			g.failed = true
			h.line.Stir()
		}
		return nil, false
	}
	xid := signedOff(msg)
	h.heard, h.midway = cmp.Or(xid, h.heard), xid == 0
	msg = h.sender.named(msg)
	return msg, msg != nil && h.sender.session == 0
}

// HeardAll says that the hub has had every notification of the transactions that it has had any of.
func (h *Hub[S, W]) HeardAll() { h.midway = false }

// Audience returns the sessions that listen on a notification's channel, or nil if none does. They may leave meanwhile.
func (h *Hub[S, W]) Audience(msg []byte) iter.Seq[S] {
	if c := h.channels[string(channelOf(msg))]; c != nil {
		return maps.Keys(c.listeners)
	}
	return nil
}

// Listeners yields each session once for each of its channels.
func (h *Hub[S, W]) Listeners(yield func(S) bool) {
	for _, c := range h.channels {
		for s := range c.listeners {
			if !yield(s) {
				return
			}
		}
	}
}

// Unused reports whether nobody listens.
func (h *Hub[S, W]) Unused() bool { return len(h.channels) == 0 }

// FetchNews begins a round trip for those who are waiting, unless one is under way.
func (h *Hub[S, W]) FetchNews() {
	if h.round != nil || h.gap != nil {
		return
	}
	if h.behind = slices.DeleteFunc(h.behind, func(w W) bool { return !h.line.Waits(w) }); len(h.behind) > 0 {
		h.begun++
		h.round = &channel[S, W]{name: probe.SenderChannel}
		h.ask("LISTEN", h.round, h.round)
	}
}

// answeredRound takes its ReadyForQuery, which must not overtake the notifications that are held.
func (h *Hub[S, W]) answeredRound() {
	delivered := func() {
		h.round, h.delivered = nil, h.begun
		h.line.Stir()
		h.line.Wake(&h.behind)
	}
	if h.gap != nil || !h.round.live || !h.line.AfterNotifications(delivered) {
		h.round = nil // another will follow
	}
}

// Fail follows the end of the line. It has miss end each listener, and wakes those that waited for news.
// It returns the waits for a LISTEN, and the error that the line has had, if any.
func (h *Hub[S, W]) Fail(miss func(S)) (waiting []W, _ *wire.Error) {
	var missing []S
	for _, c := range h.channels { // which a session changes when it stops listening
		if waiting = append(waiting, c.waiting...); c.live {
			missing = slices.AppendSeq(missing, maps.Keys(c.listeners))
		}
	}
	for _, s := range missing {
		miss(s)
	}
	h.line.Wake(&h.behind)
	return waiting, h.failure
}

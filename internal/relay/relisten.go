package relay

import (
	"maps"
	"slices"
	"time"

	"holdfast/internal/control"
	"holdfast/internal/probe"
	"holdfast/internal/wire"
)

// A hub whose primary has gone listens again on the next. Its listeners go on if the WAL then shows
// no commit that may have notified, from the last that it has heard of. Otherwise their sessions end.

// gap is the time from the loss of a hub's backend until that is known.
type gap struct {
	doubt  control.Doubt
	due    time.Duration
	reopen bool     // the hub's session has lost its backend
	asker  *Session // that was listening when the agent was asked
	failed bool
	queue  []byte // notifications from the new backend
}

// noteGap follows the loss of the hub's backend. If it had yet to make up for the last, that gap goes on.
func (h *hub) noteGap(b *Backend) {
	r := h.r
	if h.session.pin == 0 && h.gap == nil || h.key.db.analyzer.Builtin() {
		return
	}
	if h.gap == nil {
		claim := b.claim(control.Claim{Listens: true, Heard: h.heard})
		h.gap = &gap{doubt: control.Doubt{Backend: b.id, Claim: claim}, due: r.now + r.holdLimit()}
	}
	h.gap.reopen, h.gap.failed = true, h.gap.failed || len(h.gap.queue) > 0
	h.sender, h.heard, r.hubNews = sender{}, 0, true
}

// open gives the hub a session.
func (h *hub) open(who Identity) {
	client := Client{Address: "listener"}
	client.Settings.Set("client_encoding", h.key.encoding)
	h.session, h.asked, h.failure = h.r.NewSession(&client), []*channel{nil}, nil
	h.session.hub = h
	h.session.Start(&h.ownLink, who)
	h.ask("LISTEN", &channel{name: probe.SenderChannel}, nil)
}

// closeGap takes the next step to that end. If there is none, it closes the hub's session.
func (h *hub) closeGap() {
	r, g := h.r, h.gap
	switch {
	case g.failed || r.now >= g.due || len(h.channels) == 0:
		h.session.close()
		r.frontier.Ticket() // the fleet may wait to hear it
	case g.reopen && h.session.closed:
		g.reopen = false
		h.listenAgain()
	case len(h.asked) == 0 && g.asker != h.session && !h.session.closed:
		asker := h.session
		g.asker = asker
		r.world.Resolve(g.doubt, g.due-r.now, func(v control.Verdict, err error) {
			if r.now, r.hubNews = r.world.Now(), true; asker.closed {
				return
			}
			if g.failed = g.failed || err != nil || !v.Granted; !g.failed {
				h.resume()
			}
		})
	}
}

func (h *hub) listenAgain() {
	if h.round != nil {
		h.behind, h.round = append(h.behind, h.round.waiting...), nil
	}
	h.open(h.session.class.Identity)
	for _, name := range slices.Sorted(maps.Keys(h.channels)) {
		if c := h.channels[name]; c.live {
			h.ask("LISTEN", c, nil)
		} else {
			h.ask("LISTEN", c, c)
		}
	}
}

func (h *hub) resume() {
	queue := h.gap.queue
	h.gap = nil
	h.r.counters.ListenedAgain++
	h.r.frontier.Ticket()
	for msg := range wire.Messages(queue) {
		h.broadcast(msg)
	}
}

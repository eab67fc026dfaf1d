package relay

import (
	"cmp"
	"encoding/hex"
	"maps"
	"slices"
	"time"

	"holdfast/internal/proxy/route"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// A hub whose primary has gone listens again on the next. Its listeners go on if the WAL then shows
// no commit that may have notified, from the last that it has heard of, other than with copies. Otherwise their sessions end.

// gap is the time from the loss of a hub's backend until that is known.
type gap struct {
	doubt     control.Doubt
	due       time.Duration
	greeted   *session.Parameters
	reopen    bool         // the hub's session has lost its backend
	asker     *Session     // that was listening when the ticket was taken
	listening route.Ticket // whose answer ends the gap in the WAL; zero once the agent has been asked
	failed    bool
	refused   []*class // as which the hub could not listen again
	queue     []byte   // notifications from the new backend
}

// noteGap follows the loss of the hub's backend. If it had yet to make up for the last, that gap goes on.
func (h *hub) noteGap(b *Backend) {
	r := h.r
	if h.session.pin == 0 && h.gap == nil || h.key.db.analyzer.Builtin() {
		return
	}
	if h.gap == nil {
		doubt := b.life.Doubt(b.id, r.frontier.ExposedAt, control.Claim{Listens: true, Heard: h.heard, TakesCopies: !h.midway, Key: new(r.cfg.AuthorKey)})
		h.gap = &gap{doubt: doubt, due: r.now + r.holdLimit(), greeted: h.session.greeted}
	}
	h.gap.reopen, h.gap.failed = true, h.gap.failed || len(h.gap.queue) > 0
	h.sender, h.heard, r.hubNews = sender{}, 0, true
}

// open gives the hub a session, which listens on those channels in one round trip.
func (h *hub) open(who Identity, channels ...string) {
	client := Client{Address: "listener"}
	client.Settings.Set("client_encoding", h.key.encoding)
	h.session, h.asked, h.failure = h.r.NewSession(&client), []*channel{nil}, nil
	h.session.hub = h
	h.session.Start(&h.ownLink, who)
	h.askAll("LISTEN", append([]string{probe.SenderChannel}, channels...), nil)
}

// closeGap takes the next step to that end. If there is none, it closes the hub's session.
func (h *hub) closeGap() {
	r, g := h.r, h.gap
	switch {
	case g.failed || r.now >= g.due || len(h.channels) == 0:
		h.session.close()
		r.frontier.Ticket() // the fleet may wait to hear it
	case g.reopen:
		h.session.close() // a request that was under way may have kept it open
		g.reopen = false
		h.listenAgain()
	case len(h.asked) == 0 && g.asker != h.session && !h.session.closed:
		g.asker, g.listening = h.session, r.frontier.Ticket()
	}
}

// isDeaf reports whether the fleet must wait for the hub, since a notification would end its listeners' sessions.
func (h *hub) isDeaf() bool { return h.gap != nil && (h.gap.asker != h.session || h.gap.reopen) }

// boundGaps follows each frontier. The one that tells the fleet to go on was read before any work could.
func (r *Relay) boundGaps() {
	for _, h := range r.hubs {
		if g := h.gap; g != nil && g.listening != 0 && !h.isDeaf() {
			if _, answered := r.frontier.FreshAt(g.listening); answered {
				h.askOfGap(r.frontier.Latest.Inserted)
			}
		}
	}
}

func (h *hub) askOfGap(until control.LSN) {
	r, g := h.r, h.gap
	asker, doubt, claim := g.asker, g.doubt, *g.doubt.Claim
	g.listening, claim.Until, doubt.Claim = 0, until, &claim
	r.world.Resolve(doubt, g.due-r.now, func(v control.Verdict, err error) {
		if r.now, r.hubNews = r.world.Now(), true; asker.closed {
			return
		}
		missed, _ := hex.DecodeString(v.Missed) // the agent has made it
		if g.failed = g.failed || err != nil || !v.Granted || !h.mayPass(missed); !g.failed {
			g.queue = append(missed, g.queue...)
			h.resume()
		} else {
			r.log.Info("listeners may have missed notifications", "database", doubt.Backend.Database, "reason", v.Refusal, "error", err)
		}
	})
}

// mayPass reports whether copies of notifications, which are in UTF-8, suit the hub's listeners.
func (h *hub) mayPass(copies []byte) bool {
	for msg := range wire.Messages(copies) {
		if h.key.encoding != "UTF8" && !effects.IsASCII(msg[wire.HeaderSize+4:]) {
			return false
		}
	}
	return true
}

// sponsor returns the listener as whom the hub is to log in next, if any is left. The role of an earlier one may be gone,
// and the latest login is the likeliest to work again.
func (h *hub) sponsor() (latest *Session) {
	for _, c := range h.channels {
		for s := range c.listeners {
			if !slices.Contains(h.gap.refused, s.class) && (latest == nil || cmp.Or(cmp.Compare(s.since, latest.since), cmp.Compare(s.key.PID, latest.key.PID)) > 0) {
				latest = s
			}
		}
	}
	return latest
}

// noteRefusal follows an error of the session that was to listen again.
func (h *hub) noteRefusal() {
	g, c := h.gap, h.session.class
	again := slices.Contains(g.refused, c)
	g.refused = append(g.refused, c)
	g.reopen = !again && len(g.queue) == 0 && h.sponsor() != nil
	g.failed = g.failed || !g.reopen
}

func (h *hub) listenAgain() {
	h.round = nil
	names := slices.Sorted(maps.Keys(h.channels))
	h.open(cmp.Or(h.sponsor(), h.session).class.Identity, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !h.channels[name].live })...)
	for _, name := range names {
		if c := h.channels[name]; !c.live {
			h.ask("LISTEN", c, c)
		}
	}
}

func (h *hub) resume() {
	queue := h.gap.queue
	h.gap = nil
	h.r.counters.ListenedAgain++
	for msg := range wire.Messages(queue) {
		h.broadcast(msg)
	}
}

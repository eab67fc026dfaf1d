package relay

import (
	"cmp"
	"slices"

	"holdfast/internal/proxy/relay/listen"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// noteGap follows the loss of the hub's backend.
func (h *hub) noteGap(b *Backend) {
	r := h.r
	if h.session.pin == 0 && !h.InGap() || h.key.db.Analyzer().Builtin() {
		return
	}
	h.Lose(listen.Loss{
		Backend: b.id, Life: &b.life, Held: b.notifications.Messages(), ExposedAt: r.frontier.ExposedAt,
		Key: r.cfg.AuthorKey, Due: r.now + r.holdLimit(), Greeted: h.session.greeted,
	})
}

// open gives the hub a session.
func (h *hub) open(who Identity) {
	h.Open(func() {
		client := Client{Address: "listener"}
		client.Settings.Set("client_encoding", h.key.encoding)
		h.session = h.r.NewSession(&client)
		h.session.hub = h
		h.session.Start(&h.link, who)
	})
}

// closeGap takes the next step to that end. If there is none, it closes the hub's session.
func (h *hub) closeGap() {
	switch h.Tend(h.r.now, &h.r.frontier) {
	case listen.GiveUp:
		h.session.close()
		h.r.frontier.Ticket() // the fleet may wait to hear it
	case listen.Reopen:
		h.session.close() // a request that was under way may have kept it open
		h.open(cmp.Or(h.sponsor(), h.session).class.Identity)
	}
}

// boundGaps follows each frontier. The one that tells the fleet to go on was read before any work could.
func (r *Relay) boundGaps() {
	for _, h := range r.hubs {
		if q := h.Bound(&r.frontier); q != nil {
			h.ask(q)
		}
	}
}

func (h *hub) ask(q *listen.Question) {
	r := h.r
	r.world.Resolve(q.Doubt, q.Due-r.now, func(v control.Verdict, err error) {
		r.tick()
		if r.hubNews = true; !h.Stands(q) {
			return
		}
		queue, closed := h.Judge(v, err)
		if !closed {
			r.log.Info("listeners may have missed notifications", "database", q.Doubt.Backend.Database, "reason", v.Refusal, "error", err)
			return
		}
		h.refused = nil
		r.counters.ListenedAgain++
		for msg := range wire.Messages(queue) {
			h.broadcast(msg)
		}
	})
}

// sponsor returns the listener as whom the hub is to log in next, if any is left. The role of an earlier one may be gone,
// and the latest login is the likeliest to work again.
func (h *hub) sponsor() (latest *Session) {
	for s := range h.Listeners {
		if !slices.Contains(h.refused, s.class) && (latest == nil || cmp.Or(cmp.Compare(s.since, latest.since), cmp.Compare(s.key.PID, latest.key.PID)) > 0) {
			latest = s
		}
	}
	return latest
}

func (h *hub) Refused() (another bool) {
	again := slices.Contains(h.refused, h.session.class)
	h.refused = append(h.refused, h.session.class)
	return !again && h.sponsor() != nil
}

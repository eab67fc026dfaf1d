package relay

import (
	"time"

	"holdfast/internal/proxy/relay/standin"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// transit is how long a session may take to reach another process's relay.
const transit = 100 * time.Millisecond

// Answer tells another proxy, or this one, about the sessions here. origin is the time at which World.Now was zero.
func (r *Relay) Answer(q control.Question, origin time.Time, done func(control.Answer)) {
	r.tick()
	a := control.Answer{
		PIDs: map[string][]uint32{}, Sessions: r.Clients(), Moving: r.movers.MovedAt() != 0 && r.now-r.movers.MovedAt() < transit,
		Claimed: r.numbering.Contests(&q),
	}
	if a.Clients = r.countClients(q.Clients); q.Spare != nil {
		r.closeSpare(q.Spare)
	}
	list := func(user string, pid uint32) {
		if pid >= q.From && pid <= q.To {
			a.PIDs[user] = append(a.PIDs[user], pid)
		}
	}
	for _, b := range r.backends {
		if b.id.Node == q.Node && b.id.PID != 0 {
			a.Owners = append(a.Owners, b.owner())
			list(b.class.User, b.id.PID+probe.SparePIDs)
		}
	}
	if q.Locks {
		a.Locks = r.claimableLocks()
	}
	if q.ReplaysOf != 0 {
		a.Replays = r.tablesOfReplays(q.ReplaysOf)
	}
	if q.Kept != nil {
		r.keepForReplays(q.Kept)
	}
	lists := q.Activity && a.Sessions <= control.MaxActivity
	if lists {
		a.Activity = make([]control.Activity, 0, a.Sessions)
	}
	if q.To != 0 || lists {
		for _, s := range r.sessions {
			if s.hub != nil {
				continue
			}
			if list(s.class.User, s.key.PID); lists && s.told != nil {
				a.Activity = append(a.Activity, s.activity(origin, q.ASCII))
			}
		}
	}
	r.deliverSignals(q.Signals, a, done)
}

func (b *Backend) owner() control.Owner {
	o := control.Owner{Backend: b.id.PID}
	if s := b.served(); s != nil && s.hub == nil {
		o.Session, o.Sure = s.key.PID, s.pin != 0
	}
	return o
}

// activity stands for the session's row in pg_stat_activity, where no backend of the primary has a better one.
func (s *Session) activity(origin time.Time, ascii bool) control.Activity {
	w := s.w
	shown := standin.Session{PID: s.key.PID, User: s.class.User, Database: s.class.Database, Application: s.told.Get("application_name"), Address: s.address, Encryption: s.encryption, Since: s.since}
	if w != nil && s.request.UnderWay() {
		shown.Active, shown.Query, shown.Changed = true, w.running(), max(w.clock.Began(), s.since)
	} else if shown.Changed = s.kept.IdleFrom(max(s.readyAt, s.since)); w != nil {
		if shown.Status, shown.Query = w.Status(), w.lastQuery; w.executing != nil {
			shown.Query = w.executing.Written()
		}
	}
	return shown.Row(origin, ascii)
}

// running returns the text of the request that is under way, as far as it is known.
func (w *work) running() []byte {
	switch c := &w.Script; {
	case c.Active() && c.Message()[0] == wire.Query && c.Malformed() == nil:
		return c.Text()
	case w.executing != nil:
		return w.executing.Written()
	case w.query != nil:
		return []byte(w.query.Shape)
	}
	return nil
}

// keepQuery follows a Query. The backend's own last statement may be one of the proxy's.
func (w *work) keepQuery() {
	if w.readyStatus() != wire.Idle {
		text := w.Script.Text()
		w.lastQuery = append(w.lastQuery[:0], text[:min(len(text), standin.LongestQuery)]...)
	}
}

func (r *Relay) newKey() control.CancelKey {
	return r.numbering.NewKey(r.cfg.DrawPID, r.claimPIDs, func(key control.CancelKey) bool { return r.sessions[key] != nil })
}

// claimPIDs has the coming block of PIDs checked.
func (r *Relay) claimPIDs() {
	claim := r.numbering.Claim(r.cfg.DrawPID, r.now, r.view.Epoch != 0)
	if claim == nil {
		return
	}
	r.world.Census(claim.Question, func(c *control.Census, err error) {
		if r.tick(); r.numbering.Answered(claim, r.cfg.DrawPID, r.now, c, err) {
			r.claimPIDs()
		}
	})
}

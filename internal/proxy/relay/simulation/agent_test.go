package simulation

import (
	"context"
	"errors"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"time"

	"holdfast/internal/shared/control"
	agent "holdfast/internal/shared/control/server"
	"holdfast/internal/shared/effects"
)

// term is the agent of one epoch's primary.
type term struct {
	w       *world
	node    *node
	epoch   uint64
	opensAt control.LSN // once that is safe
	first   control.LSN // barrier for a verdict
	readers map[*proxy]*reader

	follows     uint64 // zero once the replays are over
	waitedSince time.Duration

	hold       bool
	permit     control.LSN
	plainUntil time.Duration // the end of the last lease that came without Hold
	exposures  int
	visited    bool // see visit

	generation uint64
	behaviour  behaviour // of the function, as last read
	announced  map[string]announcement
}

// reader is what the agent knows of one proxy.
type reader struct {
	until, stale time.Duration // the end of its lease, and of the last that came with an older catalog
	told, quoted uint64
	replayed     bool
}

type announcement struct {
	control.SchemaChange
	at time.Duration
}

func (w *world) newTerm() {
	t := &term{
		w: w, node: w.primary, epoch: w.epoch, opensAt: w.logBarrier(), follows: w.lastOpened,
		readers: map[*proxy]*reader{}, announced: map[string]announcement{}, generation: w.epoch << 20,
	}
	w.term, w.lastAsync = t, 0
	if t.readCatalog(); w.tenures > 0 && w.oneIn(6) {
		t.visit()
	}
	for _, p := range w.proxies {
		t.readers[p] = &reader{}
		w.later(p.tellView)
	}
}

func (t *term) serves() bool { return t.w.term == t && t.w.opened }

func (t *term) tend() {
	w := t.w
	if !w.dead && !w.opened && w.safe >= t.opensAt && w.now >= w.leasedTo {
		w.opened, w.lastOpened = true, w.epoch
		w.trace("the epoch opens")
	}
	if !t.serves() {
		return
	}
	t.steerMode()
	if w.oneIn(100) && !w.unwatched {
		t.readCatalog()
		maps.DeleteFunc(t.announced, func(_ string, a announcement) bool {
			expired := w.now-a.at > control.AnnouncementLife
			if expired {
				t.generation++
			}
			return expired
		})
	}
}

// steerMode takes one step toward the commit mode that is wanted.
func (t *term) steerMode() {
	w := t.w
	switch {
	case w.wantAsync && t.hold && w.now >= t.plainUntil:
		t.permit = max(t.permit, w.safe+w.window)
	case w.wantAsync, t.exposures > 0:
		t.hold = true
	case w.end() < t.permit:
		w.log = append(w.log, make([]record, t.permit-w.end())...)
	case w.safe >= w.lastAsync && !slices.ContainsFunc(w.servers, func(s *server) bool { return s.async && !s.dead }):
		t.hold, t.permit = false, 0
	}
}

func (t *term) answer(p *proxy, asked control.FrontierRequest) *control.Frontier {
	w, r := t.w, t.readers[p]
	f := &control.Frontier{
		Epoch: t.epoch, Fresh: w.flushed, Safe: w.safe, Inserted: w.end(), Visible: min(w.flushed, w.visible()), Lease: w.lease, Catalog: t.generation, Hold: t.hold,
	}
	for _, n := range w.nodes {
		if n != t.node {
			f.Replicas = append(f.Replicas, control.Replica{Name: n.name, Replayed: n.reported})
		}
	}
	if f.Hold {
		f.Written, f.AsyncBelow = w.end(), t.permit
	} else {
		t.plainUntil = w.now + f.Lease
	}
	if r.quoted = asked.Catalog; r.told != t.generation {
		r.told, r.stale = t.generation, r.until
	}
	r.until, r.replayed = w.now+f.Lease, r.replayed || !asked.Replaying
	t.gate(asked, f)
	return f
}

// gate gives the start of the epoch to the fleet's replays.
func (t *term) gate(asked control.FrontierRequest, f *control.Frontier) {
	w := t.w
	if asked.Waiting && t.waitedSince == 0 {
		t.waitedSince = w.now
	}
	awaited := slices.ContainsFunc(w.proxies, func(p *proxy) bool { return !t.readers[p].replayed })
	f.Follows, f.Replaying = t.follows, t.follows != 0 && awaited && (t.waitedSince == 0 || w.now-t.waitedSince < w.gateLimit)
	if !f.Replaying {
		t.follows = 0
	}
}

func (t *term) readCatalog() {
	if b := t.w.behaviour(t.w.latest(t.node, t.w.definitions)); b != t.behaviour {
		t.behaviour = b
		t.generation++
	}
}

// runsCode is the flag that the effects package gives a function of the user's. The count of scrubs shows that it still is.
const runsCode effects.Flags = 1 << 31

func (t *term) catalog() control.Catalog {
	flags := map[behaviour]effects.Flags{writesRow: effects.Writes, readsTenant: effects.ReadsAnySetting, takesLock: effects.Writes | effects.Holds | effects.Acquires | effects.SessionLock}[t.behaviour]
	c := control.Catalog{
		Generation: t.generation, ChangedAt: t.generation, Whole: true,
		Snapshot: t.w.snapshot(flags | runsCode),
	}
	for _, a := range t.announced {
		if a.Early {
			c.Coming = c.Coming.Add(a.Changes)
		} else {
			c.Changing = c.Changing.Add(a.Changes)
		}
	}
	return c
}

// announce returns the generation that every proxy must come to know.
func (t *term) announce(change control.SchemaChange) uint64 {
	if change.Over || !reflect.DeepEqual(t.announced[change.ID].SchemaChange, change) {
		t.generation++
	}
	if t.announced[change.ID] = (announcement{change, t.w.now}); change.Over {
		delete(t.announced, change.ID)
		t.readCatalog()
	}
	return t.generation
}

func (t *term) allKnow(generation uint64) bool {
	for _, r := range t.readers {
		if r.quoted < generation && t.w.now < r.until && (r.told < generation || t.w.now < r.stale) {
			return false
		}
	}
	return true
}

// request is a proxy's call to whichever agent is the primary's. It is the evidence of the real judge.
type request struct {
	routine
	*term
	due time.Duration
}

var errNoAnswer = errors.New("no primary has answered in time")

// ask runs body at the primary's agent, and again at the next if that one fails.
func (w *world) ask(within time.Duration, body func(*request) error, done func(error)) {
	r := &request{due: w.now + within}
	w.requests = append(w.requests, r)
	r.start(func() {
		err := control.ErrNotServing
		for errors.Is(err, control.ErrNotServing) {
			r.await(func() bool { return w.opened || w.now >= r.due })
			if r.term, err = w.term, errNoAnswer; w.now < r.due {
				err = body(r)
			}
		}
		w.later(func() { done(err) })
	})
}

func (r *request) wait(over func() bool) error {
	r.await(func() bool { return !r.serves() || r.w.now >= r.due || over() })
	if !r.serves() || r.w.now >= r.due {
		return control.ErrNotServing
	}
	return nil
}

func (r *request) settle(d control.Doubt) (control.Verdict, error) {
	if d.Claim != nil {
		return agent.Judge{Node: r.node.name, Epoch: r.epoch, Evidence: r}.SettleClaim(context.Background(), d, r)
	}
	return agent.Judge{Node: r.node.name, Epoch: r.epoch, Evidence: r}.Settle(context.Background(), d)
}

func (r *request) Fence(_ context.Context, b control.Backend) error {
	err := r.wait(func() bool { s := r.w.server(b); return s == nil || !s.guarded })
	if s := r.w.server(b); s != nil && err == nil {
		s.trace("is fenced")
		s.die()
		s.exit()
	}
	return err
}

func (r *request) Barrier(context.Context) (control.LSN, error) {
	at := r.w.logBarrier()
	if err := r.wait(func() bool { return r.w.safe >= at }); err != nil {
		return 0, err
	}
	if r.first == 0 {
		r.first = at
	}
	return at, nil
}

func (r *request) FirstBarrier() control.LSN { return r.first }

func (r *request) Find(_ context.Context, q agent.Inquiry) (bool, error) {
	log, locks := r.w.log, control.NewLockWatch([]control.Holder{q.Holder})
	for at := q.From; at < q.To; at++ {
		switch rec := log[at]; {
		case rec.kind == markerRecord && rec.token == q.Token:
			return r.status(rec.xid, log[at:])
		case rec.kind == abortRecord:
			locks.Abort(uint32(rec.xid))
		case rec.kind == commitRecord && !rec.barrier:
			locks.Commit()
			locks.MissedWriter(rec.at, &control.Writer{XIDs: []uint32{uint32(rec.xid)}}, func(snapshot string) bool {
				visible, _ := strconv.Atoi(snapshot)
				return int(rec.at) <= visible
			})
		case rec.kind == forkRecord:
			locks.Fork(at)
		}
	}
	r.w.excuse(locks, q)
	return q.Token == "" && locks.Kept()[0], nil
}

// status is pg_xact_status.
func (r *request) status(xid uint64, log []record) (committed bool, err error) {
	if slices.ContainsFunc(r.w.servers, func(s *server) bool { return s.xid == xid && !s.dead }) {
		return false, control.ErrNoEvidence
	}
	return slices.ContainsFunc(log, func(rec record) bool { return rec.kind == commitRecord && rec.xid == xid }), nil
}

package server

import (
	"context"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"time"

	"holdfast/internal/shared/commitmode"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/rawio"
	"holdfast/internal/shared/wait"
)

// frontier answers one term's frontier connections.
type frontier struct {
	term     *term
	samples  wait.Batcher[struct{}, sample]
	progress progress // used only within a run of samples
	desk     rawio.Desk[*inquirer]
	flush    chan time.Duration // asks for one, and says how long it will be on its way

	mu      sync.Mutex
	catalog uint64
	readers map[*reader]struct{}
	quoted  chan struct{} // closed when one next quotes another catalog value

	busy      int // see Frontier.BusyProxies
	countedAt time.Time
}

// reader is one frontier connection, kept until its last lease has run out.
// Its fields are guarded by frontier.mu.
type reader struct {
	told   uint64    // the catalog value of its last reply
	quoted uint64    // the one that it has acted on
	until  time.Time // when its last lease runs out
	// stale is when the last lease that came with a value before told runs out.
	stale   time.Time
	answers int // since the busy ones were counted

	listener commitmode.Listener // belongs to the exposures
	proxy    string
	toldHold int // see unheld.note
}

func newFrontier(t *term) *frontier {
	// The catalog value starts above any of an earlier epoch, and far from any that an earlier agent has given.
	f := &frontier{term: t, catalog: t.epoch<<43 + rand.Uint64N(1<<42), readers: map[*reader]struct{}{}, quoted: make(chan struct{})}
	f.samples.Run, f.desk.Serve, f.flush = f.takeSample, f.serveTogether, make(chan time.Duration, 1)
	go f.keepFlushing()
	return f
}

// Each flush costs the primary several packets for every standby, so only two are
// on their way at a time, within these bounds on the time between them.
const closestFlushes, furthestFlushes = 500 * time.Microsecond, 8 * time.Millisecond

// keepFlushing sends off the log that held replies wait for. It does not wait for
// the standbys: samples show it arrive.
func (f *frontier) keepFlushing() {
	t := f.term
	for {
		var transit time.Duration
		select {
		case transit = <-f.flush:
		case <-t.ctx.Done():
			return
		}
		began := time.Now()
		if err := t.db.Flush(t.ctx, 0); err != nil {
			t.log.Debug("cannot flush the log", "error", err) // the next answer asks again
		}
		time.Sleep(min(max(closestFlushes, transit/2), furthestFlushes) - time.Since(began))
	}
}

func (f *frontier) takeSample([]struct{}) (sample, error) {
	t := f.term
	ctx, cancel := context.WithTimeout(t.ctx, control.QueryTimeout)
	defer cancel()
	// The quorum may change during the reading, so the stricter one is used.
	before, _ := t.host.State()
	reading, err := t.db.Positions(ctx)
	if err != nil {
		return sample{}, err
	}
	state, _ := t.host.State()
	if state.Epoch != t.epoch || t.lease() == 0 {
		return sample{}, control.ErrNotServing // the reading may be of another history
	}
	state.Quorum = max(state.Quorum, before.Quorum)
	s := f.progress.observe(time.Now(), state, reading, control.LSN(t.evidence.proven.Load()))

	t.visibility.follow(time.Now(), &s)
	t.noteLoadTime(reading.Reloaded)
	t.catalogs.surveys.noteSample(&reading)
	if s.needsBarrier {
		t.evidence.barrierSoon()
	}
	return s, nil
}

// serveFrontier takes a connection while the epoch opens, so that its first request is here by the end of that.
func (s *Server) serveFrontier(w http.ResponseWriter, r *http.Request) {
	isAsked := func(epoch uint64) bool { return epoch != 0 && r.FormValue("epoch") == strconv.FormatUint(epoch, 10) }
	askedTerm := func() *term {
		if t := s.awaitTerm(r.Context()); t != nil && isAsked(t.epoch) {
			return t
		}
		return nil
	}
	if state, _ := s.host.State(); !isAsked(state.Opening) && askedTerm() == nil {
		http.Error(w, control.ErrNotServing.Error(), control.StatusOf(control.ErrNotServing))
		return
	}
	conn, err := control.AcceptStream(w)
	if err != nil {
		return
	}
	defer control.HangUp(conn)
	t := askedTerm()
	if t == nil || rawio.SetApart(conn) != nil {
		return
	}
	defer context.AfterFunc(t.ctx, func() { control.HangUp(conn) })()
	// A proxy that has lost its share must not renew its lease before it learns that.
	defer context.AfterFunc(s.fleet.presence(r.FormValue("id")), func() { control.HangUp(conn) })()
	t.frontier.serve(&inquirer{conn: conn, reader: reader{proxy: r.FormValue("id")}})
}

// answer needs a sample that was begun after the request arrived.
func (f *frontier) answer(r *reader, asked control.FrontierRequest, s sample, err error) control.Frontier {
	t := f.term
	visible := t.visible(&s, asked.NeedsVisible)
	reply := control.Frontier{Epoch: t.epoch}
	if err == nil && !s.quorumLost {
		reply = control.Frontier{Epoch: t.epoch, Fresh: s.Flushed, Safe: s.safe, Inserted: s.Inserted, Visible: visible, Replicas: s.replicas, Lease: t.lease()}
	}
	if reply.Lease > 0 {
		if reply.Wary = s.Miscounts; t.wary || s.CutsWaits { // a commit that waits is flushed before it is shown
			reply.Hold, reply.Wary, reply.Written = true, true, s.Flushed
		}
		t.mode.stamp(&reply, s.Inserted)
		t.exposures.stamp(&reply, &r.listener, asked.Demand)
		t.unheld.note(r.proxy, &r.toldHold, asked, &reply)
	}
	if reply.Written > reply.Fresh || asked.NeedsFlush && reply.Inserted > reply.Fresh {
		select {
		case f.flush <- s.transit:
		default:
		}
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	if asked.Catalog != r.quoted {
		close(f.quoted)
		f.quoted = make(chan struct{})
	}
	r.quoted, reply.Catalog, reply.BusyProxies = asked.Catalog, f.catalog, f.countBusy(r)
	if reply.Lease > 0 {
		if r.told != f.catalog {
			r.told, r.stale = f.catalog, r.until
		}
		if until := time.Now().Add(reply.Lease); until.After(r.until) {
			r.until = until
		}
	}
	return reply
}

// countBusy notes an answer, and returns how many proxies ask far more often than their leases need. The caller holds mu.
func (f *frontier) countBusy(answered *reader) int {
	const window, busyGap = 100 * time.Millisecond, 10 * time.Millisecond
	answered.answers++
	if elapsed := time.Since(f.countedAt); elapsed >= window {
		f.busy, f.countedAt = 0, time.Now()
		for r := range f.readers {
			if time.Duration(r.answers)*busyGap >= elapsed {
				f.busy++
			}
			r.answers = 0
		}
	}
	return f.busy
}

func (f *frontier) retire(r *reader) {
	f.mu.Lock()
	defer f.mu.Unlock()
	time.AfterFunc(time.Until(r.until), func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		delete(f.readers, r)
	})
}

// bumpCatalog changes the catalog value and returns the new one.
func (f *frontier) bumpCatalog() uint64 {
	f.mu.Lock()
	f.catalog++
	value := f.catalog
	f.mu.Unlock()
	f.term.fleet.announceCatalog()
	return value
}

// awaitKnown returns once allKnow. It also polls, for a silent proxy's lease to run out.
func (f *frontier) awaitKnown(ctx context.Context, value uint64) error {
	for {
		f.mu.Lock()
		quoted := f.quoted
		f.mu.Unlock()
		if f.allKnow(value) {
			return nil
		}
		select {
		case <-quoted:
		case <-time.After(2 * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// allKnow tells whether no proxy can still act on a catalog value before this one.
func (f *frontier) allKnow(value uint64) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	for r := range f.readers {
		lastOldLease := r.until
		if r.told >= value {
			lastOldLease = r.stale
		}
		if (r.quoted < value || r.quoted > f.catalog) && now.Before(lastOldLease) {
			return false
		}
	}
	return true
}

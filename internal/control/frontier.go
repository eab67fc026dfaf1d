package control

import (
	"bufio"
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync"
	"time"
)

// frontier answers one term's frontier connections.
type frontier struct {
	term       *term
	samples    batcher[struct{}, sample]
	progress   progress           // used only within a run of samples
	settlement settlement         // the same
	flush      chan time.Duration // asks for one, and says how long it will be on its way

	mu      sync.Mutex
	catalog uint64
	readers map[*reader]struct{}
}

// reader is one frontier connection, kept until its last lease has run out.
// Its fields are guarded by frontier.mu.
type reader struct {
	holds     bool      // it obeys Frontier.Hold
	witnesses bool      // it understands Frontier.Settled
	told      uint64    // the catalog value of its last reply
	quoted    uint64    // the one that it has acted on
	until     time.Time // when its last lease runs out
	// stale is when the last lease that came with a value before told runs out.
	stale time.Time
}

func newFrontier(t *term) *frontier {
	// The catalog value starts above any that an earlier epoch or agent has given.
	f := &frontier{term: t, catalog: t.epoch<<43 + uint64(time.Now().UnixMilli()), readers: map[*reader]struct{}{}}
	f.samples.run, f.flush = f.takeSample, make(chan time.Duration, 1)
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
	ctx, cancel := context.WithTimeout(t.ctx, queryTimeout)
	defer cancel()
	// The quorum may change during the reading, so the stricter one is used.
	before, _ := t.host.State()
	reading, err := t.db.Positions(ctx)
	if err != nil {
		return sample{}, err
	}
	state, _ := t.host.State()
	if state.Epoch != t.epoch || t.lease() == 0 {
		return sample{}, errNotServing // the reading may be of another history
	}
	state.Quorum = max(state.Quorum, before.Quorum)
	s := f.progress.observe(time.Now(), state, reading, LSN(t.evidence.proven.Load()))
	if _, able := t.db.(Witness); able {
		s.settled = f.settlement.observe(before, state, s)
	}
	if s.needsBarrier {
		t.evidence.barrierSoon()
	}
	return s, nil
}

func (s *Server) serveFrontier(w http.ResponseWriter, r *http.Request) {
	t := s.awaitTerm(r.Context())
	if t == nil || r.FormValue("epoch") != strconv.FormatUint(t.epoch, 10) {
		http.Error(w, errNotServing.Error(), statusOf(errNotServing))
		return
	}
	conn, end, err := acceptStreamUntil(t.ctx, w)
	if err != nil {
		return
	}
	defer end()
	// A proxy that has lost its share must not renew its lease before it learns that.
	defer context.AfterFunc(s.fleet.presence(r.FormValue("id")), func() { hangUp(conn) })()
	t.frontier.serve(conn, &reader{holds: r.FormValue("holds") != "", witnesses: r.FormValue("witnesses") != ""})
}

func (f *frontier) serve(conn net.Conn, r *reader) {
	f.mu.Lock()
	f.readers[r] = struct{}{}
	f.mu.Unlock()
	defer f.retire(r)
	answerRequests(conn, func(quoted uint64) (Frontier, bool) { return f.answer(r, quoted), true })
}

// answerRequests serves a connection until it breaks, or answer returns false.
func answerRequests(conn net.Conn, answer func(quoted uint64) (Frontier, bool)) {
	in := bufio.NewReader(conn)
	var request [requestSize]byte
	var out []byte
	for {
		// One sample answers all the requests that have arrived.
		requests := 0
		for ; requests == 0 || in.Buffered() >= requestSize; requests++ {
			if _, err := io.ReadFull(in, request[:]); err != nil {
				return
			}
		}
		reply, ok := answer(binary.BigEndian.Uint64(request[:]))
		if !ok {
			return
		}
		out = out[:0]
		for range requests {
			out = AppendFrontier(out, &reply)
		}
		if _, err := conn.Write(out); err != nil {
			return
		}
	}
}

// voidPause keeps a proxy that asks again at once from spinning.
const voidPause = 2 * time.Millisecond

func (f *frontier) answer(r *reader, quoted uint64) Frontier {
	t := f.term
	s, err := f.samples.await(struct{}{}) // a sample ends with the term
	reply := Frontier{Epoch: t.epoch}
	if err == nil && !s.quorumLost {
		reply = Frontier{Epoch: t.epoch, Fresh: s.Flushed, Safe: s.safe, Replicas: s.replicas, Lease: t.lease()}
		if r.witnesses {
			reply.Settled = s.settled
		}
	}
	if reply.Lease > 0 {
		t.mode.stamp(&reply, r.holds, s.Inserted)
	}
	if reply.Written > reply.Fresh {
		select {
		case f.flush <- s.transit:
		default:
		}
	}
	if reply.Lease == 0 {
		time.Sleep(voidPause)
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	r.quoted, reply.Catalog = quoted, f.catalog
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

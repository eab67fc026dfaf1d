package simulation

import (
	"context"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/tools/testkit/seeded"
)

// Clients contend for one advisory lock. Each time that it is taken while it is free begins a tenure.
// Once anybody has been told of a tenure, no holder of an earlier one may get on.

const (
	contestedKey        = -7
	tryContested  shape = "select /* # */ pg_try_advisory_lock(-7)"
	freeContested shape = "select /* # */ pg_advisory_unlock(-7)"
)

type contest struct{ tenures, toldTenure int }

// tryLock reports whether the backend has taken the lock.
func (s *server) tryLock(key int) bool {
	if key != contestedKey {
		s.advisory = append(s.advisory, key)
	} else if slices.ContainsFunc(s.w.servers, func(o *server) bool { return o != s && o.node == s.node && !o.dead && o.contested > 0 }) {
		return false
	} else {
		s.contested++
	}
	return true
}

func (s *server) contend(st *statement, what shape) {
	done := s.contested > 0
	if what == freeContested {
		s.contested = max(0, s.contested-1)
	} else if done = s.tryLock(contestedKey); s.contested == 1 {
		s.w.tenures++
		st.tenure = s.w.tenures
	}
	s.row([]byte(strconv.FormatBool(done)[:1]))
}

var retakenKey = regexp.MustCompile(`pg_catalog.pg_advisory_lock\('(-?\d+)'\)`)

// executeForHoldings is part of executeOwn.
func (s *server) executeForHoldings(text string, args [][]byte) bool {
	w := s.w
	switch keys := retakenKey.FindAllStringSubmatch(text, -1); {
	case text == probe.AdvisoryLocks:
		s.listLocks(args[0][0] != 0)
	case text == probe.LogLocks:
		s.logLocks(string(args[0]))
	case text == probe.Scrolls:
		s.row(asBool(true))
	case text == probe.SignOffWithRecord:
		copies, _ := hex.DecodeString(string(args[0]))
		w.append(record{event: &control.Event{XID: uint32(s.xid), Notifications: copies}})
		fallthrough
	case text == probe.SignOff:
		s.signedOff = true
		s.row(nil)
	case text == probe.Notifying:
		busy := slices.ContainsFunc(w.unshown, (*transaction).notifies)
		s.row([]byte(strconv.Itoa(int(w.end()))), []byte(strconv.FormatBool(busy)[:1]))
	case keys == nil:
		return false
	case !slices.ContainsFunc(keys, func(match []string) bool { key, _ := strconv.Atoi(match[1]); return !s.tryLock(key) }):
		s.row()
	}
	return true
}

// logLocks takes the proxy's count, which must be right.
func (s *server) logLocks(record string) {
	_, list, _ := strings.Cut(record, " ")
	locks, _ := probe.ParseAdvisoryLocks(list)
	var counted []int
	for _, lock := range locks {
		counted = append(counted, int(lock.Key))
	}
	held := slices.Concat(s.advisory, slices.Repeat([]int{contestedKey}, s.contested))
	slices.Sort(counted)
	if slices.Sort(held); !slices.Equal(counted, slices.Compact(held)) {
		s.w.failf("the proxy has counted the locks %v, in place of %v", counted, held)
	}
	s.listLocks(true)
}

func (s *server) listLocks(logs bool) {
	keys := slices.Compact(slices.Concat(s.advisory, slices.Repeat([]int{contestedKey}, s.contested)))
	var list, position []byte
	event := &control.Event{Kind: control.LocksEvent, PID: s.pid}
	for _, key := range keys {
		list, event.Locks = fmt.Appendf(list, "%d:%d:1:ExclusiveLock ", uint32(key>>32), uint32(key)), append(event.Locks, probe.AdvisoryLock{Key: int64(key)})
	}
	if logs && list != nil {
		event.End = s.w.append(record{event: event})
		position = asLSN(event.End)
	}
	for n := range len(s.advisory) + s.contested {
		text := probe.Retake(make([]probe.AdvisoryLock, n+1))
		s.w.willSend(text, text)
	}
	s.row(list, position)
}

func (t *transaction) notifies() bool {
	return slices.ContainsFunc(t.writes, func(w write) bool { return w.shape == notify })
}

// signOff follows the notifications of a commit.
func (s *server) signOff() {
	for _, listener := range s.w.servers {
		if s.signedOff && len(listener.saved.listens) > 0 {
			listener.news = append(listener.news, fmt.Sprint(probe.SignOffPrefix, s.xid))
		}
	}
}

func channelOf(payload string) string {
	if strings.HasPrefix(payload, probe.SignOffPrefix) {
		return probe.SenderChannel
	}
	return "news"
}

// visit has a direct connection take the lock on a new primary, and free it.
func (t *term) visit() {
	t.w.tenures++
	t.visited, t.w.toldTenure = true, t.w.tenures
}

func (r *request) Pass(context.Context, control.Backend, []probe.AdvisoryLock) (bool, error) {
	return !r.visited, nil
}

func (r *request) Events(_ context.Context, from, to control.LSN) (events []control.Event, _ error) {
	assured, copies := map[uint64]control.Assurance{}, map[uint32][]byte{}
	for at := from; at < to; at++ {
		switch rec := r.w.log[at]; {
		case rec.event != nil && rec.event.Notifications != nil:
			copies[rec.event.XID] = rec.event.Notifications
		case rec.event != nil:
			events = append(events, *rec.event)
		case rec.kind == markerRecord:
			assured[rec.xid] = control.AssuranceOf(rec.token)
		case rec.kind == commitRecord && !rec.barrier:
			events = append(events, control.Event{End: rec.at, XID: uint32(rec.xid), Database: "d", Assurance: assured[rec.xid], Notifications: copies[uint32(rec.xid)]})
		case rec.kind == forkRecord:
			events = append(events, control.Event{Kind: control.ForkEvent, End: at + 1})
		}
	}
	return events, nil
}

// checkTenure takes a reply from a backend.
func (c *client) checkTenure(st *statement) {
	if c.contested > 0 && !c.unsure && st.toldTenure > c.tenure {
		c.failf("goes on with the lock of tenure %d, after another was told of tenure %d", c.tenure, st.toldTenure)
	}
}

func (c *client) contended(st *statement, done bool) {
	if c.checkTenure(st); !c.unsure && done != (c.contested > 0) && (!done || st.shape == freeContested) {
		c.failf("holds the lock %d times, and %v gave %v", c.contested, st, done)
	}
	switch {
	case !done:
	case st.shape == freeContested:
		c.contested = max(0, c.contested-1)
	default:
		if c.contested++; c.contested == 1 {
			c.tenure, c.w.toldTenure = st.tenure, max(c.w.toldTenure, st.tenure)
		}
	}
}

// holdingScenes have a holder or a listener on one proxy, and its rival on another.
var holdingScenes = map[string]func(w *world, a, b *client, step int){
	"a lock passes to another before the failover": func(w *world, a, b *client, step int) {
		a.do(tryContested)
		w.vanishHolders()
		b.plan = [][]shape{{tryContested}, {freeContested}}
		w.pass(step * step)
		w.outage(0)
	},
	"a second failover comes during the retaking": func(w *world, a, b *client, step int) {
		a.do(tryContested, begin, tryContested, insertRow)
		w.outage(0)
		b.plan = slices.Repeat([][]shape{{tryContested}, {freeContested}}, 4)
		w.passUntil(func() bool { return w.opened })
		w.pass(step * 4)
		w.outage(0)
		a.do(commit, freeContested)
	},
	"a holder's BEGIN waits for a silent primary": func(w *world, a, _ *client, step int) {
		a.do(tryContested)
		w.outage(3 * hold / 2)
		w.pass(step)
		a.ask([]shape{begin})
		w.tick = 20 * time.Millisecond
		w.passUntil(func() bool { return a.gone || len(a.asked) == 0 })
	},
	"a primary in between never opens its epoch": func(w *world, a, _ *client, _ int) {
		a.do(tryContested)
		w.outage(0)
		w.passUntil(func() bool { return !w.dead })
		w.term.visit()
		w.outage(0)
		w.passUntil(func() bool { return w.opened })
		a.do(freeContested)
	},
	"a release is in flight behind other work": func(w *world, a, _ *client, step int) {
		a.do(tryContested)
		for _, s := range w.servers {
			s.paused = s.paused || s.contested > 0
		}
		a.ask([]shape{readState, freeContested})
		w.pass(step)
		w.outage(0)
	},
	"the holder's proxy is late": func(w *world, a, b *client, step int) {
		a.do(tryContested)
		w.outage(0)
		w.passUntil(func() bool { return !w.dead })
		w.gateLimit, a.proxy.deafTo = time.Millisecond, w.now+time.Duration(step)*10*time.Millisecond
		b.plan = [][]shape{{tryContested}, {freeContested}}
	},
	"a release is in flight": func(w *world, a, b *client, step int) {
		a.do(tryContested)
		a.ask([]shape{[]shape{freeContested, freeAdvisory}[step%2]})
		b.plan = slices.Repeat([][]shape{{tryContested}, {freeContested}}, 2)
		for _, s := range w.servers {
			s.paused = s.paused || s.contested > 0
		}
		w.pass(step * step)
		w.outage(0)
	},
	"a notification commits as the primary dies": func(w *world, a, b *client, step int) {
		if a.do(listen); step%3 == 0 {
			w.vanishHolders()
		}
		b.plan = slices.Repeat([][]shape{{notify}}, 4)
		w.pass(step * 6)
		w.outage(0)
	},
}

func (w *world) vanishHolders() {
	for _, s := range w.servers {
		if s.contested > 0 || len(s.saved.listens) > 0 {
			s.vanish(w.now + time.Second)
		}
	}
}

func TestHoldersAndListenersInRareScenes(t *testing.T) {
	t.Run("by default", func(t *testing.T) { playHoldingScenes(t, true) })
	t.Run("with unproven locks", func(t *testing.T) { playHoldingScenes(t, false) })
}

func playHoldingScenes(t *testing.T, provesDeaths bool) {
	for name, play := range holdingScenes {
		t.Run(name, func(t *testing.T) {
			seeded.Each(t, max(1, *seeded.Schedules/2), nil, func(t *testing.T, seed uint64, seen seeded.Totals) uint64 {
				w := newWorld(t, seed, seen)
				w.faults, w.share, w.provesDeaths = true, 8, provesDeaths
				w.start(2, 1)
				for w.clients[len(w.clients)-1].proxy == w.clients[0].proxy {
					w.clients = append(w.clients, w.connect())
				}
				w.calmDown()
				w.tick = time.Millisecond / 2
				play(w, w.clients[0], w.clients[len(w.clients)-1], int(seed%23))
				return w.finish()
			})
		})
	}
}

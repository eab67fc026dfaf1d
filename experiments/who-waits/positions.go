package main

import (
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// positions is what the pooler knows of the servers' WAL, from one connection
// to each that asks again as soon as it has an answer.
type positions struct {
	mu       sync.Mutex
	asked    time.Time // when fresh was asked for
	fresh    int64
	safe     int64
	replayed []int64
	revoked  []time.Time // when a replica's lease stopped being renewed
	waiters  []*waiter
}

type waiter struct {
	ready func() bool
	done  chan struct{}
}

func number(b []byte) int64 { return must(strconv.ParseInt(string(b), 10, 64)) }

// await returns once ready, which runs under the lock, has returned true.
func (p *positions) await(ready func() bool) {
	p.mu.Lock()
	if ready() {
		p.mu.Unlock()
		return
	}
	w := &waiter{ready, make(chan struct{})}
	p.waiters = append(p.waiters, w)
	p.mu.Unlock()
	<-w.done
}

func (p *positions) poll(c *pgconn.PgConn, statement string, note func(asked time.Time, row [][]byte)) {
	for {
		asked := time.Now()
		row := trip(c, nil, statement)[0].Rows[0]
		p.mu.Lock()
		note(asked, row)
		p.waiters = slices.DeleteFunc(p.waiters, func(w *waiter) bool {
			if !w.ready() {
				return false
			}
			close(w.done)
			return true
		})
		p.mu.Unlock()
	}
}

func watch(primary string, replicas []string) *positions {
	p := &positions{replayed: make([]int64, len(replicas)), revoked: make([]time.Time, len(replicas))}
	go p.poll(connect(primary, "on"), "frontier", func(asked time.Time, row [][]byte) {
		p.asked, p.fresh, p.safe = asked, number(row[0]), max(p.safe, number(row[1]))
	})
	for i, dsn := range replicas {
		go p.poll(connect(dsn, "on"), "replayed", func(_ time.Time, row [][]byte) { p.replayed[i] = number(row[0]) })
	}
	return p
}

// choose returns a replica for which ok holds, starting at first, or -1.
func (p *positions) choose(first int, ok func(i int) bool) int {
	for n := range p.replayed {
		if i := (first + n) % len(p.replayed); ok(i) {
			return i
		}
	}
	return -1
}

// awaitFresh is the readers' wait: for a position asked for from now on, and
// then for a replica that has replayed it.
func (p *positions) awaitFresh(first int) (replica int) {
	const patience = 5 * time.Millisecond
	arrived := time.Now()
	var need int64
	var giveUp time.Time
	p.await(func() bool {
		if p.asked.Before(arrived) {
			return false
		}
		if need == 0 {
			need, giveUp = p.fresh, time.Now().Add(patience)
		}
		replica = p.choose(first, func(i int) bool { return p.replayed[i] >= need })
		return replica >= 0 || time.Now().After(giveUp)
	})
	return replica
}

// leased returns a replica that has applied every acknowledged commit.
func (p *positions) leased(first int) int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.choose(first, func(i int) bool { return p.revoked[i].IsZero() })
}

// awaitApplied is the writers' wait: until each replica has replayed lsn or its
// lease has run out. Other proxies may use a lease for its whole term.
func (p *positions) awaitApplied(lsn int64) {
	const patience, term = 200 * time.Millisecond, 300 * time.Millisecond
	arrived := time.Now()
	p.await(func() bool {
		for i, replayed := range p.replayed {
			if replayed >= lsn {
				continue
			}
			if p.revoked[i].IsZero() && time.Since(arrived) > patience {
				p.revoked[i] = time.Now()
			}
			if p.revoked[i].IsZero() || time.Since(p.revoked[i]) < term {
				return false
			}
		}
		return true
	})
}

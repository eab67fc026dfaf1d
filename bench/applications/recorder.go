package main

import (
	"context"
	"math/rand/v2"
	"net"
	"net/url"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
)

// A recorder stands between one program and the proxies, over which it spreads the
// connections. All counts of transactions are its own, and none is the proxies'.
type recorder struct {
	addr string
	gate *sync.RWMutex

	mu          sync.Mutex
	connections map[*connection]bool
	release     chan struct{} // not nil while it gathers
	faultAt     time.Time
	sealed      bool

	blocks      int // that wrote
	steps       int // requests of those, after their first write
	shapes      map[string]*shape
	returned    returnedRows
	interrupted []*transaction // read-committed blocks that had written at a fault
	errors      []*transaction // all others that got an error
	ended       int            // sessions
	longest     time.Duration
}

type shape struct {
	example *transaction
	count   int
}

func (b *bench) newRecorder(ctx context.Context) (*recorder, error) {
	listener, err := net.Listen("tcp", b.newAddress())
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	r := &recorder{addr: listener.Addr().String(), gate: &b.gate, connections: map[*connection]bool{}}
	r.reset()
	proxies := b.cluster.proxies()
	go func() {
		for n := 0; ; n++ {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			go r.serve(client, proxies[n%len(proxies)])
		}
	}()
	return r, nil
}

func (r *recorder) serve(client net.Conn, to url.URL) {
	defer client.Close()
	proxy, err := net.Dial("tcp", to.Host)
	if err != nil {
		return // the program reports it
	}
	defer proxy.Close()
	c := &connection{r: r, prepared: map[string]*query{}, portals: map[string]*statement{}, tx: &transaction{}, since: time.Now()}
	r.locked(func() { r.connections[c] = true })
	c.relay(client, proxy)
	r.locked(func() { delete(r.connections, c) })
}

// locked runs f under the lock, unless the record has been sealed.
func (r *recorder) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !r.sealed {
		f()
	}
}

// reset forgets the program's installation.
func (r *recorder) reset() {
	r.locked(func() {
		r.blocks, r.steps, r.errors, r.ended, r.shapes = 0, 0, nil, 0, map[string]*shape{}
		r.returned = returnedRows{deletedFrom: map[string]bool{}, updated: map[[2]string]bool{}}
	})
}

// seal ends the record, which may then be read without the lock.
func (r *recorder) seal() {
	r.locked(func() {
		for c := range r.connections {
			if c.tx.before > 0 {
				c.failed(pgproto3.ErrorResponse{Code: "none", Message: "it had not ended when the run did"})
			}
		}
		r.sealed = true
	})
}

func (r *recorder) writingBlocks() (n int) {
	r.locked(func() { n = r.blocks })
	return n
}

// gather starts to stop writing transactions, each before a request drawn at random.
func (r *recorder) gather() { r.locked(func() { r.release = make(chan struct{}) }) }

// delay keeps the connection's next message back, if gather has chosen it.
func (r *recorder) delay(c *connection) {
	var release chan struct{}
	r.locked(func() {
		if c.tx.wrote && c.between {
			if r.steps++; rand.N(r.steps) <= r.blocks {
				release = r.release
			}
		}
		c.between = false
	})
	if release != nil {
		<-release
	}
}

// interrupt notes a fault, and returns the transactions that it has hit.
func (r *recorder) interrupt() (hit []*transaction) {
	r.locked(func() {
		for c := range r.connections {
			if t := c.tx; t.block && t.wrote && t.err == nil && t.before == 0 && t.readCommitted() {
				t.before, t.settings = len(t.statements), c.settings
				hit = append(hit, t)
			}
		}
		r.interrupted, r.faultAt = append(r.interrupted, hit...), time.Now()
	})
	return hit
}

// resume ends gather.
func (r *recorder) resume() {
	r.locked(func() {
		if r.release != nil {
			close(r.release)
			r.release = nil
		}
	})
}

// waited notes an answer. Time before a fault does not count, since gather has made others wait for locks.
func (r *recorder) waited(since time.Time) {
	if r.release == nil && !r.faultAt.IsZero() {
		r.longest = max(r.longest, min(time.Since(since), time.Since(r.faultAt)))
	}
}

func (r *recorder) finished(t *transaction) {
	if t.err != nil && t.before == 0 {
		r.errors = append(r.errors, t)
	}
	r.returned.note(t)
	if !t.wrote || t.err != nil {
		return
	}
	if t.block {
		r.blocks++
	}
	key := t.shape()
	if r.shapes[key] == nil {
		r.shapes[key] = &shape{example: t}
	}
	r.shapes[key].count++
}

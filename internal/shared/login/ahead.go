package login

import (
	"context"
	"sync"
	"time"
)

// aheadFor is how long a line is kept for a login. It is well within any authentication_timeout that is of use across a link.
const aheadFor = 3 * time.Second

// Ahead has lines to servers that are about to be needed. Its zero value has none, and it is safe for concurrent use.
type Ahead struct {
	mu    sync.Mutex
	lines map[*awaited]struct{}
}

// awaited is a line that is open, or on its way.
type awaited struct {
	addr string
	get  func() (*Line, error)
}

// Prepare opens lines until it has n to that server. It does not wait.
func (a *Ahead) Prepare(ctx context.Context, t Target, n int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.lines == nil {
		a.lines = map[*awaited]struct{}{}
	}
	for l := range a.lines {
		if l.addr == t.Addr {
			n--
		}
	}
	for range n {
		ctx, cancel := context.WithTimeout(ctx, aheadFor)
		l := &awaited{t.Addr, sync.OnceValues(func() (*Line, error) { return Open(ctx, t) })}
		a.lines[l] = struct{}{}
		go func() {
			defer cancel()
			line, err := l.get()
			if err == nil {
				<-ctx.Done()
			}
			if a.take(func(other *awaited) bool { return other == l }) != nil && err == nil {
				line.Socket.Close()
			}
		}()
	}
}

// Open is the package's Open, unless it has such a line.
func (a *Ahead) Open(ctx context.Context, t Target) (*Line, error) {
	if l := a.take(func(l *awaited) bool { return l.addr == t.Addr }); l != nil {
		return l.get()
	}
	return Open(ctx, t)
}

func (a *Ahead) take(fits func(*awaited) bool) *awaited {
	a.mu.Lock()
	defer a.mu.Unlock()
	for l := range a.lines {
		if fits(l) {
			delete(a.lines, l)
			return l
		}
	}
	return nil
}

package proxy

import (
	"context"
	"net"
	"runtime/debug"
	"time"

	"holdfast/internal/proxy/netloop"
	"holdfast/internal/proxy/relay"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wait"
)

const (
	callTimeout = 5 * time.Second
	cancelPause = 25 * time.Millisecond
	// feedTimeout is short, because a connection that is slow to come is better tried again.
	feedTimeout = time.Second
)

// world does for the relay what takes time.
type world struct{ *Proxy }

// call is aside for a request to an agent.
func (w world) call(timeout time.Duration, work func(ctx context.Context) func()) {
	w.relay.CountAgentCall()
	w.aside(timeout, work)
}

// aside runs work in a goroutine, and on the loop the function that it returns.
func (w world) aside(timeout time.Duration, work func(ctx context.Context) func()) context.CancelFunc {
	ctx, cancel := context.WithTimeout(w.life, timeout)
	go func() {
		defer cancel()
		w.loop.Post(work(ctx))
	}()
	return cancel
}

func (w world) Now() time.Duration { return time.Since(w.started) }

func (w world) Report(u control.Usage) { w.agents.SetUsage(u) }

func (w world) Dial(b *relay.Backend, node control.Node, who relay.Identity) func() {
	at := b.Node
	return w.aside(callTimeout, func(ctx context.Context) func() {
		ctx = netloop.WithReached(ctx, func(trip time.Duration) { w.loop.Post(func() { at.Reached(trip) }) })
		conn, greeting, err := w.openBackend(ctx, node, who)
		return func() {
			var link *netloop.Conn
			if err == nil {
				link, err = w.loop.Adopt(conn, b)
			}
			if err != nil {
				b.DialFailed(err)
				return
			}
			b.Connected(link, greeting)
		}
	})
}

func (w world) DialFrontier(f *relay.Feed, v control.View) {
	w.dialAgent(f, func(ctx context.Context) (net.Conn, error) { return w.agents.DialFrontier(ctx, v, netloop.Dial) })
}

func (w world) DialVoter(to *relay.Voter, v control.View, node string) {
	w.dialAgent(to, func(ctx context.Context) (net.Conn, error) { return w.agents.DialVoter(ctx, v, node, netloop.Dial) })
}

// agentStream is the relay's end of a connection to an agent.
type agentStream interface {
	netloop.Handler
	Connected(relay.Link)
}

func (w world) dialAgent(f agentStream, dial func(context.Context) (net.Conn, error)) {
	w.aside(feedTimeout, func(ctx context.Context) func() {
		conn, err := dial(ctx)
		return func() {
			var link *netloop.Conn
			if err == nil {
				link, err = w.loop.Adopt(conn, f)
			}
			if err != nil {
				f.Closed()
				return
			}
			f.Connected(link)
		}
	})
}

func (w world) Analyze(a *effects.Analyzer, text []byte, lexing effects.Lexing, done func(*effects.Query)) {
	var q *effects.Query
	w.Compute(func() { q = a.Analyze(text, lexing) }, func(bool) { done(q) })
}

func (w world) Compute(work func(), done func(finished bool)) {
	go func() {
		finished := false
		defer w.loop.Post(func() { done(finished) })
		defer w.survive("the analysis of a statement")
		work()
		finished = true
	}()
}

func (w world) ComputeLater(work, done func()) {
	w.Compute(func() {
		w.computing.Lock()
		defer w.computing.Unlock()
		work()
	}, func(bool) { done() })
}

func (w world) Resolve(d control.Doubt, within time.Duration, done func(control.Verdict, error)) {
	w.call(within, func(ctx context.Context) func() {
		verdict, err := w.agents.Resolve(ctx, d)
		return func() { done(verdict, err) }
	})
}

func (w world) Expose(e control.Exposure, granted func()) func(over bool) {
	asking, stop := context.WithCancel(w.life)
	ended := make(chan bool, 1)
	go func() {
		if w.agents.Expose(asking, e) == nil {
			w.loop.Post(granted)
		}
		if <-ended {
			_ = w.agents.EndExposure(w.life, e) // it tries until the proxy stops, and the backend goes with that
		}
	}()
	return func(over bool) {
		ended <- over
		stop()
	}
}

func (w world) Permit(done func()) {
	w.call(callTimeout, func(ctx context.Context) func() {
		_ = w.agents.Permit(ctx) // or else the server refuses the statement
		return done
	})
}

func (w world) Carry(epoch uint64, within time.Duration, done func(carried bool)) {
	w.call(within, func(ctx context.Context) func() {
		carried, err := w.agents.Carry(ctx, epoch)
		return func() { done(carried && err == nil) }
	})
}

func (w world) Cancel(b control.Backend, done func(error)) {
	w.call(callTimeout, func(ctx context.Context) func() {
		err := w.agents.Cancel(ctx, b)
		if err != nil {
			_ = wait.Sleep(ctx, cancelPause) // the relay asks again at once
		}
		return func() { done(err) }
	})
}

// survive is deferred around work for one client, which a panic may end.
func (p *Proxy) survive(work string) {
	if cause := recover(); cause != nil {
		p.log.Error("an internal error has ended "+work, "error", cause, "stack", string(debug.Stack()))
	}
}

package proxy

import (
	"context"
	"net"
	"time"

	"holdfast/internal/control"
	"holdfast/internal/effects"
	"holdfast/internal/netloop"
	"holdfast/internal/relay"
)

const (
	callTimeout = 5 * time.Second
	// feedTimeout is short, because a connection that is slow to come is better tried again.
	feedTimeout = time.Second
)

// world does for the relay what takes time.
type world struct{ *Proxy }

// call runs work in a goroutine, and on the loop the function that it returns.
func (w world) call(timeout time.Duration, work func(ctx context.Context) func()) context.CancelFunc {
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
	return w.call(callTimeout, func(ctx context.Context) func() {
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
			w.checkDefaults(b, who)
		}
	})
}

// checkDefaults tells a new backend what its user's defaults are, now that it has
// been given its own. The backend does not wait for the answer.
func (w world) checkDefaults(b *relay.Backend, who relay.Identity) {
	w.call(hold, func(ctx context.Context) func() {
		role, err := w.agents.Role(ctx, who.User, who.Database)
		return func() {
			if err == nil {
				b.DefaultsAre(role.Profile, role.Edits)
			}
		}
	})
}

func (w world) DialFrontier(f *relay.Feed, v control.View) {
	w.dialFeed(f, func(ctx context.Context) (net.Conn, error) { return w.agents.DialFrontier(ctx, v, netloop.Dial) })
}

func (w world) DialWitness(witness *relay.Witness, v control.View) {
	w.dialFeed(witness, func(ctx context.Context) (net.Conn, error) {
		return w.agents.DialWitness(ctx, v, witness.Name, netloop.Dial)
	})
}

// feed is a connection to an agent that the relay drives.
type feed interface {
	netloop.Handler
	Connected(relay.Link)
}

func (w world) dialFeed(f feed, dial func(context.Context) (net.Conn, error)) {
	w.call(feedTimeout, func(ctx context.Context) func() {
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

func (w world) Catalog(database string, have uint64, done func(*effects.Analyzer, uint64, error)) {
	w.call(hold, func(ctx context.Context) func() {
		var analyzer *effects.Analyzer
		snapshot, version, err := w.agents.Catalog(ctx, database, have)
		if err == nil && snapshot != nil {
			analyzer, err = effects.NewAnalyzer(snapshot)
		}
		return func() { done(analyzer, version, err) }
	})
}

func (w world) CatalogChanged(done func()) {
	w.call(callTimeout, func(ctx context.Context) func() {
		if err := w.agents.CatalogChanged(ctx); err != nil {
			w.log.Warn("cannot announce a schema change", "error", err)
		}
		return done
	})
}

func (w world) Analyze(a *effects.Analyzer, text []byte, lexing effects.Lexing, done func(*effects.Query)) {
	go func() {
		q := a.Analyze(text, lexing)
		w.loop.Post(func() { done(q) })
	}()
}

func (w world) Resolve(d control.Doubt, within time.Duration, done func(control.Verdict, error)) {
	w.call(within, func(ctx context.Context) func() {
		verdict, err := w.agents.Resolve(ctx, d)
		return func() { done(verdict, err) }
	})
}

func (w world) Cancel(b control.Backend, done func(error)) {
	w.call(callTimeout, func(ctx context.Context) func() {
		err := w.agents.Cancel(ctx, b)
		return func() { done(err) }
	})
}

package simulation

import (
	"bytes"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"holdfast/internal/proxy/relay"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
	"holdfast/internal/tools/testkit/seeded"
)

const hold = 10 * time.Second

// proxy is a relay and its World.
type proxy struct {
	relay.World // the calls that no client here gives cause for
	w           *world
	config      relay.Config
	relay       *relay.Relay
	worker      *worker
	share       int
	feeds       []*feed
	deafTo      time.Duration // until when its requests for the frontier are on their way
	pausedTo    time.Duration
	analyzer    *effects.Analyzer
	errorLog    bytes.Buffer
}

func (w *world) newProxy(share int) *proxy {
	p := &proxy{w: w, share: share}
	cfg := relay.Config{
		FullPath: seeded.FullPath(w.t), ReplicaReads: true, RetakeUnprovenLocks: !w.provesDeaths, ReplicaWait: 10 * time.Millisecond, StackDepth: w.pick(4, 16), Hold: hold, QueueTimeout: hold,
		MaxClients: 1000, MaxMessage: 1 << 20, MaxSettings: 16, MaxStatements: 256, BackendStatements: w.pick(16, 64),
		MaxJournal: w.pick(4<<10, 4<<20), MaxJournals: 1 << 28, MaxMemory: 1 << 30,
	}
	cfg.AlwaysDelegates, cfg.SessionConsistency = w.blockReads, w.sessionConsistency
	if cfg.StackDepth == 4 && cfg.MaxJournal == 4<<10 {
		cfg.MaxMemory = 1 << 19 // too little to hold large rows whole
	}
	cfg.DrawPID = w.pidBlocks.Uint32N
	p.config = cfg
	p.startWorker()
	return p
}

func (p *proxy) tellView() {
	v := control.View{Epoch: p.w.epoch, Primary: p.w.primary.name, Share: p.share}
	for _, n := range p.w.nodes {
		v.Nodes = append(v.Nodes, control.Node{Name: n.name})
	}
	p.relay.SetView(v)
}

func (p *proxy) turn() {
	p.feeds = slices.DeleteFunc(p.feeds, func(f *feed) bool { return !f.serve() })
	if p.relay.Turn(); p.errorLog.Len() > 0 {
		p.w.failf("the relay has logged: %s", &p.errorLog)
	}
	p.worker.endTurn()
}

func (p *proxy) Now() time.Duration                                          { return p.w.now }
func (p *proxy) Clock() time.Time                                            { return time.Unix(0, 0).Add(p.w.now) }
func (p *proxy) Load(string, control.LoadRequest, func(control.Load, error)) {}

func (p *proxy) WaitingForTables(string, []uint32, func(int)) {}

func (p *proxy) LockWaits(string, func([]control.LockWait)) {}

func (p *proxy) AwaitSignals(_ control.Backend, done func(error)) { p.later(func() { done(nil) }) }

func (p *proxy) Report(control.Usage) {}

// Census is only asked for a block of PIDs, which a relay can do without.
func (p *proxy) Census(control.Question, func(*control.Census, error)) {}

func (p *proxy) Dial(b *relay.Backend, to control.Node, who relay.Identity) func() {
	w, by, due := p.w, p.worker, p.w.now+p.w.loginTime
	if by.dialing++; p.held() > p.share {
		w.failf("%d backends on a share of %d: %+v", p.held(), p.share, p.relay.Snapshot().Backends)
	}
	w.seen["backends"]++
	n := w.nodes[slices.IndexFunc(w.nodes, func(n *node) bool { return n.name == to.Name })]
	defaults := maps.Collect(who.Packet.All())
	cancel := sync.OnceFunc(func() { by.dialing-- }) // which may come too late to stop it
	w.when(func() bool { return w.now >= due }, func() {
		if by.dead {
			return
		}
		if cancel(); n == w.primary && w.dead {
			b.DialFailed(errors.New("refused"))
			return
		}
		w.pids++
		s := &server{
			link: w.newLink("server", b), proxy: p, scope: scope{defaults: defaults}, node: n, pid: w.pids, user: who.User, status: wire.Idle,
			statements: map[string]string{}, portals: map[string]portal{},
		}
		s.reported, w.servers = s.parameters(), append(w.servers, s)
		s.failsIn = w.newFailIn
		s.start(s.serve)
		b.Connected(s.link, relay.Greeting{PID: s.pid, Isolation: "read committed", Parameters: s.parameters(), EndToEnd: p.w.provesDeaths, Loopback: p.w.provesDeaths})
	})
	return cancel
}

// held counts the connections that a server may still be keeping for the proxy.
func (p *proxy) held() int {
	n := p.worker.dialing
	for _, s := range p.w.servers {
		if s.proxy == p && !s.over && !s.dropped {
			n++
		}
	}
	return n
}

func (p *proxy) Cancel(b control.Backend, done func(error)) {
	p.later(func() {
		if s := p.w.server(b); s != nil && !s.guarded && (s.running || s.ready()) {
			s.trace("is signalled")
			s.cancelled = true
		}
		p.later(func() { done(nil) })
	})
}

func (p *proxy) Resolve(d control.Doubt, within time.Duration, done func(control.Verdict, error)) {
	var v control.Verdict
	p.ask(within, func(r *request) (err error) {
		v, err = r.settle(d)
		return err
	}, func(err error) {
		p.w.trace("%+v is judged %+v (%v)", d, v, err)
		if errors.Is(err, control.ErrNoEvidence) {
			p.w.failf("%+v has no verdict: %v", d, err)
		}
		if v.KeptLocks && !v.Committed {
			p.w.seen["kept its locks"]++
		}
		done(v, err)
	})
}

func (p *proxy) Expose(_ control.Exposure, granted func()) func(bool) {
	var at *term
	ended := false
	p.ask(time.Hour, func(r *request) error {
		if at = r.term; !ended {
			at.exposures++
		}
		return r.wait(func() bool { return ended || r.hold && r.w.now >= r.plainUntil })
	}, func(error) { granted() })
	end := sync.OnceFunc(func() {
		if ended = true; at != nil {
			at.exposures--
		}
	})
	p.worker.exposures = append(p.worker.exposures, end)
	return func(bool) { end() }
}

func (p *proxy) Announce(change control.SchemaChange, done func(error)) {
	p.ask(hold/2, func(r *request) error {
		generation := r.announce(change)
		return r.wait(func() bool { return r.allKnow(generation) })
	}, done)
}

func (p *proxy) LookAtCatalog(_ control.Look, done func(control.Looked, error)) {
	var looked control.Looked
	p.w.seen["looks at the catalog"]++
	p.ask(hold, func(r *request) error {
		if p.w.now < p.w.looksStallTo {
			if err := r.wait(func() bool { return p.w.now >= p.w.looksStallTo }); err != nil {
				return err
			}
		}
		looked = r.look()
		return nil
	}, func(err error) { done(looked, err) })
}

func (p *proxy) Catalog(_ string, have *effects.Analyzer, done func(*effects.Analyzer, control.Catalog, error)) {
	var c control.Catalog
	p.ask(hold, func(r *request) error {
		c = r.catalog()
		return nil
	}, func(err error) {
		switch {
		case err != nil:
		case have == nil:
			p.analyzer, err = effects.NewAnalyzer(c.Snapshot)
		default:
			p.analyzer, err = have.Update(c.Snapshot)
		}
		if err == nil && p.analyzer != have {
			p.warm(p.w.texts...)
		}
		done(p.analyzer, c, err)
	})
}

// warm fills the analyzer's cache. Whether a miss is parsed at once depends on the real clock, and a seed must not.
func (p *proxy) warm(texts ...string) {
	for _, text := range texts {
		if p.analyzer != nil {
			p.analyzer.Analyze([]byte(text), effects.Lexing{Encoding: "UTF8"})
		}
	}
}

func (p *proxy) Analyze(a *effects.Analyzer, text []byte, lexing effects.Lexing, done func(*effects.Query)) {
	p.w.seen["analyzed later"]++
	p.later(func() { done(a.Analyze(text, lexing)) })
}

func (p *proxy) ComputeLater(work, done func()) { work(); done() }

func (p *proxy) Compute(work func(), done func(bool)) {
	p.later(func() { work(); done(true) })
}

// feed is a connection to the primary's agent for the frontier.
type feed struct {
	relay.Link // of which the relay needs only the two below
	p          *proxy
	to         *relay.Feed
	term       *term
	asked      []byte
	answers    []answer
	aborted    bool
}

type answer struct {
	due   time.Duration
	frame []byte
}

func (f *feed) Write(p []byte) { f.asked = append(f.asked, p...) }
func (f *feed) Abort()         { f.aborted = true }

func (p *proxy) DialFrontier(to *relay.Feed, v control.View) {
	w := p.w
	p.later(func() {
		if v.Epoch != w.epoch || w.dead {
			to.Closed()
			return
		}
		f := &feed{p: p, to: to, term: w.term}
		p.feeds = append(p.feeds, f)
		to.Connected(f)
	})
}

// serve reports whether the connection is still open.
func (f *feed) serve() bool {
	w := f.p.w
	var asked control.FrontierRequest
	if size := control.ParseFrontierRequest(f.asked, &asked); size > 0 && f.term.serves() && w.now >= f.p.deafTo && w.happens() {
		f.asked = f.asked[size:]
		f.answers = append(f.answers, answer{w.now + w.answerDelay, control.AppendFrontier(nil, f.term.answer(f.p, asked))})
	}
	for ; len(f.answers) > 0 && f.answers[0].due <= w.now && !f.aborted; f.answers = f.answers[1:] {
		f.to.Receive(f.answers[0].frame)
	}
	return !f.aborted
}

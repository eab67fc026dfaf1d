package relay

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// A server keeps its plans through a reload, with whatever they have folded under the old settings. So a backend's
// copy from before one must not serve a statement that is prepared after it. The agent tells of a reload only
// some milliseconds later, and only of the primary's. So a client's Parse also asks its backend when that last loaded the configuration.

// loadTimeEvery spaces those questions to one server. A reload takes about as long to reach all its backends.
const loadTimeEvery = time.Millisecond

var sqlLoadTime = session.Own(probe.LoadTime)

// reloads is what a database's backends have told of them.
type reloads struct {
	current *configPeriod
	byNode  map[string]*loadTime
}

// configPeriod lasts from one reload to the next.
type configPeriod struct {
	endedAt int64 // as session.Statement.Made; zero until it has
}

type loadTime struct {
	latest  int64
	askAt   time.Duration
	discard *session.Statement // the plans, if it has been loaded since
}

func (r *reloads) period() *configPeriod {
	if r.current == nil {
		r.current = &configPeriod{}
	}
	return r.current
}

func (r *reloads) of(node string) *loadTime {
	if r.byNode == nil {
		r.byNode = map[string]*loadTime{}
	}
	if r.byNode[node] == nil {
		r.byNode[node] = new(loadTime)
	}
	return r.byNode[node]
}

// hear takes the time at which a node's backend has loaded the configuration, and reports whether that ends the period.
// An idle backend loads the files only at its next message, so one reload can end several.
func (r *reloads) hear(name string, value []byte, now int64) bool {
	node := r.of(name)
	if len(value) != 8 || int64(binary.BigEndian.Uint64(value)) <= node.latest {
		return false
	}
	node.latest, node.discard = int64(binary.BigEndian.Uint64(value)), nil
	r.period().endedAt, r.current = now, nil
	return true
}

// covers reports whether a statement was prepared before the period's end.
func (p *configPeriod) covers(st *session.Statement) bool {
	return p == nil || p.endedAt == 0 || st.Made < p.endedAt
}

// askLoadTime follows a client's Parse, which the rest of the input follows.
func (s *Session) askLoadTime(name []byte, st *session.Statement, rest []byte) {
	db, stmts := s.class.db, st.Query.Statements
	if st.Alias == "" || db.analyzer.Builtin() || len(stmts) != 1 || !effects.TakesSnapshot(&stmts[0]) || stmts[0].Flags&effects.OwnTransaction != 0 {
		return
	}
	if !s.w.HasBlock() && !syncsOrRuns(name, rest) {
		return // from PostgreSQL 18 the question would keep the batch's next statement from running outside a block
	}
	if node := db.reloads.of(s.backend.id.Node); s.r.now >= node.askAt {
		node.askAt = s.r.now + loadTimeEvery
		e := s.run(sqlLoadTime, exchange.Support)
		e.reads, e.st = exchange.ConfigLoadTime, st
	}
}

// syncsOrRuns reports whether the input goes on with a Sync, or with an execution of that statement.
func syncsOrRuns(statement, input []byte) bool {
	var portal []byte
	bound := false
	for msg := range wire.Messages(input) {
		switch body := wire.Body(msg); {
		case msg[0] == wire.Describe:
		case msg[0] == wire.Bind && !bound:
			if portal, bound = body.String(), true; !bytes.Equal(body.String(), statement) {
				return false
			}
		default:
			return msg[0] == wire.Sync || msg[0] == wire.Execute && bound && bytes.Equal(body.String(), portal)
		}
	}
	return false
}

// gotLoadTime takes the answer.
func (s *Session) gotLoadTime(st *session.Statement, value []byte) {
	b, r := s.backend, &s.class.db.reloads
	if p := b.statements[st.Alias]; r.hear(b.id.Node, value, st.Made) && p != nil && !st.Beside {
		p.period = r.period() // that Parse has just made it
	}
}

// heedReload comes ahead of statements that may run code by other sessions' plans. On a connection of its own a session would make
// those at its first run of a shape, and then keep them. So at that run the backend discards them if it has had a reload that the proxy has yet to hear of.
// Any later run may be the first to take some branch, so code that can fold a setting is asked at each.
func (s *Session) heedReload(stmts []effects.Statement, bind []byte) {
	b, db := s.backend, s.class.db
	if !b.plans.ran || b.plans.under[ofSettings].isFreeFor(s) || bind != nil && len(bind) == 0 || s.w.query == nil || db.analyzer.Builtin() ||
		!slices.ContainsFunc(stmts, func(st effects.Statement) bool {
			return st.RunsCode && st.Kind != effects.Prepare && !effects.IsBare(&st)
		}) {
		return
	}
	run := uint32(session.HashPair(b.id.Node, "") + s.w.query.ShapeID)
	folds := slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.RunsCode && st.Traits&effects.FoldsSetting != 0 })
	if _, has := slices.BinarySearch(s.codeRuns, run); has && !folds {
		return
	}
	node, discard := db.reloads.of(b.id.Node), sqlDiscardPlans
	if node.latest == 0 {
		node.latest = b.firstLogin() // no backend has plans from before an earlier one
	}
	if node.discard == nil {
		node.discard = session.Own(probe.DiscardPlansIfReloaded(node.latest))
	}
	if db.analyzer.RunsDo() {
		discard = node.discard
	}
	s.runAheadOf(stmts, func(role exchange.Role) {
		s.run(discard, role)
		e := s.run(sqlLoadTime, role)
		e.reads, e.oid = exchange.ReloadHeeded, run
	})
}

// firstLogin returns when the oldest of the proxy's backends on the same node started.
func (b *Backend) firstLogin() int64 {
	first := b.id.Started
	for _, other := range b.r.backends {
		if other.id.Node == b.id.Node && other.id.Started != 0 {
			first = min(first, other.id.Started)
		}
	}
	return first
}

// heededReload takes the answer. Other backends' plans from before a reload now go by the end of the period.
func (s *Session) heededReload(run uint32, value []byte) {
	const most = 256
	s.class.db.reloads.hear(s.backend.id.Node, value, s.r.world.Clock().UnixMicro())
	if len(s.codeRuns) == most {
		s.codeRuns = s.codeRuns[:0]
	}
	if i, has := slices.BinarySearch(s.codeRuns, run); !has {
		s.codeRuns = slices.Insert(s.codeRuns, i, run)
	}
}

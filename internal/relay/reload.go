package relay

import (
	"bytes"
	"encoding/binary"
	"time"

	"holdfast/internal/effects"
	"holdfast/internal/probe"
	"holdfast/internal/session"
	"holdfast/internal/wire"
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
	latest int64
	askAt  time.Duration
}

func (r *reloads) period() *configPeriod {
	if r.current == nil {
		r.current = &configPeriod{}
	}
	return r.current
}

// covers reports whether a statement was prepared before the period's end.
func (p *configPeriod) covers(st *session.Statement) bool {
	return p == nil || p.endedAt == 0 || st.Made < p.endedAt
}

// askLoadTime follows a client's Parse, which the rest of the input follows.
func (s *Session) askLoadTime(name []byte, st *session.Statement, rest []byte) {
	db, stmts := s.class.db, st.Query.Statements
	if st.Alias == "" || db.analyzer.Builtin() || len(stmts) != 1 || !takesSnapshot(&stmts[0]) || stmts[0].Flags&effects.OwnTransaction != 0 {
		return
	}
	if !s.w.block && !syncsOrRuns(name, rest) {
		return // from PostgreSQL 18 the question would keep the batch's next statement from running outside a block
	}
	node := db.reloads.byNode[s.backend.id.Node]
	if node == nil {
		if node = new(loadTime); db.reloads.byNode == nil {
			db.reloads.byNode = map[string]*loadTime{}
		}
		db.reloads.byNode[s.backend.id.Node] = node
	}
	if s.r.now >= node.askAt {
		node.askAt = s.r.now + loadTimeEvery
		e := s.run(sqlLoadTime, support)
		e.reads, e.st = configLoadTime, st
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

// gotLoadTime takes the answer. An idle backend loads the files only at its next message, so one reload can end several periods.
func (s *Session) gotLoadTime(st *session.Statement, value []byte) {
	b, r := s.backend, &s.class.db.reloads
	node := r.byNode[b.id.Node]
	if len(value) != 8 || int64(binary.BigEndian.Uint64(value)) <= node.latest {
		return
	}
	node.latest = int64(binary.BigEndian.Uint64(value))
	r.period().endedAt, r.current = st.Made, nil
	if p := b.statements[st.Alias]; p != nil && !st.Beside {
		p.period = r.period() // that Parse has just made it
	}
}

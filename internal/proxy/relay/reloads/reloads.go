// Package reloads knows when the servers have last loaded their configuration, and when to ask them.
//
// A server keeps its plans through a reload, with whatever they have folded under the old settings. So a backend's
// copy from before one must not serve a statement that is prepared after it. The agent tells of a reload only
// some milliseconds later, and only of the primary's. So a client's Parse also asks its backend when that last loaded the configuration.
package reloads

import (
	"encoding/binary"
	"slices"
	"time"

	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

// loadTimeEvery spaces those questions to one server. A reload takes about as long to reach all its backends.
const loadTimeEvery = time.Millisecond

// Reloads is what a database's backends have told of them.
type Reloads struct {
	current *Period
	byNode  map[string]*loadTime
}

// Period lasts from one reload to the next.
type Period struct {
	endedAt int64 // as session.Statement.Made; zero until it has
}

type loadTime struct {
	latest  int64
	askAt   time.Duration
	heedAt  time.Duration      // the same, for Due
	discard *session.Statement // the plans, if it has been loaded since
}

// Period returns the present one.
func (r *Reloads) Period() *Period {
	if r.current == nil {
		r.current = &Period{}
	}
	return r.current
}

func (r *Reloads) of(node string) *loadTime {
	if r.byNode == nil {
		r.byNode = map[string]*loadTime{}
	}
	if r.byNode[node] == nil {
		r.byNode[node] = new(loadTime)
	}
	return r.byNode[node]
}

// Hear takes the time at which a node's backend has loaded the configuration, and reports whether that ends the period.
// An idle backend loads the files only at its next message, so one reload can end several.
func (r *Reloads) Hear(name string, value []byte, now int64) bool {
	node := r.of(name)
	if len(value) != 8 || int64(binary.BigEndian.Uint64(value)) <= node.latest {
		return false
	}
	node.latest, node.discard = int64(binary.BigEndian.Uint64(value)), nil
	r.Period().endedAt, r.current = now, nil
	return true
}

// Covers reports whether a statement was prepared before the period's end.
func (p *Period) Covers(st *session.Statement) bool {
	return p == nil || p.endedAt == 0 || st.Made < p.endedAt
}

// MayAsk reports whether it is time to ask a node again, and then takes it that it is asked.
func (r *Reloads) MayAsk(name string, now time.Duration) bool {
	node := r.of(name)
	if now < node.askAt {
		return false
	}
	node.askAt = now + loadTimeEvery
	return true
}

// Discard returns the statement by which a node's backend discards its plans, if it has had a reload that has yet to be heard of.
// firstLogin gives when the oldest of the proxy's backends there started.
func (r *Reloads) Discard(name string, firstLogin func() int64) *session.Statement {
	node := r.of(name)
	if node.latest == 0 {
		node.latest = firstLogin() // no backend has plans from before an earlier one
	}
	if node.discard == nil {
		node.discard = session.Own(probe.DiscardPlansIfReloaded(node.latest))
	}
	return node.discard
}

// Heeded is, in order, the shapes and nodes for which a session has heeded any reload.
type Heeded []uint32

// Due identifies a run of the statements on a node, and reports whether it must heed a reload. On a connection of its own a session would make
// its code's plans at its first run of a shape, and then keep them. Any later run may be the first to take some branch, so code that can fold a setting is asked at each.
// Code with only bare expressions, as most triggers have, shows no sign of holding a setting. Its question is left out if the node has just been asked another.
func (h *Heeded) Due(of *Reloads, node string, shape uint64, stmts []effects.Statement, now time.Duration) (run uint32, due bool) {
	const mayHoldSetting = effects.FoldsSetting | effects.PlansQuery | effects.Unread | effects.PlansByZone | effects.PlansByMoment | effects.PlansSwitched
	runs, showsSign, folds := false, false, false
	for i := range stmts {
		if st := &stmts[i]; st.RunsCode && st.Kind != effects.Prepare && !effects.IsBare(st) {
			runs, folds = true, folds || st.Traits&effects.FoldsSetting != 0
			showsSign = showsSign || st.Traits&mayHoldSetting != 0 || st.Kind != effects.Plain || st.Unseen || st.Flags&effects.Opaque != 0
		}
	}
	run = uint32(session.HashPair(node, "") + shape)
	if _, has := slices.BinarySearch(*h, run); !runs || has && !folds {
		return 0, false
	}
	asked := of.of(node)
	if !showsSign && now < asked.heedAt {
		h.Add(run)
		return 0, false
	}
	asked.heedAt = now + loadTimeEvery
	return run, true
}

// Add follows the answer to such a run's question.
func (h *Heeded) Add(run uint32) {
	const most = 256
	if len(*h) == most {
		*h = (*h)[:0]
	}
	if i, has := slices.BinarySearch(*h, run); !has {
		*h = slices.Insert(*h, i, run)
	}
}

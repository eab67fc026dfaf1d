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
// Code that has only bare expressions and folds nothing, as most triggers do, has the same plans under any settings.
func (h Heeded) Due(node string, shape uint64, stmts []effects.Statement) (run uint32, due bool) {
	const mayHoldSetting = effects.FoldsSetting | effects.PlansQuery | effects.Unread | effects.PlansByZone | effects.PlansByMoment | effects.PlansSwitched
	if !slices.ContainsFunc(stmts, func(st effects.Statement) bool {
		return st.RunsCode && st.Kind != effects.Prepare && !effects.IsBare(&st) &&
			(st.Traits&mayHoldSetting != 0 || st.Kind != effects.Plain || st.Unseen || st.Flags&effects.Opaque != 0)
	}) {
		return 0, false
	}
	run = uint32(session.HashPair(node, "") + shape)
	folds := slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.RunsCode && st.Traits&effects.FoldsSetting != 0 })
	_, has := slices.BinarySearch(h, run)
	return run, !has || folds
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

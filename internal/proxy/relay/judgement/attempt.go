// Package judgement decides whether what an attempt's statements were taken to do still holds, and when a statement
// has to wait for the agent to find that out. Every such wait is asked for in waits.go. It never sends, parks or wakes.
//
// A statement is judged before it is sent, but the server looks its objects up later,
// perhaps after a wait for the locks of the very DDL that changes them. So it is judged
// again when it has run, if anything that it rests on has changed or may have.
//
// Nothing waits for another session's change to commit, which could deadlock. While one is
// announced, the statements that may use its objects have the agent read those, before and after.
package judgement

import (
	"slices"
	"time"

	"holdfast/internal/proxy/relay/catalog"
	"holdfast/internal/proxy/schemawatch"
	"holdfast/internal/shared/effects"
)

// Attempt is what an attempt's statements were taken to do.
type Attempt struct {
	text       []byte              // of the statement that was last looked up
	refresh    schemawatch.Refresh // which the next statement waits for
	refreshFor [2]int              // the place of that statement in the input
	stale      bool                // a statement depends on a change that is under way, and may read any setting

	searched *effects.Query // for code, last
	hasCode  bool

	mayCommit bool // a procedure that is not understood may have committed, even if it then failed

	relied           []Relied
	reliedRoom       [2]Relied
	refreshAfter     schemawatch.Refresh // which it waits for since its last statement ran
	check            schemawatch.Check   // the number of the backend's check that covers its statements; zero once they are judged
	unchecked        schemawatch.Refresh // the first refresh that can stand for that check, if it has no answer
	putOff           bool                // its client has been answered ahead of that check
	owesRefresh      bool                // in place of a check
	owesDomains      bool                // no check has looked at its statements' domains
	behindLeaver     bool                // a session ahead of it has left the backend unjudged
	refreshSince     time.Duration       // zero unless it is waiting
	partSince        time.Duration       // the same, for the start of a large result
	refreshAfterLoss schemawatch.Refresh // which it waits for since its backend was lost
	suspects         []string            // settings that a statement may have changed, if it ran a new definition
}

// Relied is an analysis on which an attempt rests.
type Relied struct {
	query  *effects.Query
	text   []byte
	seeker effects.Seeker // nil once its session may have gone on to other search paths
	fresh  bool           // it has been sent since it was last judged again
	passage

	late *lateFinding // see FirstUnanalysed
}

const mostRelied = 1024

func (j *Attempt) rely(on Relied, started, forgets bool) {
	const searched = 16
	j.refreshAfter = 0
	for i := max(0, len(j.relied)-searched); i < len(j.relied); i++ {
		if j.relied[i].query == on.query {
			if j.relied[i].text, j.relied[i].fresh = on.text, true; !started {
				j.relied[i].passage = on.passage
			}
			return
		}
	}
	if j.relied == nil || forgets {
		j.relied = j.reliedRoom[:0]
	} else if len(j.relied) == mostRelied {
		j.relied = slices.Delete(j.relied, 0, mostRelied/2) // they have most likely been judged again by now
	}
	j.relied = append(j.relied, on)
}

// runsCode is Query.RunsCode for a Query that is weighed at each of its pieces, which may be very many.
func (j *Attempt) runsCode(q *effects.Query) bool {
	if j.searched != q {
		j.searched, j.hasCode = q, q.RunsCode()
	}
	return j.hasCode
}

// Text returns that of the statement that was last looked up.
func (j *Attempt) Text() []byte { return j.text }

// LookUp says which text that is from now on.
func (j *Attempt) LookUp(text []byte) { j.text = text }

// Stale reports whether a statement depends on a change that is under way, and so may do anything that its analysis lacks.
func (j *Attempt) Stale() bool { return j.stale }

// RanUnknownProcedure notes one that is not understood. It may have committed, even if it then failed.
func (j *Attempt) RanUnknownProcedure() { j.mayCommit = true }

// MayCommit reports whether it has.
func (j *Attempt) MayCommit() bool { return j.mayCommit }

// Relied returns the analyses that the catalog has gone into. They must not be modified.
func (j *Attempt) Relied() []Relied { return j.relied }

// Complete reports whether none can have been left out for their number.
func (j *Attempt) Complete() bool { return len(j.relied) < mostRelied/2 }

// Any reports whether something holds for one of them.
func (j *Attempt) Any(holds func(*effects.Query) bool) bool {
	return slices.ContainsFunc(j.relied, func(on Relied) bool { return holds(on.query) })
}

// Query is the analysis.
func (on Relied) Query() *effects.Query { return on.query }

// Text is what was analysed.
func (on Relied) Text() []byte { return on.text }

// Fresh reports whether it has been sent since it was last judged again.
func (on Relied) Fresh() bool { return on.fresh }

// Footprint is the objects that it may use in its session.
func (on Relied) Footprint(db *catalog.Copy) effects.Footprint {
	return db.Analyzer().Footprint(on.query, on.text, on.seeker)
}

// anyUses reports whether something holds for the footprint of one of them.
func (j *Attempt) anyUses(db *catalog.Copy, holds func(Relied, effects.Footprint) bool) bool {
	return slices.ContainsFunc(j.relied, func(on Relied) bool { return holds(on, on.Footprint(db)) })
}

// Changed reports whether one of those has changed since.
func (on Relied) Changed(db *catalog.Copy) bool {
	uses := on.Footprint(db)
	return uses.ChangedSince(on.version)
}

// MayHaveChanged also counts a change that is under way.
func (on Relied) MayHaveChanged(db *catalog.Copy) bool {
	uses := on.Footprint(db)
	return uses.Meets(db.Changing()) || uses.ChangedSince(on.version)
}

// MayHaveMetSeveral reports whether it may have run a definition that is neither the one by which it was judged nor the newest.
func (on Relied) MayHaveMetSeveral(db *catalog.Copy) bool {
	uses := on.Footprint(db)
	return uses.ChangedSince(on.version) && (on.begun || uses.Meets(db.Changing()) || db.Between(on.version, on.reached) != nil)
}

// InDoubt reports that of any statement that has yet to be judged again.
func (j *Attempt) InDoubt(db *catalog.Copy) bool {
	return j.check != 0 && slices.ContainsFunc(j.relied, func(on Relied) bool { return on.MayHaveChanged(db) })
}

// DropOutdated is for an attempt that has sent nothing. What it was taken to do before a wait was never acted on.
func (j *Attempt) DropOutdated(db *catalog.Copy) {
	j.relied = slices.DeleteFunc(j.relied, func(on Relied) bool { return on.version != db.Analyzer().Version() })
}

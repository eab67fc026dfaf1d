package judgement

import (
	"cmp"
	"time"

	"holdfast/internal/proxy/relay/catalog"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/schemawatch"
	"holdfast/internal/shared/effects"
)

// This file has every reason for which a statement waits for the agent: before it is sent, when it has run, before
// the start of its result is passed on, and after the loss of its backend. Each wait is for a refresh of the catalog.

// Situation is where an attempt stands when a statement is weighed.
type Situation struct {
	Place     [2]int // of the statement in the input
	Surveyed  bool   // it is past the choice of a backend
	Seated    bool   // it has one
	Shared    bool   // with others
	Replica   bool
	Started   bool // the backend has been sent something of it
	Block     bool
	OwnDDL    bool // it has changed the schema itself
	Unnamed   bool // the session keeps its backend, whatever it does
	Recovered bool // it has outlived a backend
	Unmarked  bool // an attempt on the primary could commit without a marker
	Forgets   bool // nothing else keeps the texts of its earlier statements
}

// Weigh comes before a statement is sent, and reports whether the attempt now relies on its analysis. If there is a reason
// to doubt that, it asks for the refresh that Before returns, and says where the statement may not run.
func (j *Attempt) Weigh(q *effects.Query, text []byte, seeker effects.Seeker, db *catalog.Copy, at *Situation, avoid *placing.Avoidance) bool {
	if at.Place != j.refreshFor {
		j.refresh, j.refreshFor = 0, at.Place
	}
	if !q.UsesCatalog() || !db.Loaded() {
		return false
	}
	j.rely(Relied{query: q, text: text, seeker: seeker, passage: passageAt(q, db), fresh: true}, at.Started, at.Forgets)
	uses := db.Analyzer().Footprint(q, text, seeker)
	if !at.Shared && uses.Meets(db.Coming()) {
		if j.stale = true; !at.Surveyed {
			avoid.Note(placing.ChangeComing)
		}
	}
	var doubted effects.Changes
	if uses.Meets(db.Changing()) {
		if doubted, j.stale = *db.Changing(), !at.Shared; !at.Surveyed && !at.Started {
			avoid.Note(placing.ChangeUnderWay) // so it has a marker, and the backend to itself
		}
		if !at.Replica && j.runsCode(q) {
			avoid.Note(placing.MayWrite)
		}
	}
	// No lock keeps a function as it is, and only a marker can tell afterwards whether it wrote.
	if at.Seated && !at.Replica && !at.Block && j.runsCode(q) {
		avoid.Note(placing.MayWrite)
	}
	if !at.Surveyed && db.OnReplicas().Outdated(&uses) {
		avoid.Note(placing.ReplicasOutdated)
	}
	if j.refresh != 0 || at.Unnamed {
		return true
	}
	// What follows a change that came through no proxy is usually a statement that names something new.
	if lacks := q.Lacks(); len(lacks) > 0 && !q.Confirmed && !at.OwnDDL {
		doubted = doubted.Add(effects.Changes{Names: lacks})
	}
	// A replay must not do again what the first run did unseen, by a change that the old primary had yet to find.
	// And no check tells in time that a type has changed while there was no agent, or no event trigger.
	if (db.Partial() || !db.Whole() && !doubted.Empty()) && (at.Recovered && (at.Unmarked || j.runsCode(q)) || q.Declares()) ||
		db.Analyzer().Untriggered() && q.Declares() || db.Analyzer().NeedsLookAtTypes(q) || q.RestsOnRights() {
		doubted = doubted.Add(uses.Objects())
	}
	if !doubted.Empty() {
		j.refresh = db.Refreshes().Request(doubted)
	}
	return true
}

// Before returns the refresh that the next statement waits for, or zero.
func (j *Attempt) Before() schemawatch.Refresh { return j.refresh }

// After returns the one that the attempt waits for since its last statement ran, or zero.
func (j *Attempt) After() schemawatch.Refresh { return j.refreshAfter }

// AlsoAwait adds one that is needed for another reason.
func (j *Attempt) AlsoAwait(refresh schemawatch.Refresh) {
	j.refreshAfter = max(j.refreshAfter, refresh)
}

// Ran comes when all that was sent has been answered. over says that its transaction has ended, and stands that it has not failed.
func (j *Attempt) Ran(db *catalog.Copy, over, stands bool) {
	if j.refreshAfter == 0 && !db.Changing().Empty() && j.anyUses(db, func(_ Relied, uses effects.Footprint) bool { return uses.Meets(db.Changing()) }) {
		j.refreshAfter = db.Refreshes().Request(*db.Changing())
	}
	if j.owesRefresh && over { // until then it may have locked a catalog
		if j.owesRefresh = false; stands {
			j.NeedRefresh(db, db.Refreshes().Next())
		}
	}
}

// NeedRefresh has the attempt wait for a refresh, unless its names are known as they were at that one or later. It is asked again afterwards.
func (j *Attempt) NeedRefresh(db *catalog.Copy, earliest schemawatch.Refresh) {
	for _, on := range j.relied {
		uses := on.Footprint(db)
		needed := db.Refreshes().Needed(&uses, earliest)
		if needed == 0 && db.NeedsWholePass(on.query, earliest) {
			needed = db.Refreshes().Request(effects.Changes{All: true})
		}
		j.refreshAfter = max(j.refreshAfter, needed)
	}
}

// GiveUpCheck has a refresh stand for the attempt's check, whose answer will not come, or not in time.
func (j *Attempt) GiveUpCheck(db *catalog.Copy) {
	if j.unchecked == 0 {
		j.unchecked = db.Refreshes().Next()
	}
}

// GaveUpCheck reports whether one does.
func (j *Attempt) GaveUpCheck() bool { return j.unchecked != 0 }

// SkipCheck is GiveUpCheck for statements that have all their locks, so that the refresh can be asked for at once.
func (j *Attempt) SkipCheck(db *catalog.Copy) {
	j.GiveUpCheck(db)
	j.NeedRefresh(db, j.unchecked)
}

// CheckEnded has the attempt wait for the refresh that its backend's checks call for.
func (j *Attempt) CheckEnded(db *catalog.Copy, checks *Checks) {
	needed, _ := checks.Needed()
	j.NeedRefresh(db, max(needed, j.unchecked))
}

// Patience is what an attempt does while the refresh for After has not come.
type Patience uint8

const (
	Wait        Patience = iota
	GoOn                 // by the catalog at hand
	LoseBackend          // it has waited too long
)

// Patience takes how long its request may still wait. A lapse of the lease alone is waited for
// only briefly: a change may have committed unannounced, but most likely the primary is gone.
func (j *Attempt) Patience(now, left time.Duration, serving bool) Patience {
	const lapse = 100 * time.Millisecond
	if j.refreshSince == 0 {
		j.refreshSince = now
	}
	switch waited := now - j.refreshSince; {
	case !serving && j.refreshAfter == 0 && waited >= lapse:
		return GoOn
	case waited >= max(lapse, left/2):
		return LoseBackend
	}
	return Wait
}

// Waited ends that wait.
func (j *Attempt) Waited() { j.refreshSince = 0 }

// HoldsPart reports whether the start of a large result, whose check is yet to come, must wait. The
// statement has its locks by now, so a refresh can stand for that.
func (j *Attempt) HoldsPart(db *catalog.Copy, now time.Duration) bool {
	if j.SkipCheck(db); !db.Current(j.refreshAfter) {
		j.partSince = cmp.Or(j.partSince, now)
		return true
	}
	j.partSince = 0
	return false
}

// StillHoldsPart reports whether that wait goes on. It has a limit, since the refresh may be waiting for a lock that only the statement's end will free.
func (j *Attempt) StillHoldsPart(db *catalog.Copy, now, limit time.Duration) bool {
	return j.partSince != 0 && now-j.partSince < limit && !db.Current(j.refreshAfter)
}

// AfterLoss returns the refresh for a transaction that has committed and lost its backend. Any
// definition that it ran has survived with it, so that stands for its check.
func (j *Attempt) AfterLoss(db *catalog.Copy) schemawatch.Refresh {
	if j.refreshAfterLoss == 0 {
		var names []string
		for _, on := range j.relied {
			names = append(names, on.query.Names()...)
		}
		j.refreshAfterLoss = db.Refreshes().Request(effects.Changes{}, names...)
	}
	return j.refreshAfterLoss
}

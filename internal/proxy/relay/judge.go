package relay

import (
	"bytes"
	"reflect"
	"slices"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/schemawatch"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A statement is judged before it is sent, but the server looks its objects up later,
// perhaps after a wait for the locks of the very DDL that changes them. So it is judged
// again when it has run, if anything that it rests on has changed or may have.
//
// Nothing waits for another session's change to commit, which could deadlock. While one is
// announced, the statements that depend on it have the agent read the objects, before and after.

// judgement is what an attempt's statements were taken to do.
type judgement struct {
	text       []byte              // of the statement that was last looked up
	refresh    schemawatch.Refresh // which the next statement waits for
	refreshFor [2]int              // the place of that statement in the input
	stale      bool                // a statement depends on a change that is under way, and may read any setting

	searched *effects.Query // for code, last
	hasCode  bool

	mayCommit bool // a procedure that is not understood may have committed, even if it then failed

	relied           []relied
	reliedRoom       [2]relied
	refreshAfter     schemawatch.Refresh // which it waits for since its last statement ran
	check            schemawatch.Check   // the number of the backend's check that covers its statements; zero once they are judged
	unchecked        schemawatch.Refresh // the first refresh that can stand for that check, if it has no answer
	owesRefresh      bool                // in place of a check
	owesDomains      bool                // no check has looked at its statements' domains
	behindLeaver     bool                // a session ahead of it has left the backend unjudged
	refreshSince     time.Duration       // zero unless it is waiting
	partSince        time.Duration       // the same, for the start of a large result
	refreshAfterLoss schemawatch.Refresh // which it waits for since its backend was lost
	suspects         []string            // settings that a statement may have changed, if it ran a new definition
}

type relied struct {
	query   *effects.Query
	text    []byte
	version effects.Version
	fresh   bool // it has been sent since it was last judged again

	now   *effects.Query // see firstUnanalysed
	nowAt effects.Version
}

// analyze returns what text does, by the catalog that is at hand; enter makes
// sure that it is current. It returns nil if the session must wait.
func (s *Session) analyze(text []byte) *effects.Query {
	w, a, lexing := s.w, s.class.db.Analyzer(), s.told.Lexing
	w.text = text
	if q := s.quick(text); q != nil {
		return q
	}
	if done := &w.analyzed; done.analyzer == a && bytes.Equal(done.text, text) && !s.steeredFrom(done.query) {
		return done.query
	}
	waiting := s.park(flow.ForParser)
	if !s.w.staysPut(text) {
		text = bytes.Clone(text)
	}
	s.r.world.Analyze(s.analyzer(), text, lexing, func(q *effects.Query) {
		switch {
		case !waiting.valid():
		case q == nil:
			s.endAfterPanic(s.backend)
		default:
			w.analyzed = analysis{a, text, q}
			waiting.wake()
		}
	})
	return nil
}

// analysis is the result for a costly text, which the cache need not have kept.
type analysis struct {
	analyzer *effects.Analyzer
	text     []byte
	query    *effects.Query
}

// effectsOf is analyze for a prepared statement.
func (s *Session) effectsOf(st *session.Statement) *effects.Query {
	text := st.Written()
	if a := s.class.db.Analyzer(); !s.stillHolds(st) {
		q := s.analyze(text)
		if q == nil {
			return nil
		}
		st.Query, st.Analyzer = q, a
	}
	if s.w.text = text; st.SQL || s.w.Script.Active() { // enter is not given this one
		s.weigh(st.Query, text)
	}
	return st.Query
}

func provenReads(stmts []effects.Statement) bool {
	return !slices.ContainsFunc(stmts, func(st effects.Statement) bool { return !effects.ProvenRead(&st) })
}

func runsCode(q *effects.Query) bool {
	return slices.ContainsFunc(q.Statements, func(st effects.Statement) bool { return st.RunsCode })
}

func declares(q *effects.Query) bool {
	return slices.ContainsFunc(q.Statements, func(st effects.Statement) bool { return len(st.Declares) > 0 })
}

// runsCode is the same for a Query that is weighed at each of its pieces, which may be very many.
func (j *judgement) runsCode(q *effects.Query) bool {
	if j.searched != q {
		j.searched, j.hasCode = q, runsCode(q)
	}
	return j.hasCode
}

// judged reports whether the catalog is good for statements that are about to be sent, and the
// fleet knows what it must of them. q is nil if they have been here before. If not, the session is parked or starts over.
func (s *Session) judged(q *effects.Query, stmts []effects.Statement) bool {
	w, db := s.w, s.class.db
	if s.unjudged != nil && !s.judgedLate() {
		return false
	}
	if q != nil && w.Script.Active() {
		s.weigh(q, w.Script.Text())
	} else if q != nil {
		s.weigh(q, w.text)
	}
	if !s.take(s.checkGate(true)) {
		return false
	}
	if q != nil && w.refresh != 0 {
		q.Confirmed = !effects.AnyOf(q.Statements, effects.Opaque)
	}
	if !w.started { // what it was taken to do before a wait was never acted on
		w.relied = slices.DeleteFunc(w.relied, func(on relied) bool { return on.version != db.Analyzer().Version() })
	}
	switch {
	case q == nil || !q.UsesCatalog():
	case w.replica && s.backend != nil && db.Analyzer().ChangedSince(q, db.OnReplicas().Definitions):
		s.rerunAlone()
		return false
	case w.plan.Read() && !w.replica && w.avoid.Distrusted():
		s.rerunAlone() // it was queued as a read before the change was announced
		return false
	case w.history.Replays() > 0 && w.Pos() <= w.frozen.Place().Pos() && effects.AnyOf(q.Statements, effects.Outside|effects.Unlogged) && db.Analyzer().ChangedSince(q, w.firstJudged):
		s.fail(failure.EffectUnknown) // its first run may have done what a replay must not, or cannot
		return false
	}
	return s.mayChangeSchema(stmts)
}

// weigh notes that the attempt relies on an analysis, and asks for a refresh if there is a reason to doubt it.
func (s *Session) weigh(q *effects.Query, text []byte) {
	w, db := s.w, s.class.db
	if here := [2]int{w.Pos(), w.Script.Next()}; here != w.refreshFor {
		w.refresh, w.refreshFor = 0, here
	}
	if !q.UsesCatalog() || !db.Loaded() {
		return
	}
	w.rely(relied{query: q, text: text, version: db.Analyzer().Version(), fresh: true})
	if !db.Coming().Empty() && !w.seat.Shared() && q.DependsOn(db.Coming()) {
		if w.stale = true; !w.plan.Surveyed() {
			w.avoid.Note(placing.ChangeComing)
		}
	}
	var at effects.Changes
	if !db.Changing().Empty() && q.DependsOn(db.Changing()) {
		if at, w.stale = *db.Changing(), !w.seat.Shared(); !w.plan.Surveyed() && !w.started {
			w.avoid.Note(placing.ChangeUnderWay) // so it has a marker, and the backend to itself
		}
		if !w.replica && w.runsCode(q) {
			w.avoid.Note(placing.MayWrite)
		}
	}
	// No lock keeps a function as it is, and only a marker can tell afterwards whether it wrote.
	if s.backend != nil && !w.replica && !w.HasBlock() && w.runsCode(q) {
		w.avoid.Note(placing.MayWrite)
	}
	if !w.plan.Surveyed() && db.OnReplicas().Outdated(db.Analyzer(), q) {
		w.avoid.Note(placing.ReplicasOutdated)
	}
	if w.refresh != 0 || s.pin == session.Unnamed {
		return
	}
	// What follows a change that came through no proxy is usually a statement that names something new.
	if lacks := q.Lacks(); len(lacks) > 0 && !q.Confirmed && w.flags&effects.Schema == 0 {
		at = at.Add(effects.Changes{Names: lacks})
	}
	// A replay must not do again what the first run did unseen, by a change that the old primary had yet to find.
	// And no check tells in time that a type has changed while there was no agent, or no event trigger.
	if (db.Partial() || !db.Whole() && !at.Empty()) && (w.history.Recovered() && (w.history.Unmarked() || w.runsCode(q)) || declares(q)) ||
		db.Analyzer().Untriggered() && declares(q) || db.Analyzer().NeedsLookAtTypes(q) || q.RestsOnRights() {
		at = at.Add(effects.Changes{Names: q.Names()})
	}
	if !at.Empty() {
		w.refresh = db.Refreshes().Request(at)
	}
}

const mostRelied = 1024

func (w *work) rely(on relied) {
	const searched = 16
	if w.refreshAfter = 0; w.firstJudged == 0 {
		w.firstJudged = on.version
	}
	for i := max(0, len(w.relied)-searched); i < len(w.relied); i++ {
		if w.relied[i].query == on.query {
			if w.relied[i].text, w.relied[i].fresh = on.text, true; !w.started {
				w.relied[i].version = on.version
			}
			return
		}
	}
	if w.relied == nil || w.journal.Dropped() && w.flight.Pending() == 0 { // then nothing else keeps its input
		w.relied = w.reliedRoom[:0]
	} else if len(w.relied) == mostRelied {
		w.relied = slices.Delete(w.relied, 0, mostRelied/2) // they have most likely been judged again by now
	}
	w.relied = append(w.relied, on)
}

// judgedAgain comes when all that was sent has been answered. It adds to the attempt what its statements
// may have done beyond their analyses. If it returns false, the session is waiting, or has left its backend.
func (s *Session) judgedAgain() bool {
	r, w, db := s.r, s.w, s.class.db
	if s.skipsCatalog() {
		return true
	}
	if w.refreshAfter == 0 && !db.Changing().Empty() && slices.ContainsFunc(w.relied, func(on relied) bool { return on.query.DependsOn(db.Changing()) }) {
		w.refreshAfter = db.Refreshes().Request(*db.Changing())
	}
	if w.owesRefresh && w.backendStatus == wire.Idle && !w.flight.Open() { // until then it may have locked a catalog
		if w.owesRefresh = false; !w.commit.Failed() && r.serving() {
			s.needRefresh(db.Refreshes().Next())
		}
	}
	// More of its statements are to come, and then their check.
	early := s.owesCheck() && (!w.commit.Failed() && w.backendStatus == wire.InBlock || w.own.Has(exchange.PutOffCheck) && !w.commit.Ending())
	if w.check != 0 && !early && !s.refreshForCheck() {
		return false
	}
	if len(w.relied) == 0 {
		return !s.followsSuspect()
	}
	if (!db.Current(w.refreshAfter) || !r.serving()) && s.awaitsCatalog() {
		return false
	}
	if w.refreshSince = 0; s.overtaken() {
		s.leaveUnjudged()
		s.rerunAlone()
		return false
	}
	for i, version := 0, db.Analyzer().Version(); i < len(w.relied); i++ {
		on := w.relied[i]
		// A cursor's code, or a deferred trigger, goes by the path of a later moment.
		steered := s.steeredFrom(on.query) && runsCode(on.query)
		if !steered && (on.version == version || !db.Analyzer().ChangedSince(on.query, on.version)) {
			w.relied[i].version, w.relied[i].fresh = version, on.fresh && early
			continue
		}
		q := s.analyze(on.text)
		if q == nil {
			return false
		}
		if w.relied[i] = (relied{query: q, text: on.text, version: version, fresh: on.fresh}); !s.misjudged(on, q) {
			return false
		}
		return s.judgedAgain() // it may rest on other names now
	}
	if s.followsSuspect() {
		return false
	}
	if !early && w.check != 0 {
		w.check, w.unchecked, s.backend.checks.heard = 0, 0, db.News()
		w.draws.Checked()
	}
	for _, name := range w.suspects {
		if value, _ := w.delta.Value(name); value != nil && *value == "" {
			w.delta.Read(name, nil) // that is what the backend had, so the old definition ran
		}
	}
	return true
}

// awaitsCatalog parks the session, or in the end gives its backend up. A lapse of the lease alone is waited
// for only briefly: a change may have committed unannounced, but most likely the primary is gone.
func (s *Session) awaitsCatalog() bool {
	const lapse = 100 * time.Millisecond
	r, w := s.r, s.w
	if w.refreshSince == 0 {
		w.refreshSince = r.now
	}
	switch waited := r.now - w.refreshSince; {
	case !r.serving() && w.refreshAfter == 0 && waited >= lapse:
		return false
	case waited >= max(lapse, s.timing().Left()/2):
		s.backend.lose(nil)
	default:
		r.rejudging = append(r.rejudging, s.park(flow.ForTask))
	}
	return true
}

func (r *Relay) wakeRejudging() {
	paused := r.refreshing
	r.refreshing = nil
	for _, b := range paused {
		if b.State != pool.Busy {
			continue
		}
		if s := b.served(); b.paused && s != nil && s.holdsEnoughUnjudged() {
			r.refreshing = append(r.refreshing, b)
		} else {
			b.resume() // its next row pauses it again, if need be
		}
	}
	wakeAll(&r.rejudging)
	waiting := r.afterLoss
	r.afterLoss = nil
	for _, resume := range waiting {
		resume()
	}
}

// misjudged acts on a text that may have done what is says. It reports whether the attempt goes on.
func (s *Session) misjudged(was relied, is *effects.Query) bool {
	w, b := s.w, s.backend
	more := moreThan(was.query, is)
	if len(more) == 0 {
		return true
	}
	leaves := slices.ContainsFunc(more, func(st effects.Statement) bool {
		return st.Flags&(effects.Holds|effects.Opaque) != 0 || len(st.Sets)+len(st.Sequences) > 0
	})
	harmless := w.plan.Read() && (w.replica || provenReads(more))
	lacked := was.fresh && s.lacksSettings(more)
	movable := s.movable() && !effects.AnyOf(is.Statements, effects.Outside|effects.SetsSequence)
	if !harmless {
		s.noteLate(more)
	}
	committed := w.commit.ByItself() || w.backendStatus == wire.Idle && !w.flight.Open() && !w.commit.Failed() && w.flags&commit.Markable != 0
	switch {
	case leaves && (w.seat.Shared() || w.seat.Followed()):
		b.lose(nil) // what it left cannot be told from what the others did, and they must not use it
	case harmless, lacked && !committed && movable:
		if leaves {
			b.reuse.Taint()
		}
		s.rerunAlone() // it may have lacked a setting
	case committed && w.commit.Token != 0, !lacked:
		return true // see checkedForCommit
	case committed:
		s.fail(errCommittedWithout)
	default:
		s.fail(errSchemaChanged)
	}
	return false
}

var errSchemaChanged = failure.Explained(failure.Because(replay.SchemaChanged, failure.New(failure.CodeSerialization, "could not serialize access due to a concurrent change of the schema")),
	"A statement may have run a new definition without a custom setting that it reads. The transaction did not commit.", "Run the transaction again.")

var errCommittedWithout = failure.Explained(failure.Because(replay.SchemaChanged, failure.New(failure.CodeOutcomeUnknown, "the statement met a concurrent change of the schema")),
	"It may have run a new definition without a custom setting that it reads, and may have committed what that wrote.", failure.CheckBeforeRetry)

// lacksSettings reports whether statements read a setting that the backend does not have as the session does.
func (s *Session) lacksSettings(stmts []effects.Statement) (lacks bool) {
	check := func(name string) {
		value, has := s.settings.Get(name)
		have, held := s.backend.settings.Get(name)
		lacks = lacks || has && (!held || have != value) && !s.w.delta.Settled(name)
	}
	for _, st := range stmts {
		for _, get := range st.Gets {
			check(get.Name)
		}
		if st.Flags&(effects.ReadsAnySetting|effects.Opaque) != 0 {
			for name := range s.settings.All() {
				check(name)
			}
		}
	}
	return lacks || s.customs().Misreads(stmts)
}

// moreThan returns those of is's statements that differ from was's, without the settings that were known.
func moreThan(was, is *effects.Query) (more []effects.Statement) {
	for i, st := range is.Statements {
		if i < len(was.Statements) {
			old := &was.Statements[i]
			if reflect.DeepEqual(old, &st) {
				continue
			}
			st.Sets = slices.DeleteFunc(slices.Clone(st.Sets), func(set effects.Setting) bool { return slices.Contains(old.Sets, set) })
		}
		st.Kind, st.Name = effects.Plain, "" // a PREPARE stands for its EXECUTE
		more = append(more, st)
	}
	return more
}

// noteLate is note for statements that have run.
func (s *Session) noteLate(stmts []effects.Statement) {
	w := s.w
	for _, st := range stmts {
		for _, set := range st.Sets {
			s.backend.reuse.Define(set.Name)
			if had, _ := s.backend.settings.Get(set.Name); had == "" && !w.delta.Settled(set.Name) {
				w.suspects = append(w.suspects, set.Name)
			}
		}
		if st.Flags&effects.Opaque != 0 && !w.commit.Failed() {
			w.doubts.LoseTrack()
		}
		w.schema.Add(&st)
	}
	w.tenure.MissedSight()
	s.note(stmts)
	s.noteSteering(stmts, nil, false)
	s.noteRan(stmts, nil)
	s.noteLateLocks(stmts)
	if b := s.backend; s.needsSequences(stmts) && b.seqUsed {
		b.seqOwner = nil // its values are now those of two sessions
		for _, oid := range w.delta.Advanced {
			s.sequences.Set(oid, session.Lost)
		}
	} else {
		s.claimSequences(stmts, exchange.Support)
	}
	w.epilogue.Outdate()
}

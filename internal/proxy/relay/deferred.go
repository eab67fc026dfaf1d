package relay

import (
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/setbatch"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// The marker settles how a commit waits for the standbys, so no code of the
// client's should run after it. Deferred triggers are therefore fired ahead of it.
// They also have the client's lock_timeout there, and can be cancelled.

var (
	sqlLongCommit    = session.Own(probe.LongCommit)
	sqlInterruptible = session.Own(probe.Interruptible)
)

// mayDefer reports whether the commit may have triggers to run. The catalog
// does not show those that the transaction itself has made.
func (w *work) mayDefer() bool { return w.flags&(effects.Deferred|effects.Opaque|effects.Schema) != 0 }

// defersText reports whether those may splice free text, which can change the session's statements.
func (w *work) defersText() bool { return w.doubts.RunsLate() && w.holdings.text.ran }

// firesText reports whether st is a SET CONSTRAINTS, which may run those at once.
func (w *work) firesText(st *effects.Statement) bool {
	const constraints = effects.Writes | effects.NeedsBlock
	return st.IsSet && st.Flags&constraints == constraints && w.defersText()
}

// triggers is what an attempt knows of its deferred triggers.
type triggers struct {
	defersNotices   bool // one may raise a notice
	defersQueryText bool // or call current_query()
}

func (t *triggers) noteDeferred(st *effects.Statement) {
	t.defersNotices = t.defersNotices || st.DefersNotices
	t.defersQueryText = t.defersQueryText || st.Traits&effects.DefersQueryText != 0
}

// fireDeferred runs them once, as a commit would, which is without a statement_timeout.
func (s *Session) fireDeferred() {
	w := s.w
	if w.own.has(firedDeferred) {
		return
	}
	if w.own |= firedDeferred; !w.inBlock() {
		s.wrap(block.ForTriggers) // or the server would log a warning for each of the two
	}
	s.run(sqlLiftLimit, exchange.Closing)
	if !w.defersText() {
		s.run(sqlFireDeferred, exchange.Closing)
		return
	}
	s.watchStatements()
	s.run(sqlFireDeferred, exchange.Closing)
	s.backend.doubtStatements()
}

// heardTriggers reports whether the commit may be sent. It waits for those that may raise notices, which the WAL could not bring back.
func (s *Session) heardTriggers() bool {
	if w := s.w; !w.defersNotices || w.leavesDeferred() || w.erred {
		return true
	}
	s.fireDeferred()
	return s.caughtUp()
}

// mayLackNotices reports whether such triggers were left to a commit whose reply has not come.
func (w *work) mayLackNotices() bool {
	return w.defersNotices && !w.own.has(firedDeferred) && w.flight.Pending() > 0
}

// leavesDeferred reports whether the triggers are left to the commit itself. SET CONSTRAINTS also makes immediate
// the checks that they queue in turn. A statement that may come to that runs while the fleet holds, which needs no such care.
func (w *work) leavesDeferred() bool {
	return w.exposures.Exposed() && w.flags&effects.Exposes != 0 && w.flags&(effects.Deferred|effects.Opaque) != 0
}

// sendMarkerFirst is sendMarker for those, which keep the client's lock_timeout.
func (s *Session) sendMarkerFirst() {
	const name = "lock_timeout"
	s.run(setbatch.SQLCopy, exchange.Closing, []byte(setbatch.KeptPrefix+name), []byte(name))
	s.sendMarker()
	s.run(setbatch.SQLCopy, exchange.Closing, []byte(name), []byte(setbatch.KeptPrefix+name))
}

// excuseLongCommit comes ahead of the marker if the commit may first have to run triggers, or a WITH HOLD cursor to its end.
// A cancel may then land at any moment, provided that a wait which it cuts short shows nobody anything.
func (s *Session) excuseLongCommit() {
	const cursor = effects.Acquires | effects.ForceMarker
	if w := s.w; w.flags&cursor == cursor || w.leavesDeferred() {
		if s.run(sqlLongCommit, exchange.Closing); w.exposures.Exposed() || w.flags&effects.Writes == 0 {
			s.run(sqlInterruptible, exchange.Closing)
		}
	}
}

// maxCommitNotices bounds the bytes of a commit's notices, which are held until its outcome is known.
const maxCommitNotices = 8 << 20

var warnNoticesDropped = failure.WithSeverity(wire.SeverityWarning,
	failure.New(failure.CodeWarning, "the notices of this commit exceed the proxy's limit of %d bytes, and the rest are dropped", maxCommitNotices))

// commitNotice takes one of those.
func (s *Session) commitNotice(msg []byte) {
	w := s.w
	if w.noticed > maxCommitNotices {
		return
	}
	if w.noticed += len(msg); w.noticed > maxCommitNotices {
		msg = warnNoticesDropped.Append(nil)
	}
	if w.backendBlock.CommitsQuery() {
		w.out.AddBeforeTag(msg)
	} else {
		w.out.Add(msg)
	}
	s.heard()
}

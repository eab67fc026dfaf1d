package relay

import (
	"slices"

	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/relay/startup"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Here the relay carries out what package startup says of RESET.

// restoration is what bears on when an attempt's snapshot is taken.
type restoration struct {
	putBack      startup.Restoration
	used         bool // it has sent another statement than FETCH or MOVE
	fetchedEarly bool // a query has written out the rows of a kept cursor, ahead of the snapshot
}

// keepsStartup reports whether statements may be sent. If not, the step must run again or the request has failed.
func (s *Session) keepsStartup(stmts []effects.Statement, bind []byte) bool {
	w := s.w
	if s.startup.Len() == 0 || w.Status() == wire.Failed || s.class.logins.Private() {
		return true
	}
	if len(stmts) == 1 && stmts[0].IsSet && stmts[0].Flags&effects.ResetsAll != 0 {
		if e := startup.RefusalOfResetAll(s.carrying(), s.class.logins.Startup()); e != nil {
			s.refuse(e)
			return false
		}
	}
	switch names, sure := s.class.resetLate.Resets(s.outline(), s.class.logins.Startup(), stmts, bind); {
	case names == nil:
		return true
	case s.pin == 0 && (!w.started || w.basis.Refusal(w.asRun()) == "" && w.flags&(commit.Markable|effects.Holds|effects.Opaque) == 0):
		if !s.caughtUp() {
			return false
		}
		if s.joinWithStartup(names); w.started {
			s.rerun()
		} else {
			s.release()
			w.forgetRoute()
		}
		return false
	case sure == "":
		return true
	case s.pin != 0 || w.flags&placing.Pinning != 0:
		s.refuse(startup.ErrTied(sure))
	case s.caughtUp():
		e := s.class.resetLate.Refuse(sure)
		if !w.commit.Covered() { // to leave the backend would make its outcome unknown, so the next transaction moves
			s.refuse(e)
			return false
		}
		s.joinWithStartup(names)
		s.fail(e)
	}
	return false
}

// restoreStartup follows a RESET with the values from the startup packet.
func (s *Session) restoreStartup(st *effects.Statement) {
	if !startup.Undoes(&s.startup, st) || !s.w.flight.Open() && !s.w.HasBlock() && !s.w.backendBlock.Wrapped() {
		return
	}
	s.w.putBack.Restore(s.carrying(), st, startup.Reset{
		Logins: s.class.logins.Startup(), Last: s.w.Script.Active() && !s.w.Script.Unfinished(), MayStartOver: s.mayStartOver(), Command: s.r.own.Of, Nothing: sqlNothing,
	})
}

// putBackBefore sends the values that have been put off, unless the statements can do without them.
func (s *Session) putBackBefore(stmts []effects.Statement, onlyParsed bool) {
	if r := &s.w.putBack; r.Owes() {
		r.PutBackBefore(s.carrying(), stmts, onlyParsed)
	}
}

// checkSnapshot starts the transaction over before its client could tell that a query has put a value back, or before it no longer can.
func (s *Session) checkSnapshot(stmts []effects.Statement) flow.Step {
	w := s.w
	if next := s.w.checkFetchedEarly(); next.Kind != flow.Proceed && effects.AnyQuery(stmts) {
		return next
	}
	if !w.putBack.TookSnapshot() || w.Status() == wire.Failed {
		return flow.Step{}
	}
	// A client that has had no reply cannot tell when within its request the snapshot was taken.
	tells := w.snapshot && w.journal.Told() && effects.AnyQuery(stmts) ||
		slices.ContainsFunc(stmts, func(st effects.Statement) bool { return block.PrecedesSnapshot(&st) })
	return w.putBack.Check(stmts, tells, s.mayStartOver(), s.pin != 0)
}

func (s *Session) mayStartOver() bool {
	return s.movable() && s.w.flags&commit.Markable == 0 && !s.w.journal.Dropped()
}

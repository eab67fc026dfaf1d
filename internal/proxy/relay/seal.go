package relay

import (
	"slices"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/seal"
	"holdfast/internal/proxy/relay/settings"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// This file reads the sequences that an attempt has drawn on, and holds its replies. Package seal says for how long.

func (s *Session) noteDraws(st *effects.Statement) {
	w := s.w
	if st.Namesakes {
		st = s.onItsPath(st)
		s.drawing().Note(st) // the path may have changed since its Bind
	}
	if st.Flags&effects.SetsSequence != 0 {
		s.r.seals.Setval(&w.draws, s.class.Database, !s.class.db.Analyzer().Builtin())
	}
	c := seal.Circumstances{Unseen: s.unseen(st), MayDefer: st.IsSet && w.mayDefer(), OpensCursor: settings.MayOpenCursor(st), Quiet: w.owesNoReply()}
	for _, p := range w.portals.FetchedBy(st) {
		c.ByPortal = c.ByPortal || slices.ContainsFunc(p.Query.Statements, func(st effects.Statement) bool {
			return len(st.Sequences) > 0 || st.Flags&effects.Decodes != 0 || st.Kind == effects.Execute || s.unseen(&st)
		})
	}
	w.draws.Run(st, c)
}

func (w *work) owesNoReply() bool { return w.flight.Asked() == 0 && w.out.Len() == 0 }

// askWithLastValues also reads the sequences that have been drawn on, and reports whether there was anything to ask.
func (s *Session) askWithLastValues(f probe.Facts) bool {
	if !s.w.draws.Unasked() {
		s.askFacts(f, 0)
		return f != 0
	}
	for _, oid := range s.w.draws.Ask() {
		s.askFacts(f|probe.LastValue|probe.SequenceState, oid)
		f = 0
	}
	return true
}

func (s *Session) gotLastValue(oid uint32, row *wire.Reader) {
	r, w, db := s.r, s.w, s.class.db
	allowed, value := row.Value(), row.Value()
	if w.draws.Answered(len(value) != 8 && allowed != nil && !exchange.IsTrue(allowed)); len(value) != 8 {
		if exchange.IsTrue(allowed) && slices.Contains(w.values.Kept(), oid) { // it has issued nothing since it was restarted
			s.fail(failure.NotReplayed(replay.SequenceBehind))
		}
		return
	}
	read := seal.ParseReading(s.class.Database, oid, value, row)
	if w.values.Behind(oid, read.Value, read.Of.Floor.Descends) {
		s.fail(failure.NotReplayed(replay.SequenceBehind))
		return
	}
	r.seals.Read(&w.draws, read, db.Changes(), db.Usable() && r.serving(), r.now, r.world)
}

// unsealed reports whether a failover could issue again a value that the attempt has drawn, and then hastens the round that prevents it.
func (s *Session) unsealed(shown bool) bool {
	r, w := s.r, s.w
	if !w.draws.Unsealed(&r.seals, w.flight.Pending() > 0) || !shown || !w.started || w.replica {
		return false
	}
	r.seals.Hasten(&w.draws, &r.frontier)
	return true
}

// awaitsSeal reports whether the session must wait before it answers, and then parks it.
func (s *Session) awaitsSeal() bool {
	s.w.assumeLateDraw() // an error may have cost it the check
	if s.w.draws.TellsSetval(s.w.flags) {
		s.class.db.Publish(control.SchemaChange{Setval: true}, func() {})
	}
	if !s.unsealed(s.w.draws.MayShow()) {
		return false
	}
	s.waitAtGate()
	return true
}

// sealOutput keeps the output so far from the client until its values are sealed.
func (s *Session) sealOutput() {
	if w := s.w; s.unsealed(true) {
		w.draws.HoldOutput(w.out.Unproven())
		w.out.Doubt(s.r.frontier.LazyTicket())
	}
}

// tendSeals ends the closed round once it is safe, and closes the next.
func (r *Relay) tendSeals() {
	if r.seals.Tend(&r.frontier, r.world) {
		r.openGate()
	}
	r.seals.Close(&r.frontier)
}

// assumeLateDraw has the output so far wait for the quorum, if it may show a value that no analysis knows of. What a replay only matches is not shown.
func (w *work) assumeLateDraw() {
	if w.draws.ShowsLate() && (w.journal.Unverified() < w.out.Len() || !w.journal.Verifying()) {
		w.draws.AssumeLate(w.flight.Pending() > 0)
	}
}

// publishedSetval reports whether every proxy has given up its reservations. If not, acknowledge runs again when they have.
func (s *Session) publishedSetval() bool {
	w := s.w
	if !w.draws.PublishesSetval(w.flags) {
		return true
	}
	var waiting waiter
	failed := w.commit.Failed() // a rollback must not wait for a primary that is gone
	if !failed {
		waiting = s.park(flow.ForTask)
		w.schema.AwaitFleet()
	}
	s.class.db.Publish(control.SchemaChange{Setval: true}, func() {
		if !failed && waiting.valid() {
			w.schema.FleetKnows()
			s.acknowledge()
		}
	})
	return failed
}

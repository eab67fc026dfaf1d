package relay

import (
	"encoding/binary"
	"slices"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// A sequence's advance is in the log, but nothing waits for that until a commit. So a
// new primary could issue again a value that an open transaction has been shown. The
// proxy therefore reads how far each such sequence has come, and a reply that may show
// the value waits until the quorum has the log of that time, unless a reservation covers it.
// While the statement runs, or once it has failed or been rolled back, there is no reading, and the reply always waits.

// maxReadAtOnce is the most sequences that are read after one request.
const maxReadAtOnce = 8

var anySequence = []uint32{0}

// draws is what an attempt has taken from sequences since it last answered its client.
type draws struct {
	unasked    []uint32
	byCursors  []uint32 // what a FETCH may draw on, for as long as the attempt lasts
	unanswered int      // readings that have been asked for
	unreadable bool     // the value of one cannot be read
	drew       bool     // at any time
	round      uint64   // that must be sealed before it shows a value; zero if none must
	heldFor    uint64   // the round on which its unproven output rests
	showsNone  bool     // that output is held only for the sake of currval
	setsBack   bool     // it may have called setval, and the other proxies have yet to be told
	justSet    bool     // and has not told them of the latest
	late       lateDraw
	rowsSince  bool // there have been rows, notices or errors since the first of them, which may show it
}

// sealRound is the draws of one stretch of time.
type sealRound struct {
	needed bool
	values map[*sequenceRoom]int64 // the latest that was read of each sequence
}

// seals is a round that gathers draws, and a closed one that waits for the quorum. Rounds are numbered from 1.
type seals struct {
	open, closed sealRound
	sealed       uint64       // the quorum has all the rounds up to this one
	awaited      uint64       // the latest that a reply has waited for
	ticket       route.Ticket // taken when it was closed
	upTo         control.LSN  // the end of the log by then; zero until that is known
	reserves
}

// join puts a draw that has been answered into the open round, and returns its number.
func (c *seals) join() uint64 {
	if c.open.needed = true; c.closed.needed {
		return c.sealed + 2
	}
	return c.sealed + 1
}

func (s *Session) noteDraws(st *effects.Statement) {
	w, sequences := s.w, st.Sequences
	if lock := effects.Locks | effects.NeedsBlock; st.Flags&lock == lock {
		w.unreadable, w.rowsSince = true, true // replicas learn of LOCK TABLE from the log too, and must have it before a later read
	}
	switch {
	case st.Flags&effects.SetsSequence != 0:
		s.noteSetval()
		sequences = anySequence
	case st.Namesakes: // to read another tenant's would lock it
		sequences = anySequence
	case s.unseen(st) && !effects.IsBare(st): // its own DDL may have given it any default, trigger or view
		sequences = anySequence
	case st.IsSet && len(st.Sets) == 0 && w.drew && w.mayDefer(): // SET CONSTRAINTS runs the triggers
		sequences = anySequence
	}
	if mayOpenCursor(st) {
		for _, oid := range sequences {
			if !slices.Contains(w.byCursors, oid) {
				w.byCursors = append(w.byCursors, oid)
			}
		}
	}
	if st.Fetches {
		sequences = slices.Concat(sequences, w.byCursors)
	}
	for _, p := range w.portals.fetchedBy(st) {
		if slices.ContainsFunc(p.query.Statements, s.mayDraw) {
			sequences = anySequence
		}
	}
	w.drawOn(sequences)
}

func (s *Session) mayDraw(st effects.Statement) bool {
	return len(st.Sequences) > 0 || st.Kind == effects.Execute || s.unseen(&st)
}

func (w *work) drawOn(sequences []uint32) {
	if len(sequences) > 0 && !w.unreadable && w.asked == 0 && w.out.Len() == 0 {
		w.rowsSince = false
	}
	for _, oid := range sequences {
		switch w.drew = true; {
		case slices.Contains(w.unasked, oid):
		case oid == 0 || len(w.unasked) == maxReadAtOnce:
			w.unreadable = true
		default:
			w.unasked = append(w.unasked, oid)
		}
	}
}

// noteRows follows a row, a notice or an error for the client.
func (d *draws) noteRows() {
	d.rowsSince = true
	d.late.reach(showsLateDraw)
}

// askWithLastValues also reads the sequences that have been drawn on, and reports whether there was anything to ask.
func (s *Session) askWithLastValues(f probe.Facts) bool {
	w := s.w
	if len(w.unasked) == 0 {
		s.askFacts(f, 0)
		return f != 0
	}
	for _, oid := range w.unasked {
		s.askFacts(f|probe.LastValue|probe.SequenceState, oid)
		f = 0
	}
	w.unanswered, w.unasked = w.unanswered+len(w.unasked), w.unasked[:0]
	return true
}

func (s *Session) gotLastValue(oid uint32, row *wire.Reader) {
	allowed, value := row.Value(), row.Value()
	s.w.unanswered--
	if len(value) != 8 {
		s.w.unreadable = s.w.unreadable || allowed != nil && !isTrue(allowed)
		if isTrue(allowed) && slices.Contains(s.w.values.Kept(), oid) { // it has issued nothing since it was restarted
			s.fail(failure.NotReplayed(replay.SequenceBehind))
		}
		return
	}
	c, n := &s.r.seals, int64(binary.BigEndian.Uint64(value))
	key := control.Reservation{Database: s.class.Database, Sequence: oid}
	if file, increment := row.Value(), row.Value(); len(file) == 4 && len(increment) == 8 {
		key.Floor.File, key.Floor.Descends = binary.BigEndian.Uint32(file), int64(binary.BigEndian.Uint64(increment)) < 0
	}
	if s.w.values.Behind(oid, n, key.Floor.Descends) {
		s.fail(failure.NotReplayed(replay.SequenceBehind))
		return
	}
	sequence, round := s.r.roomOf(key), c.join()
	if db := s.class.db; sequence.mayBeSetBack(n, db.changes) || !s.r.usable(db) || !s.r.serving() {
		c.dropAnchor(sequence)
		sequence.changes = db.changes
	}
	if c.open.values == nil {
		c.open.values = map[*sequenceRoom]int64{}
	}
	if c.open.values[sequence] = n; !s.r.covers(sequence, n) {
		s.w.round = round
	}
}

// unsealed reports whether a failover could issue again a value that the attempt has drawn, and then hastens the round that prevents it.
func (s *Session) unsealed(shown bool) bool {
	r, w, c := s.r, s.w, &s.r.seals
	if w.unreadable || w.unanswered > 0 || len(w.unasked) > 0 {
		if w.round = c.join(); w.pending == 0 { // or it may draw more
			w.unreadable, w.unanswered, w.unasked = false, 0, w.unasked[:0]
		}
	}
	if w.round <= c.sealed || !shown || !w.started || w.replica {
		return false
	}
	c.awaited = max(c.awaited, w.round)
	r.closeRound()
	return true
}

// awaitsSeal reports whether the session must wait before it answers, and then parks it.
func (s *Session) awaitsSeal() bool {
	s.w.assumeLateDraw() // an error may have cost it the check
	if s.tellOfSetval(); !s.unsealed(s.w.rowsSince) {
		return false
	}
	s.waitAtGate()
	return true
}

// sealOutput keeps the output so far from the client until its values are sealed.
func (s *Session) sealOutput() {
	if w := s.w; s.unsealed(true) {
		w.showsNone = !w.rowsSince && (w.showsNone || !w.out.Unproven())
		w.heldFor = w.round
		w.out.Doubt(s.r.frontier.LazyTicket())
	}
}

// tendSeals ends the closed round once it is safe, and closes the next.
func (r *Relay) tendSeals() {
	c, f := &r.seals, &r.frontier.Latest
	if _, answered := r.frontier.FreshAt(c.ticket); c.closed.needed && c.upTo == 0 && answered {
		c.upTo = f.Inserted
	}
	if c.upTo != 0 && c.upTo <= f.Safe {
		for sequence, n := range c.closed.values {
			sequence.anchor, sequence.anchored = n, true
			r.renewIfDue(sequence)
		}
		clear(c.closed.values)
		if c.closed.needed, c.upTo, c.sealed = false, 0, c.sealed+1; c.awaited >= c.sealed {
			r.openGate()
		}
	}
	r.closeRound()
}

func (r *Relay) closeRound() {
	if c := &r.seals; !c.closed.needed && c.open.needed {
		c.open, c.closed, c.ticket = c.closed, c.open, r.frontier.LazyTicket()
	}
}

// newEpoch forgets what was read of another history.
func (c *seals) newEpoch() {
	c.upTo, c.reserves, c.open.values, c.closed.values = 0, reserves{}, nil, nil
}

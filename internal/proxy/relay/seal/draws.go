package seal

import (
	"slices"

	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/effects"
)

// maxReadAtOnce is the most sequences that are read after one request.
const maxReadAtOnce = 8

// AnySequence stands for sequences that cannot be named.
var AnySequence = []uint32{0}

// Draws is what an attempt has taken from sequences since it last answered its client.
type Draws struct {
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

// Circumstances is what bears on a statement's draws, beside its analysis.
type Circumstances struct {
	Unseen      bool // it may use objects that its analysis knows nothing of
	MayDefer    bool // the transaction may have deferred triggers
	OpensCursor bool
	ByPortal    bool // it fetches from a portal that may draw
	Quiet       bool // the client is owed no reply yet, and has none waiting
}

// Run follows a statement that is being executed.
func (d *Draws) Run(st *effects.Statement, c Circumstances) {
	sequences := st.Sequences
	if lock := effects.Locks | effects.NeedsBlock; st.Flags&lock == lock {
		d.unreadable, d.rowsSince = true, true // replicas learn of LOCK TABLE from the log too, and must have it before a later read
	}
	switch {
	case st.Flags&effects.SetsSequence != 0:
		sequences = AnySequence
	case st.Flags&effects.Decodes != 0: // its rows too must wait until the quorum has the log so far
		sequences = AnySequence
	case st.Namesakes: // to read another tenant's would lock it
		sequences = AnySequence
	case c.Unseen && !effects.IsBare(st): // its own DDL may have given it any default, trigger or view
		sequences = AnySequence
	case st.IsSet && len(st.Sets) == 0 && d.drew && c.MayDefer: // SET CONSTRAINTS runs the triggers
		sequences = AnySequence
	}
	if c.OpensCursor {
		for _, oid := range sequences {
			if !slices.Contains(d.byCursors, oid) {
				d.byCursors = append(d.byCursors, oid)
			}
		}
	}
	if st.Fetches {
		sequences = slices.Concat(sequences, d.byCursors)
	}
	if c.ByPortal {
		sequences = AnySequence
	}
	d.drawOn(sequences, c.Quiet)
}

// RunCursors follows something that may run any of the attempt's cursors. quiet is as in Circumstances.
func (d *Draws) RunCursors(quiet bool) { d.drawOn(d.byCursors, quiet) }

func (d *Draws) drawOn(sequences []uint32, quiet bool) {
	if len(sequences) > 0 && !d.unreadable && quiet {
		d.rowsSince = false
	}
	for _, oid := range sequences {
		switch d.drew = true; {
		case slices.Contains(d.unasked, oid):
		case oid == 0 || len(d.unasked) == maxReadAtOnce:
			d.unreadable = true
		default:
			d.unasked = append(d.unasked, oid)
		}
	}
}

// NoteRows follows a row, a notice or an error for the client.
func (d *Draws) NoteRows() {
	d.rowsSince = true
	d.late.reach(showsLateDraw)
}

// NoteError follows an error that may tell of a value. At the commit, a deferred trigger may have drawn.
func (d *Draws) NoteError(atCommit bool) {
	d.rowsSince, d.unreadable = true, d.unreadable || d.drew && atCommit
}

// Drew reports whether the attempt has drawn at any time.
func (d *Draws) Drew() bool { return d.drew }

// MayShow reports whether its output may show a value.
func (d *Draws) MayShow() bool { return d.rowsSince }

// Unasked reports whether a sequence is yet to be read.
func (d *Draws) Unasked() bool { return len(d.unasked) > 0 }

// Ask returns the sequences that are to be read now. The result is valid until the next draw.
func (d *Draws) Ask() []uint32 {
	oids := d.unasked
	d.unanswered, d.unasked = d.unanswered+len(oids), oids[:0]
	return oids
}

// Answered follows the reply for one of those. denied says that the session may not read it.
func (d *Draws) Answered(denied bool) {
	d.unanswered, d.unreadable = d.unanswered-1, d.unreadable || denied
}

// AwaitLog has the attempt's output wait, as for a draw, until the quorum has the log so far.
func (d *Draws) AwaitLog(c *Rounds) { d.round, d.rowsSince = c.join(), true }

// Unsealed reports whether a failover could issue again a value that the attempt has drawn. running says that it may draw more.
func (d *Draws) Unsealed(c *Rounds, running bool) bool {
	if d.unreadable || d.unanswered > 0 || len(d.unasked) > 0 {
		if d.round = c.join(); !running {
			d.unreadable, d.unanswered, d.unasked = false, 0, d.unasked[:0]
		}
	}
	return d.round > c.sealed
}

// Hasten follows Unsealed, if a reply has to wait for that.
func (c *Rounds) Hasten(d *Draws, frontier *route.Frontier) {
	c.awaited = max(c.awaited, d.round)
	c.Close(frontier)
}

// HoldOutput says that the output so far waits for the attempt's round. unproven says that some of it was held already.
func (d *Draws) HoldOutput(unproven bool) {
	d.showsNone, d.heldFor = !d.rowsSince && (d.showsNone || !unproven), d.round
}

// Holds reports whether that round is yet to be sealed.
func (d *Draws) Holds(c *Rounds) bool { return d.heldFor > c.sealed }

// ShowsNone reports whether the output is held only for the sake of currval.
func (d *Draws) ShowsNone() bool { return d.showsNone }

package assess

import (
	"holdfast/internal/proxy/relay/blockread"
	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/cursors"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/relay/sight"
	"holdfast/internal/proxy/relay/tenure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/effects"
)

// transaction follows one through the log. It has no rule of its own: it gives the packages that decide in a proxy what the relay would.
type transaction struct {
	id       string // the virtual one, if the log has it
	block    bool
	snapshot bool // it is repeatable read or serializable
	queried  bool
	primary  bool // it has a statement that is no proven read
	flags    effects.Flags
	made     sight.Made
	commit   replay.Commit
	tenure   tenure.Tenure
	reads    blockread.Block

	queries, blockReads int // see Counts

	// The first statement at fault, of each kind.
	faults [kinds]fault
	drawn  fault // whether its replay could keep that value depends on the reply
}

type fault struct{ reason, statement string }

// statement is one with its text, and what it executes if it is an EXECUTE.
type statement struct {
	*effects.Statement
	body    []effects.Statement
	text    []byte
	catalog *effects.Analyzer
	lexing  effects.Lexing
}

func (t *transaction) blame(kind Kind, reason string, st *statement) {
	if t.faults[kind].reason == "" {
		t.faults[kind] = fault{reason, st.shape()}
	}
}

// noteQuery comes ahead of add. q is the statement's request.
func (t *transaction) noteQuery(q *effects.Query, st *statement) {
	if effects.TakesSnapshot(st.Statement) {
		t.queries++
	}
	if !t.block || effects.OpensBlock(st.Statement) {
		return
	}
	if t.reads.Note(q, q.Statements, 0); t.reads.Considers(0) && blockread.Detachable(q) != nil && !t.snapshot {
		t.blockReads++
	}
}

// add follows a statement that has succeeded.
func (t *transaction) add(st *statement) {
	t.primary = t.primary || !effects.ProvenRead(st.Statement)
	if st.Isolation != effects.DefaultIsolation {
		t.snapshot = st.Isolation == effects.Snapshot
	}
	if st.Kind == effects.Prepare || st.Frees != 0 {
		return
	}
	c := tenure.Statement{Statement: st.Statement, Body: st.body, InBlock: t.block, MeetsOwnDDL: t.flags&effects.Schema != 0}
	runs := c.Runs()
	c.AllFlags, c.Unknown = st.Flags|runs.Flags, sight.Unseen(runs, t.made.Redefined(t.flags, 0))
	flags := c.AllFlags | t.made.Beyond(runs, t.flags, 0, st.catalog)
	t.made.Add(runs, flags)
	t.flags, t.queried = t.flags|flags, t.queried || effects.TakesSnapshot(runs)
	t.commit.Run(commit.RiskOf(st.Statement, flags, t.block))

	pins := flags&placing.Pinning != 0 && (t.block || !tenure.HoldsCursor(runs) || !cursors.MayRunTwice(runs)) // the proxy keeps such a cursor itself
	if pins {
		t.blame(Pins, pinReason(runs), st)
	}
	// A lone read of which the client has seen nothing runs again at any level of isolation.
	run := replay.Run{Flags: t.flags, Read: !t.primary, Uncovered: !t.commit.Covered(), Snapshot: t.snapshot && t.queried && t.primary}
	if cause := new(replay.Basis).Bar(run); cause != "" {
		t.blame(NotReplayed, string(cause), st)
	}
	if reason := pinReason(runs); pins && reason != string(replay.AdvisoryLocks) { // those are taken again
		t.blame(NotReplayed, reason, st)
	}
	if !t.block {
		return // its client has been answered for nothing that a replay must repeat
	}
	switch on, tables := t.tenure.DependencyOf(c); {
	case on == effects.OnOwnRows:
	case on == effects.OnChance || tables == nil:
		t.blame(NotReplayed, string(replay.RiskOf(on)), st)
	default:
		t.blame(Contended, string(replay.RowsChanged), st)
	}
	t.tenure.Executing(runs)
	if t.drawn.reason == "" && len(runs.Sequences) > 0 && !runs.Keepable && st.returnsRows() {
		t.drawn = fault{drawnByCode, st.shape()}
	}
}

func pinReason(st *effects.Statement) string {
	switch {
	case st.Flags&effects.Opaque != 0:
		return string(replay.UnknownState)
	case st.Flags&effects.SessionLock != 0:
		return string(replay.AdvisoryLocks)
	case st.IsCursor:
		return string(replay.HeldCursors)
	}
	return string(replay.TemporaryTables)
}

// onReplica reports whether one would run all of it.
func (t *transaction) onReplica() bool { return !t.primary && !t.snapshot }

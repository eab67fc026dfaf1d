package tenure

import (
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/sqltext"
	"holdfast/internal/shared/wire"
)

// The same reply shows that a write did the same again only if it depends on its own rows alone.
// Once the client has been answered for one that depends on other rows, its transaction is replayed
// only if the old primary's history has no commit to their tables that the write did not see. After one that
// depends on chance it never is.

// longestSnapshot is of a few hundred open transactions.
const longestSnapshot = 2048

// dependencies is what an attempt's writes depend on.
type dependencies struct {
	weakest    effects.Dependency
	sight      control.Sight // of the first that depends on more than its own rows, or earlier
	tables     replay.Tables
	stored     freshStores
	restarting *effects.Statement // one that may have restarted sequences
	mayHold    bool               // a cursor WITH HOLD may have been declared

	suspended    map[string]bool // the portals that have more rows of some table to give
	suspendedIn  uint64          // the epoch of their backend
	lastRowsOwed bool            // one has ended in the present request
}

// Statement is one with what its analysis cannot tell.
type Statement struct {
	*effects.Statement
	Body        []effects.Statement // what it runs, if it is an EXECUTE
	AllFlags    effects.Flags       // with those of its body
	Unknown     bool                // what it runs may use objects that the catalog lacks
	InBlock     bool
	MeetsOwnDDL bool // it may use something that its transaction has changed
}

// Reader tells that of a session's statements.
type Reader interface {
	InContext(st *effects.Statement) Statement
	Unknown(st *effects.Statement) bool // it may use objects that the catalog lacks
}

// Runs returns its body, or else itself.
func (st Statement) Runs() *effects.Statement {
	if st.Body != nil {
		return &st.Body[0]
	}
	return st.Statement
}

// DependencyOf also returns the changes that would matter to it, or nil if any may.
func (d *dependencies) DependencyOf(c Statement) (effects.Dependency, []effects.TableChanges) {
	st := c.Statement
	if body := c.Body; body != nil {
		if st.Flags&effects.Schema != 0 { // CREATE TABLE AS, whose rows no reply shows and whose query was judged as a read
			return effects.OnChance, nil
		}
		switch {
		case body[0].Flags&effects.Writes == 0 && len(body[0].Sets) == 0:
		case st.ReadsRows: // in its arguments
			return max(st.Dependency, body[0].Dependency, effects.OnOtherRows), nil
		case st.Dependency == effects.OnChance && body[0].Into == "":
			return effects.OnChance, nil
		}
		st = &body[0]
	}
	on, tables := st.Dependency, st.RestsOn
	if d.stored.spoilsCount(st) {
		on, tables = st.IfCut.Dependency, st.IfCut.RestsOn
	}
	if c.Unknown {
		tables = nil
	}
	switch {
	case st.Kind == effects.Prepare:
		return effects.OnOwnRows, nil
	case d.stored.mayMislead(st):
		return effects.OnChance, nil
	case holdsRows(st) && c.InBlock:
		return max(on, effects.OnOtherRows), tables
	case st.Flags&(effects.Writes|effects.Schema) == effects.Writes && c.MeetsOwnDDL:
		return max(on, effects.OnOtherRows), nil // the catalog does not show what the transaction's own DDL has it set off
	}
	return on, tables
}

// Sending follows a statement that is more than a read.
func (d *dependencies) Sending(st *effects.Statement) {
	if st.Into != "" { // which need not come by Executing
		d.stored.add(st)
	}
	if st.Restarts {
		d.restarting = st
	}
}

// Executing follows a statement whose dependency has been taken.
func (d *dependencies) Executing(st *effects.Statement) {
	d.mayHold = d.mayHold || HoldsCursor(st)
	d.stored.add(st)
}

// MayHoldCursor reports whether a cursor WITH HOLD may have been declared.
func (d *dependencies) MayHoldCursor() bool { return d.mayHold }

// MayHaveRestarted reports whether sequences may have been restarted.
func (d *dependencies) MayHaveRestarted() bool { return d.restarting != nil }

// RestOn adds to what the attempt depends on. Any statement that is sent now sees every commit up to seen.
func (d *dependencies) RestOn(on effects.Dependency, tables []effects.TableChanges, seen control.LSN) {
	if on != effects.OnOwnRows {
		d.tables.Add(tables)
	}
	if d.weakest = max(d.weakest, on); d.weakest != effects.OnOwnRows && d.sight.To == 0 {
		d.sight.To = seen
	}
}

// Tables returns the changes that would matter to the attempt's writes, or nil if any may.
func (d *dependencies) Tables() []effects.TableChanges { return d.tables.List() }

// HeedsTime reports whether it matters to a replay if a statement is given the time as a parameter.
func HeedsTime(st *effects.Statement) bool { return chooses(st) || st.Flags&effects.Writes != 0 }

func chooses(st *effects.Statement) bool {
	return st.Fresh&effects.ChoosesByParameters != 0 || st.IfCut != nil || st.Dependency == effects.OnOtherRows
}

// Bound takes the parameters of such a statement, and reports whether they have it rest on chance.
// One such as 'now' or 'today' stores the time or chooses rows by it, as now() does.
func (d *dependencies) Bound(st *effects.Statement, values wire.Reader, unknown bool) (byChance bool) {
	for i := range values.Uint16() {
		if value := values.Value(); st.Timeless>>i&1 != 0 && !unknown || !sqltext.MayBeNow(value) {
			continue
		}
		d.stored.addBoundTime(st)
		byChance = chooses(st)
	}
	return byChance
}

// MissedSight notes that it is too late to find out what the statements so far have seen.
func (d *dependencies) MissedSight() { d.sight.To = max(d.sight.To, 1) }

// GotSnapshot takes the server's own account of it.
func (d *dependencies) GotSnapshot(text []byte) {
	if len(text) <= longestSnapshot {
		d.sight.Snapshot = string(text)
	}
}

package relay

import (
	"slices"

	"holdfast/internal/proxy/generated"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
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

	firstResting *effects.Query // on tables that are known, for the forecast
	writesBefore uint64

	suspended    map[string]bool // the portals that have more rows of some table to give
	suspendedIn  uint64          // the epoch of their backend
	lastRowsOwed bool            // one has ended in the present request
}

// dependencyOf also returns the changes that would matter to it, or nil if any may.
func (s *Session) dependencyOf(st *effects.Statement) (effects.Dependency, []effects.TableChanges) {
	w, named := s.w, st.Kind == effects.Execute
	if body := s.executes(st); body != nil {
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
	if st.IfCut != nil && w.stored.rankedBy(st, st.IfCut.RestsOn) { // another's row could make up for one of its own in the count
		on, tables = st.IfCut.Dependency, st.IfCut.RestsOn
	}
	if s.unseen(st) {
		tables = nil
	}
	switch own := &w.schema; {
	case st.Kind == effects.Prepare:
		return effects.OnOwnRows, nil
	case w.stored.mayMislead(st):
		return effects.OnChance, nil
	case holdsRows(st) && w.block:
		return max(on, effects.OnOtherRows), tables
	case st.Flags&(effects.Writes|effects.Schema) != effects.Writes || w.flags&effects.Schema == 0:
	case own.untold || named || w.query == nil || w.query.DependsOn(&own.changes):
		return max(on, effects.OnOtherRows), nil // the catalog does not show what the transaction's own DDL has it set off
	}
	return on, tables
}

// noteDependency records what a statement that is being executed depends on.
func (s *Session) noteDependency(st *effects.Statement) {
	w := s.w
	on, tables := s.dependencyOf(st)
	w.checkGuard(st)
	w.acted = w.acted || !effects.ProvenRead(st) || st.RunsCode
	w.mayHold = w.mayHold || holdsCursor(st)
	s.restOn(on, tables)
	w.stored.add(st)
	for _, p := range w.portals.fetchedBy(st) {
		if !p.sent && !provenReads(p.query.Statements) { // this runs it, and gives no count of its own
			s.restOn(effects.OnChance, nil)
		}
	}
}

// restOn adds to what the attempt depends on.
func (s *Session) restOn(on effects.Dependency, tables []effects.TableChanges) {
	w := s.w
	if on != effects.OnOwnRows {
		w.tables.Add(tables)
	}
	if w.weakest = max(w.weakest, on); w.weakest != effects.OnOwnRows && w.sight.To == 0 {
		w.sight.To = s.r.surelySeen()
	}
	if !w.block || on == effects.OnOwnRows {
		return
	}
	if s.watchTables(tables); on == effects.OnChance || tables == nil {
		s.listUnreplayable(replay.RiskOf(on))
	}
}

// noteBoundTime follows a Bind. A parameter such as 'now' or 'today' stores the time or chooses rows by it, as now() does.
func (s *Session) noteBoundTime(stmts []effects.Statement, bind []byte) {
	if len(stmts) != 1 {
		return
	}
	st := &stmts[0]
	chooses := st.Fresh&effects.ChoosesByParameters != 0 || st.IfCut != nil || st.Dependency == effects.OnOtherRows
	if !chooses && st.Flags&effects.Writes == 0 {
		return
	}
	values := parameters(bind)
	for i := range values.Uint16() {
		if !generated.MayBeRelativeTime(values.Value()) || st.Timeless>>i&1 != 0 && !s.unseen(st) {
			continue
		}
		if s.w.stored.addBoundTime(st); chooses {
			s.restOn(effects.OnChance, nil)
		}
	}
}

// surelySeen is a position up to which any statement that is sent now sees every commit.
func (r *Relay) surelySeen() control.LSN {
	return max(1, min(r.visibility.visible, r.frontier.Latest.Safe))
}

// snapshotFor comes ahead of the first write that rests on other rows. Without it, the commits of the last few milliseconds would count as unseen.
func (s *Session) snapshotFor(next []effects.Statement) probe.Facts {
	for i := range next {
		if on, _ := s.dependencyOf(&next[i]); s.w.sight.To == 0 && on == effects.OnOtherRows {
			return s.takeSight(&next[0])
		}
	}
	return 0
}

// takeSight notes which commits the next statement sees, and returns what to ask for that.
func (s *Session) takeSight(next *effects.Statement) probe.Facts {
	w := s.w
	if w.sight.To = s.r.surelySeen(); s.mayQueryAhead(next) {
		return probe.Snapshot
	}
	return 0
}

// mayQueryAhead reports whether a query for the sake of a replay may come before a statement.
func (s *Session) mayQueryAhead(next *effects.Statement) bool {
	w := s.w
	return w.block && w.status != wire.Failed && w.basis.Bar(w.asRun()) == "" && (w.snapshotTaken || next.ReadsRows || effects.TakesSnapshot(next))
}

// A portal that is suspended has rows yet to give, under the snapshot of its Bind. No digest vouches for those.

// foreseeSuspension comes ahead of a Bind, which the rest of the input follows.
func (s *Session) foreseeSuspension(stmts []effects.Statement, named bool, rest []byte) {
	if s.w.sight.To != 0 || len(stmts) != 1 || !stmts[0].ReadsRows && stmts[0].IfCut == nil {
		return
	}
	for msg := range wire.Messages(rest) {
		if body := wire.Body(msg); msg[0] == wire.Execute {
			if body.String(); !named && (body.Int32() == 0 || stmts[0].Flags&effects.Writes != 0 && stmts[0].IfCut == nil) {
				return
			}
		}
		if msg[0] != wire.Describe {
			break
		}
	}
	s.askFacts(s.takeSight(&stmts[0]), 0)
}

// noteSuspended follows the PortalSuspended of an Execute. A write has then run to its end, and its client may never have the count.
func (s *Session) noteSuspended(e *expect) {
	if len(e.fx) != 1 {
		return
	}
	w, st := s.w, &e.fx[0]
	if body := s.executes(st); body != nil {
		st = &body[0]
	} else if st.Kind == effects.Execute { // of a statement that is gone by now
		s.restOn(effects.OnChance, nil)
	}
	if st.IfCut != nil && s.unseen(st) {
		s.restOn(st.IfCut.Dependency, nil)
	} else if st.IfCut != nil {
		s.restOn(st.IfCut.Dependency, st.IfCut.RestsOn)
	}
	if st.ReadsRows {
		if w.suspended == nil {
			w.suspended = map[string]bool{}
		}
		w.suspended[e.name], w.suspendedIn = true, s.backend.id.Epoch
	}
}

// notePortalOver follows the end of a portal, or of whatever has replaced the unnamed one.
func (d *dependencies) notePortalOver(name string) {
	if d.suspended[name] {
		delete(d.suspended, name)
		d.lastRowsOwed = true
	}
}

// mayFetch comes just before an Execute is sent.
func (s *Session) mayFetch(name []byte, limit int) bool {
	w, p := s.w, s.w.portals.get(name)
	if cause := w.basis.FetchRefusal(); cause != "" && p != nil && p.sent && p.replayed {
		s.fail(failure.NotReplayed(cause))
		return false
	}
	if p != nil && p.sent || limit > 0 && (limit > 1 || len(name) > 0) {
		w.basis.FetchesInParts()
	}
	if p != nil {
		p.sent = true
	}
	if p != nil && limit > 0 && w.sight.To == 0 && slices.ContainsFunc(p.query.Statements, mayRestOnMoreIfCut) {
		w.sight.To = s.r.surelySeen()
	}
	if len(name) > 0 { // it may be a cursor's
		w.drawOn(w.byCursors)
	}
	return true
}

func mayRestOnMoreIfCut(st effects.Statement) bool {
	return st.IfCut != nil || st.Kind == effects.Execute
}

// fetchedBy returns those that a statement may read as cursors.
func (ps *portals) fetchedBy(st *effects.Statement) map[string]*portal {
	if !st.Fetches {
		return nil
	}
	return ps.named
}

// weighPortals comes when the attempt is thrown away. A client that may ask for more rows relies on the snapshot as on a lock.
func (w *work) weighPortals() {
	if len(w.suspended) == 0 && !w.lastRowsOwed || !w.journal.Told() || w.commit.Ending() && w.asked == 0 && !w.lastRowsOwed {
		return
	}
	if w.basis.Suspended(w.suspendedIn) {
		w.tables.Add(nil)
		w.sight.To = max(w.sight.To, 1)
	}
}

func (d *dependencies) gotSnapshot(text []byte) {
	if len(text) <= longestSnapshot {
		d.sight.Snapshot = string(text)
	}
}

// mustHaveSeen says which commits do not count against the transaction, if all others do.
func (w *work) mustHaveSeen() control.Sight {
	switch {
	case w.basis.Dependency() != effects.OnOwnRows && w.xid != 0:
		return control.Sight{To: w.sight.To, Snapshot: w.sight.Snapshot, Tables: w.tables.List()}
	case w.basis.Dependency() != effects.OnOwnRows:
		return w.sight
	case w.xid == 0: // the log does not show when it lost its locks, so any commit may have had them
		return control.Sight{To: w.heldAbove}
	}
	return control.Sight{}
}

package relay

import (
	"cmp"
	"slices"

	"holdfast/internal/control"
	"holdfast/internal/effects"
	"holdfast/internal/probe"
	"holdfast/internal/session"
	"holdfast/internal/wire"
)

// The same reply does not show that a write did the same again, unless its footing is firm.
// Once the client has been answered for one that rests on other rows, its transaction is replayed
// only if the old primary's history has no commit that the write did not see. After one that
// rests on chance it never is.

// longestSnapshot is of some tens of open transactions. Among so many, one is sure to commit.
const longestSnapshot = 400

var barredBy = [...]string{
	effects.Firm:     barredLocks,
	effects.OnData:   "another transaction may have changed rows that its writes depend on or that it has yet to fetch, or had its locks",
	effects.OnChance: "the rows that it wrote or locked were chosen by LIMIT, SKIP LOCKED, the time or chance",
}

var sqlSnapshot = session.Own(probe.Snapshot)

// ground is what an attempt's writes rest on.
type ground struct {
	sentFooting effects.Footing // the weakest
	sight       control.Sight   // of the first that is not firm, or earlier
	heldCursors
	namesUnsure bool   // a replay has sent writes since keptItsNames
	namesLook   uint64 // see awaitsNames
	serverPath

	suspended    map[string]bool // the portals that have more rows of some table to give
	suspendedIn  uint64          // the epoch of their backend
	lastRowsOwed bool            // one has ended in the present request
}

// serverPath is the search path of a session that has none of its own. A replay asks for it only if a change makes it matter.
type serverPath struct {
	pathWanted, pathAsked bool
	path                  string // empty if it is not known
}

var sqlSearchPath = session.Own("SHOW search_path")

func (s *Session) footingOf(st *effects.Statement) effects.Footing {
	w, named := s.w, st.Kind == effects.Execute
	if body := s.executes(st); body != nil {
		if st.Flags&effects.Schema != 0 { // CREATE TABLE AS, whose rows no reply shows and whose query was judged as a read
			return effects.OnChance
		}
		if st.ReadsRows && body[0].Flags&effects.Writes != 0 { // in its arguments
			return max(body[0].Footing, effects.OnData)
		}
		st = &body[0]
	}
	switch own := &w.schema; {
	case st.Kind == effects.Prepare:
		return effects.Firm
	case holdsRows(st) && w.block:
		return max(st.Footing, effects.OnData)
	case st.Flags&(effects.Writes|effects.Schema) != effects.Writes || w.flags&effects.Schema == 0:
	case own.untold || named || w.query == nil || w.query.DependsOn(&own.changes):
		return max(st.Footing, effects.OnData) // the catalog does not show what the transaction's own DDL has it set off
	}
	return st.Footing
}

// No lock keeps a function as it is, or keeps a table's name from coming to mean another, or a table from gaining a partition.

// firstRun is a statement other than a proven read, as its transaction first sent it.
type firstRun struct {
	query    *effects.Query
	text     []byte
	analyzer *effects.Analyzer
	anyPath  bool            // it may have run under another search path than the session's
	found    effects.Version // the latest in which its names are known to find the same tables
}

// keptRuns is the most for which room is kept after the transaction.
const keptRuns = 8

// runsOtherCode notes a statement that is being sent, and reports whether its replay may mean other objects.
func (s *Session) runsOtherCode(q *effects.Query) bool {
	if s.w.script.active {
		return s.noteFirstRun(q, s.w.script.text())
	}
	return s.noteFirstRun(q, s.w.text)
}

func (s *Session) noteFirstRun(q *effects.Query, text []byte) bool {
	w := s.w
	if w.lone || w.journal.Dropped() || provenReads(q.Statements) {
		return false
	}
	if w.firstRuns == nil {
		w.firstRuns = map[uint64]firstRun{}
	}
	first, ran := w.firstRuns[q.ShapeID]
	if !ran {
		first = firstRun{query: q, text: text, analyzer: s.class.db.analyzer}
	}
	first.anyPath = first.anyPath || w.delta.Touches(bearsOnPath) || !ran && slices.ContainsFunc(q.Statements, func(st effects.Statement) bool {
		return st.SetsAny || slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return bearsOnPath(set.Name) })
	})
	if w.firstRuns[q.ShapeID] = first; !ran || !w.journal.Verifying() {
		return false
	}
	w.namesUnsure, first.query = true, q
	return s.meansOther(first)
}

func bearsOnPath(name string) bool { return isPath(name) || session.Identity(name) }

func (s *Session) meansOther(first firstRun) bool {
	w, a := s.w, s.class.db.analyzer
	if (runsCode(first.query) || w.footing != effects.Firm) && a.NamesChangedSince(first.query, first.analyzer.Version()) {
		return true
	}
	if w.lockState == unlocked || first.found == a.Version() {
		return false
	}
	onPath := func(schema string) bool {
		path := cmp.Or(s.searchPath(), w.path)
		if path == "" && !first.anyPath {
			w.pathWanted = true
			return w.pathAsked // until then keptItsNames is still to come
		}
		return first.anyPath || s.leadsTo(path, schema)
	}
	if a.FindsOthers(first.query, first.text, first.analyzer, onPath) {
		return true
	}
	if w.pathAsked || !w.pathWanted {
		first.found = a.Version()
		w.firstRuns[first.query.ShapeID] = first
	}
	return false
}

// keptItsNames asks that again once a replay's statements have been judged again, since a new
// primary finds some changes only then. If it returns false, the session is waiting, or the transaction has failed.
func (s *Session) keptItsNames() bool {
	w := s.w
	if !w.namesUnsure {
		return true
	}
	if s.awaitsNames() {
		return false
	}
	for _, first := range w.firstRuns {
		if s.meansOther(first) {
			s.fail(errNotReplayed("a definition that it uses has changed since"))
			return false
		}
	}
	if w.pathWanted && !w.pathAsked {
		if w.pathAsked = true; w.takesQuestion() && !w.delta.Touches(bearsOnPath) {
			s.run(sqlSearchPath, support).reads = shownPath
		}
		return s.caughtUp() && s.keptItsNames()
	}
	w.namesUnsure = false
	return true
}

// takesQuestion reports whether the backend is in a transaction that has neither failed nor begun to end. Until a Sync, only an Execute shows that it is in one.
func (w *work) takesQuestion() bool {
	inside := w.block && w.backendStatus == wire.InBlock || w.implicit && w.backendStatus != wire.Failed
	return w.started && inside && !w.erred && !w.commit.Ending()
}

// awaitsNames has a new primary look at its schemas and roles, if it may not have yet. No check follows DDL to bring that about.
func (s *Session) awaitsNames() bool {
	w, db := s.w, s.class.db
	if w.lockState == unlocked || w.flags&effects.Schema == 0 || db.whole || db.analyzer.Builtin() {
		return false
	}
	if w.namesLook == 0 {
		w.namesLook = db.askLook(effects.Changes{}, "pg_namespace") // a look at any name will do
	}
	if w.lookAfter = max(w.lookAfter, w.namesLook); !s.r.catalogCurrent(db, w.namesLook) {
		return s.awaitsCatalog()
	}
	w.lookSince = 0
	return false
}

// noteFooting follows a statement that is being executed.
func (s *Session) noteFooting(st *effects.Statement) {
	w, footing := s.w, s.footingOf(st)
	w.acted = w.acted || !provenRead(st) || st.RunsCode
	// These may rest on no name of their own, and so have not come by runsOtherCode. keptItsNames acts on them.
	switch {
	case s.executes(st) != nil:
		target := s.statements.Get([]byte(st.Name))
		s.noteFirstRun(target.Query, target.Written())
	case st.Flags&effects.Schema == 0:
	case w.script.active:
		s.noteFirstRun(w.script.query, w.script.text())
	case w.executing != nil:
		s.noteFirstRun(w.executing.Query, w.executing.Written())
	}
	if w.mayHold = w.mayHold || holdsCursor(st); footing != effects.Firm {
		w.noteLeaning(st)
	}
	if w.sentFooting = max(w.sentFooting, footing); w.sentFooting != effects.Firm && w.sight.To == 0 {
		w.sight.To = s.r.surelySeen()
	}
	if w.block && st.Footing != effects.Firm && st.Kind != effects.Prepare {
		s.listUnreplayable(barredBy[st.Footing])
	}
}

// surelySeen is a position up to which any statement that is sent now sees every commit.
func (r *Relay) surelySeen() control.LSN {
	return max(1, min(r.visibility.visible, r.frontier.Latest.Safe))
}

// askSnapshot comes ahead of the first write that rests on other rows. Without it, the commits of the last few milliseconds would count as unseen.
func (s *Session) askSnapshot(next []effects.Statement) {
	s.askWriters(next)
	for i := range next {
		if s.w.sight.To == 0 && s.footingOf(&next[i]) == effects.OnData {
			s.takeSight(&next[0])
		}
	}
}

// takeSight notes which commits the next statement sees.
func (s *Session) takeSight(next *effects.Statement) {
	w := s.w
	if w.sight.To = s.r.surelySeen(); s.mayQueryAhead(next) {
		s.run(sqlSnapshot, support).reads = snapshotText
	}
}

// mayQueryAhead reports whether a query for the sake of a replay may come before a statement.
func (s *Session) mayQueryAhead(next *effects.Statement) bool {
	w := s.w
	return w.block && w.status != wire.Failed && w.barred() == "" && (w.snapshotTaken || next.ReadsRows || takesSnapshot(next))
}

// A portal that is suspended has rows yet to give, under the snapshot of its Bind. No digest vouches for those.

// foreseeSuspension comes ahead of a Bind, which the rest of the input follows.
func (s *Session) foreseeSuspension(stmts []effects.Statement, named bool, rest []byte) {
	if s.w.sight.To != 0 || len(stmts) != 1 || !stmts[0].ReadsRows {
		return
	}
	for msg := range wire.Messages(rest) {
		if body := wire.Body(msg); msg[0] == wire.Execute {
			if body.String(); !named && (body.Int32() == 0 || stmts[0].Flags&effects.Writes != 0) {
				return
			}
		}
		if msg[0] != wire.Describe {
			break
		}
	}
	s.takeSight(&stmts[0])
}

// noteSuspended follows the PortalSuspended of an Execute.
func (s *Session) noteSuspended(e *expect) {
	if w := s.w; len(e.fx) == 1 && e.fx[0].ReadsRows {
		if w.suspended == nil {
			w.suspended = map[string]bool{}
		}
		w.suspended[e.name], w.suspendedIn = true, s.backend.id.Epoch
	}
}

// notePortalOver follows the end of a portal, or of whatever has replaced the unnamed one.
func (g *ground) notePortalOver(name string) {
	if g.suspended[name] {
		delete(g.suspended, name)
		g.lastRowsOwed = true
	}
}

// fetching is how a transaction's client has used its portals. Drivers ask the unnamed one for a single row when
// they want no more. That does not hold up a replay, and only a request for its next row then fails.
type fetching struct {
	inParts   bool // it has asked for some rows in any other way
	forfeited bool // a replay has not kept the snapshots of its portals
}

// mayFetch comes just before an Execute is sent.
func (s *Session) mayFetch(name []byte, limit int) bool {
	w, p := s.w, s.w.portals.get(name)
	if p != nil && p.sent && p.replayed && w.forfeited {
		s.fail(errNotReplayed(barredBy[effects.OnData]))
		return false
	}
	w.inParts = w.inParts || p != nil && p.sent || limit > 0 && (limit > 1 || len(name) > 0)
	if p != nil {
		p.sent = true
	}
	return true
}

// weighPortals comes when the attempt is thrown away. A client that may ask for more rows relies on the snapshot as on a lock.
func (w *work) weighPortals() {
	if len(w.suspended) == 0 && !w.lastRowsOwed || !w.journal.Told() || w.commit.Ending() && w.asked == 0 && !w.lastRowsOwed {
		return
	}
	if !w.inParts {
		w.forfeited = true
		return
	}
	w.restsOnMore = true
	if w.footing, w.sight.To = max(w.footing, effects.OnData), max(w.sight.To, 1); w.lockState == unlocked {
		w.lockState, w.lockEpoch = locked, w.suspendedIn
	}
}

func (g *ground) gotSnapshot(text []byte) {
	if len(text) <= longestSnapshot {
		g.sight.Snapshot = string(text)
	}
}

// mustHaveSeen says which commits do not count against the transaction, if all others do.
func (w *work) mustHaveSeen() control.Sight {
	switch {
	case w.footing != effects.Firm && w.xid != 0:
		return w.narrow(w.sight)
	case w.footing != effects.Firm:
		return w.sight
	case w.xid == 0: // the log does not show when it lost its locks, so any commit may have had them
		return control.Sight{To: w.heldAbove}
	}
	return control.Sight{}
}

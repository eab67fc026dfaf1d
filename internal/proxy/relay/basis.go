package relay

import (
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/schemawatch"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// The transaction's replay.Basis decides whether it may be replayed. This file tells it what the attempt does, and what has changed around it.

// comparison is a replay's part in having its basis checked.
type comparison struct {
	owesComparison    bool                // it has sent writes since basisHolds
	comparisonRefresh schemawatch.Refresh // see awaitsSchema
	hasGuard          *effects.Statement  // the one that is about to be executed, if it does
	replayedNames     *replayedNames
}

// asRun sums the attempt up for its basis.
func (w *work) asRun() replay.Run {
	return replay.Run{
		Flags: w.flags, Dropped: w.journal.Dropped(), Read: w.read, Uncovered: !w.commit.Covered(), Verifying: w.journal.Verifying(),
		Snapshot: w.snapshot && w.executed && (!w.onlyReads || w.journal.Told()),
	}
}

// onlyReadItsSnapshot reports whether a block at repeatable read has nothing to commit. Its replies were proven before they
// were given, so it needs no server for its COMMIT. Nor would a server fail that of a serializable one that has not written.
func (w *work) onlyReadItsSnapshot() bool {
	const harmless = effects.PrimaryOnly | effects.NeedsBlock | effects.ReadsAnySetting | effects.TransactionTime | effects.SeesTimeout
	return w.snapshot && w.flags&^harmless == 0 && !w.erred && !w.hadError && !w.journal.Verifying() && !w.delta.Any(session.Outlasting)
}

func (db *database) environment() replay.Environment {
	return replay.Environment{Schema: db.analyzer, Settings: db.config.changes}
}

// noteBasis follows a statement that is being sent.
func (s *Session) noteBasis(st *effects.Statement) {
	w, db := s.w, s.class.db
	if w.options.follow(st); effects.ProvenRead(st) {
		return // its replies are all that it does
	}
	s.noteWrites(st)
	if st.Into != "" { // which need not come by noteDependency
		w.stored.add(st)
	}
	if st.Restarts {
		w.restarting = st
	}
	if w.basis.Sent(st, db.environment()); !w.journal.Verifying() || !w.basis.Relied() {
		return
	}
	// A new primary has yet to read its catalog. It is asked for the changes that were under way, and any refresh reads the schemas and roles.
	if w.owesComparison = true; w.comparisonRefresh == 0 && !db.whole && !db.analyzer.Builtin() {
		w.comparisonRefresh = db.refreshes.Request(db.changing, "pg_namespace")
	}
	s.noteReplayedNames(st)
	for name, changed := range db.config.changedAt {
		if changed > w.basis.First().Settings && s.dependsOnServers(st, name) {
			w.basis.Misread()
		}
	}
}

// dependsOnServers reports whether what a statement stores may depend on the server's value of a setting.
func (s *Session) dependsOnServers(st *effects.Statement, name string) bool {
	_, fromLogin := s.class.loginValue(name) // to which RESET returns
	own, _ := s.settings.Get(name)
	names := func(set effects.Setting) bool { return set.Name == name || set.Param != 0 }
	mayReset := s.w.delta.Touches(func(changed string) bool { return changed == name || changed == "" }) ||
		st.SetsAny || st.Flags&(effects.ResetsAll|effects.Opaque) != 0 || slices.ContainsFunc(st.Sets, names)
	switch {
	case onlyObserves(name), fromLogin, s.startup.Has(name), own != "" && own != session.Blank && !mayReset:
		return false
	case !strings.Contains(name, "."):
		return slices.Contains(probe.StoringSettings, name) || slices.Contains(st.GetsOwn, name)
	case !s.class.db.analyzer.Inert(name):
		return true
	}
	return st.Flags&effects.ReadsAnySetting != 0 || s.unseen(st) || slices.ContainsFunc(st.Gets, names)
}

// skipsCatalog reports whether a request that has had its replies need not wait for the catalog.
//
// A new primary can take far longer to read its catalog than a replay takes, and the fleet waits for the replays' locks.
// So a replay waits for the catalog only after its last statement, and by then it no longer counts as behind.
// One whose replies differ still does, since it may run again and keep more generated values.
func (s *Session) skipsCatalog() bool {
	const ready = wire.HeaderSize + 1 // which the proxy is yet to add
	w := s.w
	if w.basis.Locks() != replay.Regaining || w.caughtUp != 0 || w.pending > 0 || !w.block || w.backendStatus == wire.Idle || w.commit.Ending() {
		return false
	}
	left := w.journal.Unverified() - w.out.Len() // of what its client has had
	if (left == ready || left <= 0) && w.journal.WouldVerify(wire.AppendReady(slices.Clip(w.out.Bytes()), w.backendStatus)) {
		w.caughtUp = s.r.frontier.Ticket()
	}
	return left > ready
}

// basisHolds comes when a replay has had its replies. If it returns false, the session is waiting, or the transaction has failed.
func (s *Session) basisHolds() bool {
	w := s.w
	if !w.owesComparison || s.skipsCatalog() {
		return true
	}
	if s.awaitsSchema() {
		return false
	}
	s.compareNames()
	if cause := w.basis.Outdated(); cause != "" {
		s.fail(failure.NotReplayed(cause))
		return false
	}
	w.owesComparison = false
	return true
}

// awaitsSchema reports whether the refresh that noteBasis asked for is still to come, and then parks the session.
func (s *Session) awaitsSchema() bool {
	w := s.w
	if w.comparisonRefresh == 0 {
		return false
	}
	if w.refreshAfter = max(w.refreshAfter, w.comparisonRefresh); !s.r.catalogCurrent(s.class.db, w.comparisonRefresh) {
		return s.awaitsCatalog()
	}
	w.refreshSince = 0
	return false
}

// serverConfig follows the settings of one primary after another.
type serverConfig struct {
	values    control.ServerSettings
	changes   uint64
	changedAt map[string]uint64 // the count of changes when each setting last had one
}

func (c *serverConfig) take(now control.ServerSettings) {
	if now == nil {
		return
	}
	was := c.values
	if c.values = now; was == nil {
		c.changedAt = map[string]uint64{}
		return
	}
	for _, settings := range [...]control.ServerSettings{was, now} {
		for name := range settings {
			if was[name] != now[name] {
				c.changes++
				c.changedAt[name] = c.changes
			}
		}
	}
}

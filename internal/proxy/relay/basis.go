package relay

import (
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/forecast"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/sight"
	"holdfast/internal/proxy/relay/tenure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/route"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// The transaction's replay.Basis decides whether it may be replayed. This file tells it what the attempt does, and what has changed around it.

// asRun sums the attempt up for its basis.
func (w *work) asRun() replay.Run {
	return replay.Run{
		Flags: w.flags, Dropped: w.journal.Dropped(), Read: w.plan.Read(), Uncovered: !w.commit.Covered(), Verifying: w.journal.Verifying(),
		Snapshot: w.snapshot && w.executed && (!w.plan.OnlyReads() || w.journal.Told()),
	}
}

// onlyReadItsSnapshot reports whether a block at repeatable read has nothing to commit. Its replies were proven before they
// were given, so it needs no server for its COMMIT. Nor would a server fail that of a serializable one that has not written.
func (w *work) onlyReadItsSnapshot() bool {
	const harmless = effects.PrimaryOnly | effects.NeedsBlock | effects.ReadsAnySetting | effects.TransactionTime | effects.SeesTimeout
	return w.snapshot && w.flags&^harmless == 0 && !w.erred && !w.hadError && !w.journal.Verifying() && !w.delta.Any(session.Outlasting)
}

func (db *database) environment() replay.Environment {
	return replay.Environment{Schema: db.Analyzer(), Settings: db.config.Changes()}
}

// noteBasis follows a statement that is being sent.
func (s *Session) noteBasis(st *effects.Statement) {
	w, db := s.w, s.class.db
	if w.FollowOptions(st); effects.ProvenRead(st) {
		return // its replies are all that it does
	}
	s.r.forecast.Writes(forecast.Client{Database: s.class.Database, PID: s.key.PID}, st)
	w.tenure.Sending(st)
	if w.basis.Sent(st, db.environment()); !w.journal.Verifying() || !w.basis.Relied() {
		return
	}
	// A new primary has yet to read its catalog. It is asked for the changes that were under way, and any refresh reads the schemas and roles.
	if w.tenure.Refresh() == 0 && !db.Whole() && !db.Analyzer().Builtin() {
		w.tenure.Requested(db.Refreshes().Request(*db.Changing(), "pg_namespace"))
	}
	text := w.judgement.Text()
	if w.Script.Active() {
		text = w.running()
	}
	var prepared *effects.Query
	if s.executes(st) != nil {
		prepared = s.statements.Get([]byte(st.Name)).Query
	}
	w.tenure.Replayed(st, w.query, text, prepared, st.Unseen && !w.made.IsPlain(st))
	s.compareNames()
	for name := range db.config.ChangedSince(w.basis.First().Settings) {
		_, fromLogin := s.class.logins.Value(name) // to which RESET returns
		own, _ := s.settings.Get(name)
		if !outline.OnlyObserves(name) && !fromLogin && !s.startup.Has(name) && tenure.DependsOnServers(st, name, own, &w.delta, db.Analyzer(), s.unseen(st)) {
			w.basis.Misread()
		}
	}
}

// compareNames holds a replay's statements against the catalog that is at hand.
func (s *Session) compareNames() {
	s.w.tenure.CompareNames(&s.w.basis, s.class.db.Analyzer(), func(schema string) bool {
		path := s.class.db.orDefaultPath(s.searchPath())
		return path == "" || sight.LeadsTo(&s.class.logins, &s.settings, path, schema)
	})
}

// skipsCatalog reports whether a request that has had its replies need not wait for the catalog.
func (w *work) skipsCatalog(frontier *route.Frontier) bool {
	return w.caughtUp.Behind(&w.basis) && w.flight.Pending() == 0 && w.HasBlock() && w.backendStatus != wire.Idle && !w.commit.Ending() &&
		w.caughtUp.SkipsCatalog(&w.journal, w.out.Bytes(), w.backendStatus, frontier)
}

// basisHolds comes when a replay has had its replies. If it returns false, the session is waiting, or the transaction has failed.
func (s *Session) basisHolds() bool {
	w := s.w
	if !w.tenure.OwesComparison() || s.w.skipsCatalog(&s.r.frontier) {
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
	w.tenure.Compared()
	return true
}

// awaitsSchema reports whether the refresh that noteBasis asked for is still to come, and then parks the session.
func (s *Session) awaitsSchema() bool {
	w := s.w
	if w.tenure.Refresh() == 0 {
		return false
	}
	if w.judgement.AlsoAwait(w.tenure.Refresh()); !s.class.db.Current(w.tenure.Refresh()) {
		return s.awaitsCatalog()
	}
	w.judgement.Waited()
	return false
}

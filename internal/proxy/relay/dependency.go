package relay

import (
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/tenure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// The attempt's tenure.Tenure knows what its writes rest on. This file shows it the statements, and asks the server what it wants to know.

// statementReader is a session as a tenure.Reader.
type statementReader Session

func (r *statementReader) Unknown(st *effects.Statement) bool { return (*Session)(r).unseen(st) }

func (r *statementReader) InContext(st *effects.Statement) tenure.Statement {
	s, w := (*Session)(r), r.w
	c := tenure.Statement{Statement: st, Body: s.executes(st), AllFlags: s.flagsOf(st), InBlock: w.HasBlock()}
	c.Unknown = s.unseen(c.Runs())
	c.MeetsOwnDDL = w.flags&effects.Schema != 0 && (w.schema.Untold() || st.Kind == effects.Execute || w.query == nil || w.schema.Affects(w.query))
	return c
}

// noteDependency records what a statement that is being executed depends on.
func (s *Session) noteDependency(st *effects.Statement) {
	w := s.w
	on, tables := w.tenure.DependencyOf((*statementReader)(s).InContext(st))
	w.tenure.CheckGuard(st, &w.basis, w.journal.Verifying())
	w.history.Executes(effects.ProvenRead(st) && !st.RunsCode)
	s.restOn(on, tables)
	w.tenure.Executing(st)
	for _, p := range w.portals.FetchedBy(st) {
		if !p.Sent() && !effects.ProvenReads(p.Query.Statements) { // this runs it, and gives no count of its own
			s.restOn(effects.OnChance, nil)
		}
	}
}

// restOn adds to what the attempt depends on.
func (s *Session) restOn(on effects.Dependency, tables []effects.TableChanges) {
	w := s.w
	w.tenure.RestOn(on, tables, s.r.surelySeen())
	if !w.HasBlock() || on == effects.OnOwnRows {
		return
	}
	if s.r.forecast.Watch(&w.resting, s.class.Database, w.query, tables); on == effects.OnChance || tables == nil {
		s.listUnreplayable(replay.RiskOf(on))
	}
}

// surelySeen is a position up to which any statement that is sent now sees every commit.
func (r *Relay) surelySeen() control.LSN {
	return max(1, min(r.visibility.Visible(), r.frontier.Latest.Safe))
}

// noteSuspended follows the PortalSuspended of an Execute.
func (s *Session) noteSuspended(e *expect) {
	if len(e.fx) == 1 && tenure.Cut((*statementReader)(s).InContext(&e.fx[0]), s.restOn) {
		s.w.tenure.Suspended(e.name, s.backend.id.Epoch)
	}
}

// noteUnrun comes at the end of a request. A portal that it leaves bound has its snapshot, and all of its rows yet to give.
func (s *Session) noteUnrun() {
	w := s.w
	note := func(name string, p *portal) {
		if p.Statement != nil && !p.Sent() && !p.Local && p.Delegated == nil && s.backend != nil && len(p.Query.Statements) == 1 && p.Query.Statements[0].ReadsRows {
			w.basis.FetchesInParts()
			w.tenure.Suspended(name, s.backend.id.Epoch)
		}
	}
	note("", w.portals.Unnamed())
	for name, p := range w.portals.Named() {
		note(name, p)
	}
}

// checkFetch comes just before an Execute is sent. seen is from surelySeen.
func (w *work) checkFetch(name []byte, limit int, seen control.LSN) flow.Step {
	p := w.portals.Get(name)
	if cause := w.basis.FetchRefusal(); cause != "" && p != nil && p.Sent() && p.Replayed {
		return flow.GiveUpWith(failure.NotReplayed(cause))
	}
	if p != nil && p.Sent() || limit > 0 && (limit > 1 || len(name) > 0) {
		w.basis.FetchesInParts()
	}
	if p != nil {
		p.Execute()
	}
	if p != nil && limit > 0 {
		w.tenure.MayCut(p.Query.Statements, seen)
	}
	if len(name) > 0 { // it may be a cursor's
		w.draws.RunCursors(w.owesNoReply())
	}
	return flow.Step{}
}

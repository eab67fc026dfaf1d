package relay

import (
	"slices"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A Query goes whole if one of its EXECUTEs leads to the message's text or time. The backend is first given each statement that it names.

// joinsExecuted follows the analysis of a Query that has yet to begin. If it returns false, the session is waiting or the request has failed.
func joinsExecuted(s *Session) bool {
	c := &s.w.Script
	stmts := c.Query().Statements
	if len(stmts) < 2 || !slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Kind == effects.Execute }) {
		return true
	}
	var names []string
	shows, known, listed, clocks := false, effects.KeepsPrepared(stmts), map[string]bool{}, map[string]effects.Clocks{}
	for i := range stmts {
		st := &stmts[i]
		if st.Kind != effects.Execute || listed[st.Name] {
			continue
		}
		target := s.statements.Get([]byte(st.Name))
		if listed[st.Name] = true; target == nil {
			known = false
			continue
		}
		if !s.stillHolds(target) && s.effectsOf(target) == nil {
			return false
		}
		body := s.executes(st)
		names, shows = append(names, st.Name), shows || effects.ShowsText(body)
		if body != nil {
			clocks[st.Name] = body[0].Clocks
		}
		known = known && body != nil && !effects.AnyOf(body, effects.Opaque) && target.Parsed.Lexing == s.told.Lexing
	}
	s.w.judgement.LookUp(c.Text())
	if first, last := effects.OneTime(stmts, clocks); !shows && first == last {
		return true
	}
	if !shows && !effects.ShowsText(stmts) && !effects.FollowedWhole(stmts) {
		s.refuse(errUnfollowed)
		return false
	}
	text := effects.KeptWhole(c.Text())
	for _, name := range names {
		target := s.statements.Get([]byte(name))
		text = s.class.db.Analyzer().AppendExecuted(text, target.Written(), target.Types, target.Parsed.Lexing)
	}
	lexing := lexingOf(s)
	if known {
		lexing = effects.ExecutedCaller.Into(lexing)
	}
	whole := analyzeAs(s, text, lexing)
	switch {
	case whole == nil:
		return false
	case s.w.Status() != wire.Failed:
		c.Join(whole, names)
	case slices.Contains([]effects.Kind{effects.Commit, effects.Rollback, effects.RollbackTo}, stmts[0].Kind):
		s.refuse(errTextNeedsCut) // a failed block can be given no statement
		return false
	}
	return true
}

// supplyExecuted is supply for such a Query.
func supplyExecuted(s *Session) bool {
	c, ready := &s.w.Script, true
	if c.Executed() == nil || s.w.supplied {
		return true
	}
	mirror := func(exchange.Role) {
		for _, name := range c.Executed() {
			target := s.statements.Get([]byte(name))
			ready = ready && (target == nil || s.keptItsColumns(target) && s.mirrorToRun(name, target))
		}
	}
	if (effects.StartsWith(c.Query(), "begin") || effects.StartsWith(c.Query(), "start")) && s.w.changedShape == nil {
		s.runAheadOf(c.Query().Statements, mirror) // its own block must find no snapshot taken, and a failure here leaves a failed one
	} else {
		mirror(exchange.Support)
	}
	s.w.supplied = ready
	return ready
}

package relay

import (
	"cmp"

	"holdfast/internal/proxy/relay/cursors"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/frontend"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// cursorCommand is command for a session with kept cursors. p is the portal that is being executed, if any, for that many rows.
func (s *Session) cursorCommand(q *effects.Query, stmts []effects.Statement, more bool, p *portal, limit int) (handled, done bool) {
	if p != nil && p.Fetched() != nil {
		return true, s.take(s.w.checkUsable()) && s.answerFetch(p.Fetched(), limit)
	}
	if !s.cursors.Any() || len(stmts) != 1 {
		return false, false
	}
	command, c := s.cursors.CommandOn(stmts, s.commandText(), s.told.Lexing)
	switch {
	case c == nil && command.Verb != effects.CloseAllCursors:
		return false, false
	case !s.take(s.w.checkUsable()):
		return true, false
	case command.Verb == effects.CloseAllCursors:
		s.cursors.CloseAll()
		return false, false // the backend may have more
	case command.Verb == effects.DeclareCursor && stmts[0].Flags&effects.NeedsBlock != 0 && s.w.standsAlone():
		return false, false // the server refuses it before it looks at the name
	case command.Verb == effects.DeclareCursor:
		s.refuse(cursors.Duplicate(c.Name))
		return true, false
	case command.Verb == effects.CloseCursor:
		if w := s.w; w.HasBlock() && !w.snapshotTaken && !c.Returned {
			if !s.take(s.w.checkFetchedEarly()) || !s.join(q, more) {
				return true, false
			}
			s.takeSnapshot()
			w.putBack.Query()
		}
		if s.cursors.Close(c.Name); c.Returned {
			return false, false
		}
		s.complete(string(command.Verb))
		return true, true
	case !s.roomToFetch():
		return true, false
	}
	answer := s.fetch(q, more, c, command, p.ResultFormats())
	switch {
	case answer == nil:
		return true, false
	case p != nil:
		p.Fetch(answer, command.Verb == effects.MoveCursor)
	case command.Verb == effects.FetchCursor:
		s.w.out.Add(c.Description)
	}
	return true, s.answerFetch(answer, limit)
}

// roomToFetch reports whether the client has taken most of the earlier replies, and else waits for that. One request can fetch the same rows any number of times.
func (s *Session) roomToFetch() bool {
	if s.w.out.Len() > highWater && (!s.caughtUp() || !s.mayAnswer() || !s.deliver()) {
		return false
	}
	full := s.client.Buffered() > highWater
	if full {
		s.park(flow.ForRoom)
	}
	return !full
}

// fetch moves a cursor. If it returns nil, the session is waiting or the request has failed.
func (s *Session) fetch(q *effects.Query, more bool, c *session.Cursor, command effects.CursorCommand, formats []byte) *cursors.Answer {
	if c.Failed {
		s.refuse(failure.PortalDone([]byte(c.Name)))
		return nil
	}
	answer := cursors.Fetch(c, command)
	if len(answer.Rows()) > 0 && !s.writtenOut(q, more, c.Result, answer, formats) {
		return nil
	}
	if e := s.cursors.Moved(c); e != nil {
		s.refuse(e)
		return nil
	}
	return answer
}

func (s *Session) answerFetch(answer *cursors.Answer, limit int) bool {
	rows, tag := answer.Give(limit)
	for _, row := range rows {
		s.w.out.Add(row)
	}
	if tag == "" {
		s.answer(wire.PortalSuspended)
	} else {
		s.complete(tag)
	}
	return true
}

// describeCursor answers a Describe of a kept cursor, or of a FETCH from one. It reports whether the message is that.
func (s *Session) describeCursor(msg []byte, kind byte, name []byte) bool {
	w := s.w
	c, formats := s.cursors.Described(kind, name, s.statements.Get(name), w.portals.Get(name), s.told.Lexing)
	if c == nil {
		return false
	}
	if !s.take(s.w.checkUsable()) {
		return true
	}
	description := cursors.Describe(c.Result, formats)
	if w.Consume(len(msg)); kind == 'S' {
		w.out.Add(frontend.DescribeNoParameters)
	}
	w.out.Add(description)
	s.deliverLocal()
	return true
}

// executeCursor answers an Execute that names a kept cursor as its portal. It reports whether the message does.
func (s *Session) executeCursor(msg, name []byte, limit int) bool {
	c, kept := s.cursors.Get(string(name))
	if !kept || !s.take(s.w.checkUsable()) {
		return kept
	}
	command := effects.CursorCommand{Verb: effects.FetchCursor, Count: cmp.Or(max(limit, 0), effects.AllRows)}
	if answer := s.fetch(nil, false, &c, command, frontend.NoParameters); answer != nil {
		s.w.Consume(len(msg))
		answer.ForExecute()
		s.answerFetch(answer, limit)
	}
	return true
}

// writtenOut gives an answer its rows as the client is to have them. If it returns false, the session is waiting or the request has failed.
func (s *Session) writtenOut(q *effects.Query, more bool, result *session.Result, answer *cursors.Answer, formats []byte) bool {
	recodes := s.reported().Lexing.Encoding != result.Encoding || cursors.MayRecode(&s.w.delta, &s.settings, &s.startup)
	switch need := s.w.holdings.output.Shape(answer, result, formats, recodes); {
	case need == cursors.Nothing:
		return true
	case need == cursors.Encoding:
		s.refuse(cursors.ErrEncoding)
	case !s.join(q, more):
	case need == cursors.Show:
		cursors.AskShaping((*sender)(s), result)
		s.caughtUp()
	default:
		cursors.ReadBack((*sender)(s), "", result, answer.Rows(), formats, exchange.Support, exchange.RewrittenRows)
		s.giveUpSnapshot()
		s.caughtUp()
	}
	return false
}

var sqlBeginAgain = session.Own("COMMIT AND CHAIN")

// giveUpSnapshot follows the query that writes rows out, which has taken one where a FETCH takes none.
func (s *Session) giveUpSnapshot() {
	switch w := s.w; {
	case !w.HasBlock() || w.putBack.Queried() || w.snapshotTaken:
	case w.used || w.delta.Len() > 0 || s.pin&session.HeldCursors != 0:
		w.fetchedEarly = true
	default: // the backend's block has done nothing else
		s.run(sqlBeginAgain, exchange.Support)
	}
}

// checkFetchedEarly comes before a statement for which the server takes the snapshot.
func (w *work) checkFetchedEarly() flow.Step {
	if w.fetchedEarly && w.snapshot && !w.putBack.Queried() && w.Status() != wire.Failed && w.journal.Told() {
		return flow.RefuseWith(cursors.ErrFetchedEarly)
	}
	return flow.Step{}
}

package relay

import (
	"bytes"
	"cmp"
	"fmt"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// The proxy answers FETCH, MOVE and CLOSE for the cursors that it keeps.

// keptCursors is a session's. No rollback moves a cursor back, but a replay must, and so must the loss of replies that its client never had.
type keptCursors struct {
	now           session.Cursors
	start         session.Cursors // of the transaction
	offered, told session.Cursors // with the replies that are set aside for the client, and given to it
	charged       int

	lent session.Cursors // declared on the backend within the transaction, while nothing can have moved or closed them there
}

func (k *keptCursors) all() session.Cursors {
	if k == nil {
		return nil
	}
	return k.now
}

// settleCursors comes between transactions.
func (s *Session) settleCursors() {
	k := s.cursors
	if len(k.all()) == 0 {
		s.dropCursors()
		return
	}
	size := k.now.Size()
	s.r.cursors.bytes += size - k.charged
	*k = keptCursors{k.now, k.now, k.now, k.now, size, nil}
}

func (s *Session) dropCursors() {
	if s.cursors != nil {
		s.r.cursors.bytes, s.cursors = s.r.cursors.bytes-s.cursors.charged, nil
	}
}

const codeDuplicateCursor = "42P03"

var (
	errNoScroll = &wire.Error{
		Severity: wire.SeverityError, Code: failure.CodeNotRunnable, Message: "cursor can only scan forward", Hint: "Declare it with SCROLL option to enable backward scan.",
	}
	errCursorEncoding = failure.Explained(failure.New(failure.CodeUnsupported, "a held cursor cannot be fetched in another client encoding than it was declared in"),
		"The cursor has not moved. The proxy keeps its rows.", "Set the encoding back, or declare the cursor again.")
)

// commandOn reads a statement, and returns the kept cursor that it is about, if any.
func (s *Session) commandOn(stmts []effects.Statement, text []byte) (effects.CursorCommand, *session.Cursor) {
	if s.cursors == nil || len(stmts) != 1 {
		return effects.CursorCommand{}, nil
	}
	command := stmts[0].CursorCommand(text, s.told.Lexing)
	if c, kept := s.cursors.now.Get(command.Name); kept && command.Verb != "" {
		return command, &c
	}
	return command, nil
}

// fetched is the answer to a command.
type fetched struct {
	rows  [][]byte
	tag   string // without its count
	moved int
}

// cursorCommand is command for a session with kept cursors. p is the portal that is being executed, if any, for that many rows.
func (s *Session) cursorCommand(q *effects.Query, stmts []effects.Statement, more bool, p *portal, limit int) (handled, done bool) {
	if p != nil && p.fetched != nil {
		return true, s.usable() && s.answerFetch(p.fetched, limit)
	}
	if s.cursors == nil || len(stmts) != 1 {
		return false, false
	}
	k := s.cursors
	command, c := s.commandOn(stmts, s.commandText())
	switch {
	case c == nil && command.Verb != effects.CloseAllCursors:
		return false, false
	case !s.usable():
		return true, false
	case command.Verb == effects.CloseAllCursors:
		k.now = nil
		return false, false // the backend may have more
	case command.Verb == effects.DeclareCursor && stmts[0].Flags&effects.NeedsBlock != 0 && s.w.standsAlone():
		return false, false // the server refuses it before it looks at the name
	case command.Verb == effects.DeclareCursor:
		s.refuse(failure.New(codeDuplicateCursor, `cursor "%s" already exists`, c.Name))
		return true, false
	case command.Verb == effects.CloseCursor:
		if w := s.w; w.HasBlock() && !w.snapshotTaken && !c.Returned {
			if !s.take(s.checkFetchedEarly()) || !s.join(q, more) {
				return true, false
			}
			s.takeSnapshot()
			w.queried = true
		}
		if k.now = k.now.Without(c.Name); c.Returned {
			return false, false
		}
		s.complete(string(command.Verb))
		return true, true
	case !s.roomToFetch():
		return true, false
	}
	answer := s.fetch(q, more, c, command, p.resultFormats())
	switch {
	case answer == nil:
		return true, false
	case p != nil:
		p.fetched, p.done = answer, command.Verb == effects.MoveCursor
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
		s.park(forRoom)
	}
	return !full
}

// fetch moves a cursor. If it returns nil, the session is waiting or the request has failed.
func (s *Session) fetch(q *effects.Query, more bool, c *session.Cursor, command effects.CursorCommand, formats []byte) *fetched {
	if c.Failed {
		s.refuse(failure.PortalDone([]byte(c.Name)))
		return nil
	}
	rows := c.Fetch(command)
	answer := &fetched{tag: string(command.Verb)}
	if command.Verb == effects.MoveCursor {
		answer.moved = len(rows)
	} else if len(rows) > 0 {
		if answer.rows = s.writtenOut(q, more, c.Result, rows, formats); answer.rows == nil {
			return nil
		}
	}
	if s.cursors.now = s.cursors.now.With(*c); c.Failed {
		s.refuse(errNoScroll)
		return nil
	}
	return answer
}

func (s *Session) answerFetch(answer *fetched, limit int) bool {
	rows, suspends := answer.rows, limit > 0 && limit <= len(answer.rows)
	if suspends {
		rows = rows[:limit]
	}
	for _, row := range rows {
		s.w.out.Add(row)
	}
	if answer.rows = answer.rows[len(rows):]; suspends {
		s.answer(wire.PortalSuspended)
	} else {
		s.complete(fmt.Sprint(answer.tag, " ", len(rows)+answer.moved))
	}
	return true
}

// resultFormats returns the end of the portal's Bind. Without one, all is text.
func (p *portal) resultFormats() []byte {
	if p == nil || p.bind == nil {
		return noParameters
	}
	values := exchange.Parameters(p.bind)
	for range values.Uint16() {
		values.Value()
	}
	if len(values.Rest) < len(noParameters) {
		return noParameters
	}
	return values.Rest
}

// describeCursor answers a Describe of a kept cursor, or of a FETCH from one. It reports whether the message is that.
func (s *Session) describeCursor(msg []byte, kind byte, name []byte) bool {
	w := s.w
	p, command := w.portals.get(name), effects.CursorCommand{Verb: effects.FetchCursor}
	var c *session.Cursor
	if st := s.statements.Get(name); kind == 'S' && st != nil && st.Query != nil {
		command, c = s.commandOn(st.Query.Statements, st.Text)
		p = nil
	} else if kind == 'P' && p != nil {
		command, c = s.commandOn(p.query.Statements, p.st.Text)
	} else if found, kept := s.cursors.now.Get(string(name)); kind == 'P' && kept {
		c = &found
	}
	if c == nil || command.Verb != effects.FetchCursor {
		return false
	}
	if !s.usable() {
		return true
	}
	description, formats := bytes.Clone(c.Description), p.resultFormats()[2:]
	for i, col := range columnsOf(description) {
		copy(description[col.format:col.format+2], formats[max(0, min(2*i, len(formats)-2)):])
	}
	if w.Consume(len(msg)); kind == 'S' {
		w.out.Add(describeNoParameters)
	}
	w.out.Add(description)
	s.deliverLocal()
	return true
}

// executeCursor answers an Execute that names a kept cursor as its portal. It reports whether the message does.
func (s *Session) executeCursor(msg, name []byte, limit int) bool {
	c, kept := s.cursors.all().Get(string(name))
	if !kept || !s.usable() {
		return kept
	}
	command := effects.CursorCommand{Verb: effects.FetchCursor, Count: cmp.Or(max(limit, 0), effects.AllRows)}
	if answer := s.fetch(nil, false, &c, command, noParameters); answer != nil {
		s.w.Consume(len(msg))
		answer.tag = "SELECT"
		s.answerFetch(answer, limit)
	}
	return true
}

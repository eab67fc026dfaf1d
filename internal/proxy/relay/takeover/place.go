package takeover

import (
	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/dialogue"
	"holdfast/internal/proxy/relay/script"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// NotePlaces takes two in input of some length: where the client stands, and where the transaction began. restarts says that it could run again from there.
func (p *Progress) NotePlaces(live, start *dialogue.Place, input int, restarts bool) {
	p.Restarts = restarts && p.Start.note(start, input, true)
	if p.GoesOn = live.Script.Unfinished(); !p.Live.note(live, input, !p.Owed && !p.Restarts) {
		p.Owed = true // the script is cut short by an error
	}
}

// note reports whether a successor could go on from there. It cannot without the script.
func (at *Place) note(c *dialogue.Place, input int, withScript bool) bool {
	*at = Place{Unread: input - c.Pos(), InScript: c.Script.Active(), Skip: c.Skips(), Block: c.HasBlock(), Inherited: c.Chained(), Status: c.Status(), Savepoint: c.Savepoint()}
	if c.HasBlock() && c.OpenedBy().Statement != nil {
		at.Begin, at.Isolation = c.OpenedBy().Statement.Text, c.OpenedBy().Effects.Isolation
	}
	if !c.Script.Active() {
		return true
	}
	if size := len(c.Script.Message()); !withScript || size > MaxQuery || size > maxKeptScript && c.Script.Next() > 0 {
		return false
	}
	at.Script, at.Next, at.Total, at.Stopped = c.Script.Message(), c.Script.Next(), c.Script.Total(), c.Script.Stopped()
	return true
}

// Restore returns the place in input of some length. plain is a bare BEGIN, and intern gives the statement for any other text of one.
func (at *Place) Restore(input int, plain *session.Statement, intern func([]byte) *session.Statement) dialogue.Place {
	var running script.Script
	if at.InScript {
		running = script.Resumed(at.Script, at.Next, at.Total, at.Stopped)
	}
	var begin block.Begin
	if at.Block {
		begin = block.Begin{Statement: plain, Effects: &effects.Statement{Kind: effects.Begin, Isolation: at.Isolation}}
		if at.Begin != nil {
			begin.Statement = intern(at.Begin)
		}
	}
	client := block.Restored(at.Status, at.Block, at.Inherited, begin, at.Savepoint)
	return dialogue.Restored(input-at.Unread, at.Skip, client, running)
}

// Package block follows a session's transaction block: the one that its client takes itself to be in (Client),
// how the backend's differs from that (Backend), and what a client is told whose block no server has any more (Loss).
package block

import (
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Begin is the command that opens a block. The backend gets it with the first statement.
type Begin struct {
	Statement *session.Statement
	Effects   *effects.Statement
}

// Plain is BEGIN without options.
var Plain = Begin{session.Own("BEGIN"), &effects.Statement{Kind: effects.Begin}}

// Ends reports whether a statement is COMMIT or ROLLBACK.
func Ends(st *effects.Statement) bool {
	return st.Kind == effects.Commit || st.Kind == effects.Rollback
}

// Client is where a client stands, if everything sent so far succeeds. A copy keeps its own state.
type Client struct {
	status    byte // for the next ReadyForQuery
	open      bool
	inherited bool // its options came by AND CHAIN
	amended   bool // only its backend knows its options, and not the text of its BEGIN
	begin     Begin
	savepoint *Savepoint // by the replies so far
}

// None is a client between transactions.
func None() Client { return Client{status: wire.Idle} }

// Restored is a client as a checkpoint has it.
func Restored(status byte, open, inherited bool, begin Begin, innermost *Savepoint) Client {
	return Client{status: status, open: open, inherited: inherited, begin: begin, savepoint: innermost}
}

// Status is for the next ReadyForQuery, unless a Loss hides it.
func (c *Client) Status() byte { return c.status }

// HasBlock reports whether the client is in a block of its own.
func (c *Client) HasBlock() bool { return c.open }

// Chained reports whether the block's options came by AND CHAIN.
func (c *Client) Chained() bool { return c.inherited }

// Amended reports whether only the backend knows the block's options.
func (c *Client) Amended() bool { return c.amended }

// OpenedBy is zero outside a block.
func (c *Client) OpenedBy() Begin { return c.begin }

// Savepoint returns the innermost.
func (c *Client) Savepoint() *Savepoint { return c.savepoint }

// BeginBlock follows a BEGIN, and reports whether that has opened the block.
func (c *Client) BeginBlock(by Begin) (opened bool) {
	if opened = !c.open; opened {
		c.begin = by
	}
	c.open, c.status = true, wire.InBlock
	return opened
}

// BeginAgain follows a BEGIN that joins a transaction which is under way.
func (c *Client) BeginAgain() { c.amended = true }

// StayInBlock takes the status of a backend that is in the client's block at the end of a segment.
func (c *Client) StayInBlock(status byte) {
	if c.status, c.open = status, true; c.begin.Statement == nil {
		c.begin = Plain // opened by text that was not parsed
	}
}

// FailBlock follows an error that no backend has seen.
func (c *Client) FailBlock() { c.status = wire.Failed }

// LeaveBlock ends the block, and with chain starts another like it.
func (c *Client) LeaveBlock(chain bool) {
	if chain {
		*c = Client{status: wire.InBlock, open: true, inherited: true, begin: c.begin}
	} else {
		*c = None()
	}
}

// ReachEnd is for a client whose COMMIT or ROLLBACK has been reached, which ends its block whatever comes of it.
func (c *Client) ReachEnd() { c.open = false }

// StandAt takes the client back to the status that it has last been told.
func (c *Client) StandAt(status byte) { c.status = status }

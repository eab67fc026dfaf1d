// Package cursors keeps the rows of held cursors, and says when one can be answered without a backend.
//
// A cursor WITH HOLD that is declared outside a block is read whole before its commit, and closed. The proxy then keeps its
// rows, and answers FETCH, MOVE and CLOSE for it, so that it needs no backend. One that turns out not to fit is declared again, and pins its session.
package cursors

import (
	"cmp"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/portals"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Kept is a session's. No rollback moves a cursor back, but a replay must, and so must the loss of replies that its client never had.
type Kept struct {
	*kept // most sessions have none
}

type kept struct {
	now           session.Cursors
	start         session.Cursors // of the transaction
	offered, told session.Cursors // with the replies that are set aside for the client, and given to it
	charged       int

	lent session.Cursors // declared on the backend within the transaction, while nothing can have moved or closed them there
}

// Any reports whether the session has some, or has had some in its transaction.
func (k *Kept) Any() bool { return k.kept != nil }

// Get returns the cursor of that name.
func (k *Kept) Get(name string) (_ session.Cursor, found bool) {
	if !k.Any() {
		return session.Cursor{}, false
	}
	return k.now.Get(name)
}

// CommandOn reads a statement, and returns the kept cursor that it is about, if any.
func (k *Kept) CommandOn(stmts []effects.Statement, text []byte, lexing effects.Lexing) (effects.CursorCommand, *session.Cursor) {
	if !k.Any() || len(stmts) != 1 {
		return effects.CursorCommand{}, nil
	}
	command := stmts[0].CursorCommand(text, lexing)
	if c, found := k.now.Get(command.Name); found && command.Verb != "" {
		return command, &c
	}
	return command, nil
}

// Moved takes a cursor that has been fetched from. It returns an error if that has failed.
func (k *Kept) Moved(c *session.Cursor) *wire.Error {
	if k.now = k.now.With(*c); c.Failed {
		return errNoScroll
	}
	return nil
}

// Close closes the cursor of that name, if there is one.
func (k *Kept) Close(name string) {
	if k.Any() {
		k.now = k.now.Without(name)
	}
}

// CloseAll closes them all.
func (k *Kept) CloseAll() {
	if k.Any() {
		k.now = nil
	}
}

// NoteOffered comes when the replies so far are set aside for the client.
func (k *Kept) NoteOffered() {
	if k.Any() {
		k.offered = k.now
	}
}

// NoteTold comes when it has been given those.
func (k *Kept) NoteTold() {
	if k.Any() {
		k.told = k.offered
	}
}

// Rewind comes before a replay.
func (k *Kept) Rewind() {
	if k.Any() {
		k.now = k.start
	}
}

// ForgetUntold follows the loss of the replies that the client has not had.
func (k *Kept) ForgetUntold() {
	if k.Any() {
		k.now = k.told
	}
}

// Ended follows a transaction whose outcome is known. c is the cursor that it has copied, if any.
func (k *Kept) Ended(c *Copy, failed bool, store *Store) {
	if failed {
		k.TakeBack(store)
	} else if c != nil && c.closed {
		k.kept = cmp.Or(k.kept, &kept{})
		k.now = k.now.With(c.cursor)
	}
}

// Settle comes between transactions.
func (k *Kept) Settle(store *Store) {
	if !k.Any() || len(k.now) == 0 {
		k.Drop(store)
		return
	}
	size := k.now.Size()
	store.bytes += size - k.charged
	*k.kept = kept{k.now, k.now, k.now, k.now, size, nil}
}

// Drop gives them all up, with their memory.
func (k *Kept) Drop(store *Store) {
	if k.Any() {
		store.bytes, k.kept = store.bytes-k.charged, nil
	}
}

// Duplicate is the error for a DECLARE of a name that is taken.
func Duplicate(name string) *wire.Error {
	return failure.New(codeDuplicateCursor, `cursor "%s" already exists`, name)
}

const codeDuplicateCursor = "42P03"

var (
	errNoScroll = &wire.Error{
		Severity: wire.SeverityError, Code: failure.CodeNotRunnable, Message: "cursor can only scan forward", Hint: "Declare it with SCROLL option to enable backward scan.",
	}
	// ErrEncoding is for rows that the client could not read.
	ErrEncoding = failure.Explained(failure.New(failure.CodeUnsupported, "a held cursor cannot be fetched in another client encoding than it was declared in"),
		"The cursor has not moved. The proxy keeps its rows.", "Set the encoding back, or declare the cursor again.")
)

// Described returns the kept cursor that a Describe of that kind names, or from which its statement or portal fetches, and else nil.
// st and p are the session's statement and portal of that name, if it has any.
func (k *Kept) Described(kind byte, name []byte, st *session.Statement, p *portals.Portal[Answer], lexing effects.Lexing) (c *session.Cursor, formats []byte) {
	command := effects.CursorCommand{Verb: effects.FetchCursor}
	if kind == 'S' && st != nil && st.Query != nil {
		command, c = k.CommandOn(st.Query.Statements, st.Text, lexing)
		p = nil
	} else if kind == 'P' && p != nil {
		command, c = k.CommandOn(p.Query.Statements, p.Statement.Text, lexing)
	} else if found, kept := k.Get(string(name)); kind == 'P' && kept {
		c = &found
	}
	if c == nil || command.Verb != effects.FetchCursor {
		return nil, nil
	}
	return c, p.ResultFormats()
}

package dialogue

import (
	"bytes"
	"slices"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A driver may prepare a statement only to learn its types, and drop the error that a lost
// block gives it. psqlODBC then rolls back by itself, and runs the statement as the first of a
// new block, which would commit the second half of the lost one. A client that has heard
// seldom starts there, so that statement gets the error again. So does any Query there, since
// the driver may have written the values into it, if the Parse came by itself as psqlODBC's do.
//
// With autocommit on, the driver runs it outside any block. An application that has heard may well
// write there, so this is only for such a Parse, and a Query must begin
// as the statement does. A read is answered, and leaves the error to the next write or COMMIT.

// Unheard is a statement that was prepared, and not run, in a block that had begun its work. It moves with its session,
// for which its fields are exported. Its methods take nil for none.
type Unheard struct {
	Shape  string
	Start  []byte      // of its text, up to any parameter
	Alone  bool        // in its request, as libpq sends it
	Loss   *wire.Error // which its preparation was given
	WentOn bool        // it was a read, and has since run outside a block
}

// Prepared follows the Parse or Describe, of size n, that starts unread. It returns what the session keeps from then on.
func (u *Unheard) Prepared(q *effects.Query, text, unread []byte, n int) *Unheard {
	const longestStart = 64
	if u != nil && u.Loss != nil {
		return u
	}
	rest := unread[n:]
	alone := len(rest) == 0 || rest[0] == wire.Sync
	if u != nil && u.Shape == q.Shape && unread[0] == wire.Describe {
		alone = alone && u.Alone // it has followed its Parse
	}
	if size := wire.Size(rest); size > 0 && size < len(rest) && rest[0] == wire.Describe {
		rest = rest[size:]
	}
	if len(rest) > 0 && rest[0] == wire.Bind {
		return nil
	}
	start, _, _ := bytes.Cut(text[:min(len(text), longestStart)], []byte("$"))
	return &Unheard{Shape: q.Shape, Start: bytes.Clone(bytes.TrimSpace(start)), Alone: alone}
}

// Lose follows the error that ends a block, if there is one.
func (u *Unheard) Lose(e *wire.Error) {
	if u != nil && u.Loss == nil {
		u.Loss = e
	}
}

// Echo says what becomes of an Unheard when statements are about to run.
type Echo uint8

const (
	Waits   Echo = iota // they run, and later ones may get the error
	Lapses              // they run, and show that the client has heard
	Repeats             // they get the error
)

// Meet takes such statements. lost says that the client is still in the lost block.
func (u *Unheard) Meet(q *effects.Query, stmts []effects.Statement, at *Place, lost bool) Echo {
	inBlock := at.HasBlock()
	commits := u.WentOn && !inBlock && len(stmts) == 1 && stmts[0].Kind == effects.Commit // the application takes its block for open
	if u.Loss != nil && len(stmts) == 1 && stmts[0].Kind != effects.Plain && !commits {
		return Waits
	}
	goesOn := u.Shape == q.Shape || u.Alone && at.Script.Active() && (inBlock || at.Script.Contains(u.Start))
	if u.WentOn {
		goesOn = !inBlock
	}
	switch {
	case u.Loss == nil || lost || !goesOn || !inBlock && !u.Alone:
		return Lapses
	case !inBlock && !commits && !slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Flags&effects.Writes != 0 }):
		u.WentOn = true
		return Waits
	}
	return Repeats
}

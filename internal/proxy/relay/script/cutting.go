package script

import (
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// NextPiece returns the statements that the backend gets next, and the index at which they end. apart says
// whether a piece should end ahead of the rest. Statements that are tied stay together.
func (c *Script) NextPiece(apart func(piece, rest []effects.Statement) bool) (stmts []effects.Statement, end int) {
	all, end := c.query.Statements, c.next+1
	if c.sets != nil {
		return c.sets.Remote, len(all)
	}
	free := c.next // where the latest statement begins that is not tied to the one before it
	for ; end < len(all); end++ {
		switch cut := apart(all[c.next:end], all[end:]); {
		case !all[end].Tied && cut:
			return all[c.next:end], end
		case !all[end].Tied:
			free = end
		case cut && free > c.next:
			return all[c.next:free], free
		}
	}
	return all[c.next:end], end
}

// Draws is what a session knows of a transaction's sequences.
type Draws struct {
	Advanced []uint32
	Unseen   func(*effects.Statement) bool  // it may draw on one that its analysis does not name
	Read     func([]effects.Statement) bool // they ask for the session's values
}

// AwaitsOutcome reports whether the rest of a Query needs to know which sequences a piece has drawn on, or would keep it from its own values.
func (d Draws) AwaitsOutcome(piece, rest []effects.Statement) bool {
	const far = 64 // statements, so that a long Query costs no more than its length
	piece, next := piece[max(0, len(piece)-far):], &rest[0]
	drawsUnseen := func(st effects.Statement) bool {
		return d.Unseen(&st) || st.Flags&effects.Defines == effects.Defines
	}
	// A piece is lent no value that any of its statements may change.
	if (drawsUnseen(*next) || slices.ContainsFunc(next.Sequences, func(oid uint32) bool { return !slices.Contains(d.Advanced, oid) })) && d.Read(piece) {
		return true
	}
	return d.Read(rest[:1]) && len(next.Sequences) == 0 && slices.ContainsFunc(piece, drawsUnseen)
}

// Wrapping says whether a piece outside a block must run in one of the
// proxy's making, so that a marker, or the next piece, can join its transaction.
type Wrapping uint8

const (
	Bare      Wrapping = iota // it must not
	Wrapped                   // it must
	IfSession                 // only if the session has something to send behind it
)

// Wrapping takes a piece, and whether it is the last. before is the effects of the transaction so far, and flagsOf gives those of a statement.
func (c *Script) Wrapping(stmts []effects.Statement, last bool, before effects.Flags, flagsOf func(*effects.Statement) effects.Flags) Wrapping {
	flags, several := before, len(c.query.Statements) > 1
	for i := range stmts {
		flags |= flagsOf(&stmts[i])
	}
	switch st := &stmts[0]; {
	case st.Kind == effects.Savepoint, st.Kind == effects.Release, st.Kind == effects.RollbackTo:
		return Bare // it fails, as it should
	case !last, several && flags&(effects.OwnTransaction|effects.NeedsBlock) != 0:
		return Wrapped
	case st.Kind == effects.DiscardAll, st.Kind == effects.PrepareTransaction,
		!several && (flagsOf(st)&effects.OwnTransaction != 0 || c.failsOutsideBlock()), // even behind an Execute with no Sync
		before&commit.Markable == 0 && flags&(effects.OwnTransaction|effects.NeedsBlock) != 0:
		return Bare
	case flags&commit.Markable != 0:
		return Wrapped
	}
	return IfSession
}

// failsOutsideBlock reports whether a Query's one statement is LOCK, or DECLARE without HOLD. The others that need a block only warn.
func (c *Script) failsOutsideBlock() bool {
	flags, shape := c.query.Statements[0].Flags, c.query.Shape
	startsWith := func(word string) bool { return strings.EqualFold(shape[:min(len(shape), len(word))], word) }
	return flags&effects.NeedsBlock != 0 && flags&effects.Unparsed == 0 && (startsWith("lock") || startsWith("declare"))
}

// Piece is the message that runs some statements, with what places its errors in the client's text.
type Piece struct {
	Message   []byte
	Shift     int                // characters of the client's Query that precede it
	Rewritten *effects.Rewritten // if the backend is given it with stand-ins
}

// Piece builds that for the statements from start to end. kept, if any, takes the place of their text, and rewrite puts in the stand-ins.
func (c *Script) Piece(start, end int, kept []byte, lexing effects.Lexing, rewrite func([]byte, []effects.Statement) *effects.Rewritten) Piece {
	if c.msg[0] != wire.Query {
		return Piece{Message: c.msg}
	}
	if c.sets != nil {
		return Piece{Message: c.sets.Message}
	}
	text := c.PieceText(start, end, lexing)
	p := Piece{Message: c.msg}
	if start > 0 {
		p.Shift = c.charactersBefore(c.spans[start].Start)
	}
	if kept != nil {
		text = kept
	}
	if p.Rewritten = rewrite(text, c.query.Statements[start:end]); p.Rewritten != nil {
		text = p.Rewritten.Text
	} else if kept == nil && len(text) == len(c.Text()) {
		return p
	}
	p.Message = wire.AppendText(nil, wire.Query, text)
	return p
}

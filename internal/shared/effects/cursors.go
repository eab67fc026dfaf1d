package effects

import (
	"hash/maphash"
	"math"
	"strconv"

	"holdfast/internal/shared/sqltext"
)

// CursorVerb is what a command does to a cursor. It is also its tag.
type CursorVerb string

// The verbs.
const (
	DeclareCursor   CursorVerb = "DECLARE CURSOR"
	FetchCursor     CursorVerb = "FETCH"
	MoveCursor      CursorVerb = "MOVE"
	CloseCursor     CursorVerb = "CLOSE CURSOR"
	CloseAllCursors CursorVerb = "CLOSE CURSOR ALL"
)

// Direction is that of a FETCH or a MOVE.
type Direction uint8

// The directions, as PostgreSQL's grammar reduces them.
const (
	Forward Direction = iota
	Backward
	Absolute
	Relative
)

// AllRows is the Count of FETCH ALL.
const AllRows = math.MaxInt32

// CursorCommand is a statement about a cursor. Its Verb is empty if it is none.
type CursorCommand struct {
	Verb   CursorVerb
	Name   string
	Binary bool

	Direction Direction
	Count     int
}

var directions = map[string]CursorCommand{
	"next": {Direction: Forward, Count: 1}, "prior": {Direction: Backward, Count: 1}, "first": {Direction: Absolute, Count: 1}, "last": {Direction: Absolute, Count: -1},
	"forward": {Direction: Forward, Count: 1}, "backward": {Direction: Backward, Count: 1}, "absolute": {Direction: Absolute}, "relative": {Direction: Relative},
}

// CursorCommand reads the statement's text, whose counts the cache of analyses ignores.
func (st *Statement) CursorCommand(text []byte, lexing Lexing) (c CursorCommand) {
	if st.Flags&Unparsed != 0 || !st.IsCursor && !st.Fetches && st.Flags&Holds == 0 {
		return c
	}
	s := sqltext.Scanner{Text: text, Dialect: lexing.Dialect()}
	var words []sqltext.Token
	for t := s.Code(); t.Kind != sqltext.End && len(words) < 8; t = s.Code() {
		if !s.Is(t, ";") {
			words = append(words, t)
		}
	}
	if len(words) < 2 {
		return c
	}
	last := words[len(words)-1]
	switch {
	case s.Is(words[0], "declare"):
		c.Verb, last = DeclareCursor, words[1]
		for i := 2; i < len(words) && !s.Is(words[i], "cursor"); i++ {
			c.Binary = c.Binary || s.Is(words[i], "binary")
		}
	case s.Is(words[0], "close") && s.Is(last, "all"):
		c.Verb = CloseAllCursors
	case s.Is(words[0], "close"):
		c.Verb = CloseCursor
	case s.Is(words[0], "fetch"):
		c = direction(&s, FetchCursor, words[1:len(words)-1])
	case s.Is(words[0], "move"):
		c = direction(&s, MoveCursor, words[1:len(words)-1])
	default:
		return c
	}
	c.Name = s.Name(last)
	return c
}

func direction(s *sqltext.Scanner, verb CursorVerb, words []sqltext.Token) CursorCommand {
	c, sign := directions["next"], 1
	for _, t := range words {
		switch {
		case s.Is(t, "all"):
			c.Count = AllRows
		case t.Kind == sqltext.Number:
			n, err := strconv.ParseInt(string(s.Bytes(t)), 10, 32)
			if err != nil {
				n, _ = strconv.ParseInt(string(s.Bytes(t)), 0, 32) // as in 0x10 or 1_000
			}
			c.Count = sign * int(n)
		case string(s.Bytes(t)) == "-":
			sign = -1
		case t.Kind == sqltext.Word && !s.Is(t, "from", "in"):
			c = directions[s.Name(t)]
		}
	}
	c.Verb = verb
	return c
}

// CursorShape is a hash of a DECLARE without its constants and the cursor's name, which drivers number.
func CursorShape(text []byte, lexing Lexing) uint64 {
	s := sqltext.Scanner{Text: text[:min(len(text), maxLookupText)], Dialect: lexing.Dialect()}
	s.Code()
	s.Code()
	key, _ := appendKey(make([]byte, 0, 3*len(s.Text)+32), &sqltext.Scanner{Text: s.Text[s.Pos:], Dialect: s.Dialect})
	return maphash.Bytes(shapeSeed, key)
}

package session

import (
	"slices"

	"holdfast/internal/shared/effects"
)

// Result is the rows of a cursor WITH HOLD, in text. It is never changed.
type Result struct {
	Description []byte   // a RowDescription
	Rows        [][]byte // DataRows
	Size        int
	Scrolls     bool
	Encoding    string   // of the rows
	Shaping     Settings // those that have shaped their text
}

// Cursor is a place in a Result.
type Cursor struct {
	*Result
	Name     string
	Position int  // that of its current row, from 1; it can be before the first or after the last
	Failed   bool // by an error, after which it can only be closed
	Returned bool // to a backend, which does not know that it has failed
}

// Cursors is those that the proxy keeps for a session. A value is never changed.
type Cursors []Cursor

// Get returns the cursor of that name, if there is one.
func (all Cursors) Get(name string) (Cursor, bool) {
	if i := slices.IndexFunc(all, func(c Cursor) bool { return c.Name == name }); i >= 0 {
		return all[i], true
	}
	return Cursor{}, false
}

// Without returns the others.
func (all Cursors) Without(name string) Cursors {
	return slices.DeleteFunc(slices.Clone(all), func(c Cursor) bool { return c.Name == name })
}

// With adds or replaces one.
func (all Cursors) With(c Cursor) Cursors { return append(all.Without(c.Name), c) }

// Size is that of their results.
func (all Cursors) Size() (bytes int) {
	for _, c := range all {
		bytes += c.Size
	}
	return bytes
}

// Fetch moves the cursor as PostgreSQL would, and returns the rows that it passes. It fails if that takes scrolling, and it may not scroll.
func (c *Cursor) Fetch(command effects.CursorCommand) (rows [][]byte) {
	from, end, count := c.Position, len(c.Rows)+1, command.Count
	to, back := from+count, count < 0
	switch command.Direction {
	case effects.Backward:
		to, back = from-count, count > 0 && (from > 0 || count != effects.AllRows || command.Verb != effects.MoveCursor)
	case effects.Absolute:
		if to, back = count, count < 0 || count <= from && from > 0; count < 0 {
			to += end
		}
	}
	if count == 0 && command.Direction != effects.Absolute && command.Verb == effects.FetchCursor {
		back = command.Direction == effects.Backward || from > 0 && from < end
	}
	if c.Failed = back && !c.Scrolls; c.Failed {
		return nil
	}
	c.Position = min(max(to, 0), end)
	first, last := to, to
	switch {
	case command.Direction >= effects.Absolute:
	case to > from:
		first = from + 1
	case to < from:
		last = from - 1
	}
	if first, last = max(first, 1), min(last, end-1); first > last {
		return nil
	}
	if rows = c.Rows[first-1 : last]; to < from {
		rows = slices.Clone(rows)
		slices.Reverse(rows)
	}
	return rows
}

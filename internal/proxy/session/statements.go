package session

import (
	"iter"
	"maps"
	"slices"
	"strings"
)

// Statements is a session's prepared statements by name. A pipeline defines
// statements before the server has agreed, and a replay starts from an earlier
// state, so changes are logged until Forget and can be undone.
type Statements struct {
	unnamed *Statement
	named   map[string]*Statement
	log     []Change
	size    int // bytes that the statements hold, if no other session shares them
	logged  int // the same, of those that only the log holds
}

// Change is one entry in the log of a Statements.
type Change struct {
	name          string
	before, after *Statement
}

// Truncate cuts a statement's or a portal's name to the part that the server looks at.
func Truncate[T string | []byte](name T) T { return name[:min(len(name), 63)] }

// Get returns the statement of that name, or nil.
func (s *Statements) Get(name []byte) *Statement {
	if len(name) == 0 {
		return s.unnamed
	}
	return s.named[string(Truncate(name))]
}

// Len returns the number of named statements.
func (s *Statements) Len() int { return len(s.named) }

// Named yields them, in no order.
func (s *Statements) Named() iter.Seq2[string, *Statement] { return maps.All(s.named) }

// Put defines a statement, or with nil removes it.
func (s *Statements) Put(name string, st *Statement) {
	if short := Truncate(name); len(short) < len(name) {
		name = strings.Clone(short) // or it would keep all of the name in memory
	}
	if before := s.Get([]byte(name)); before != st {
		s.log, s.logged = append(s.log, Change{name, before, st}), s.logged+before.Size()
		s.store(name, st)
	}
}

// DropNamed removes every named statement.
func (s *Statements) DropNamed() {
	for name := range s.named {
		s.Put(name, nil)
	}
}

// Size returns the memory that the session's statements take.
func (s *Statements) Size() int { return s.size + s.logged }

// Logged returns the part of that which Forget would free.
func (s *Statements) Logged() int { return s.logged }

// Size is the memory that the statement holds, if no other session shares it.
func (st *Statement) Size() int {
	const fixed = 256
	if st == nil {
		return 0
	}
	return fixed + len(st.Text) + len(st.Types)
}

func (s *Statements) store(name string, st *Statement) {
	s.size += st.Size() - s.Get([]byte(name)).Size()
	switch {
	case name == "":
		s.unnamed = st
	case st == nil:
		delete(s.named, name)
	case s.named == nil:
		s.named = map[string]*Statement{name: st}
	default:
		s.named[name] = st
	}
}

// Mark returns the place in the log to which Undo can return.
func (s *Statements) Mark() int { return len(s.log) }

// Undo takes back the changes since a Mark.
func (s *Statements) Undo(mark int) {
	for len(s.log) > mark {
		last := len(s.log) - 1
		s.store(s.log[last].name, s.log[last].before)
		s.logged -= s.log[last].before.Size()
		s.log = slices.Delete(s.log, last, last+1)
	}
}

// Changes returns a copy of the log up to a Mark, for Redo.
func (s *Statements) Changes(mark int) []Change { return slices.Clone(s.log[:min(mark, len(s.log))]) }

// PutSince yields the statements that have been defined since a Mark.
func (s *Statements) PutSince(mark int) iter.Seq[*Statement] {
	return func(yield func(*Statement) bool) {
		for _, c := range s.log[min(mark, len(s.log)):] {
			if c.after != nil && !yield(c.after) {
				return
			}
		}
	}
}

// ChangedBySQL reports whether a change since a Mark has made or dropped a statement of PREPARE.
func (s *Statements) ChangedBySQL(mark int) bool {
	return slices.ContainsFunc(s.log[min(mark, len(s.log)):], func(c Change) bool {
		return c.before != nil && c.before.SQL || c.after != nil && c.after.SQL
	})
}

// Redo makes the changes again.
func (s *Statements) Redo(changes []Change) {
	for _, c := range changes {
		s.Put(c.name, c.after)
	}
}

// Forget makes all changes final.
func (s *Statements) Forget() {
	clear(s.log)
	if s.log, s.logged = s.log[:0], 0; cap(s.log) > 4 {
		s.log = nil
	}
}

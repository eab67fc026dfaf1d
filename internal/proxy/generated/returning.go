package generated

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/shared/sqltext"
)

// The parser lacks PostgreSQL 18's RETURNING WITH (OLD AS o, NEW AS n). In a tree that is a first column, "returning with".old.o.new.n.

const returningMark = "returning with"

// hideReturningWith turns the clause into that column.
func hideReturningWith(text []byte) []byte {
	return afterReturning(text, "with", func(s *sqltext.Scanner) string {
		column := ` "` + returningMark + `"`
		for next := s.Code(); s.Is(next, "(", ","); next = s.Code() {
			which, _, name := s.Code(), s.Code(), s.Code()
			column += "." + string(s.Bytes(which)) + "." + string(s.Bytes(name))
		}
		return column + ","
	})
}

// showReturningWith turns it back.
func showReturningWith(text []byte) []byte {
	return afterReturning(text, `"`+returningMark+`"`, func(s *sqltext.Scanner) string {
		clause, separator := "WITH ", "("
		for next := s.Code(); s.Is(next, "."); next = s.Code() {
			which, _, name := s.Code(), s.Code(), s.Code()
			clause, separator = clause+separator+string(s.Bytes(which))+" AS "+string(s.Bytes(name)), ", "
		}
		return clause + ")"
	})
}

// afterReturning replaces a word that follows RETURNING, and whatever replace reads beyond it.
func afterReturning(text []byte, word string, replace func(*sqltext.Scanner) string) (changed []byte) {
	s, copied := sqltext.Scanner{Text: text}, 0
	for before, t := s.Code(), s.Code(); t.Kind != sqltext.End; before, t = t, s.Code() {
		if s.Is(before, "returning") && s.Is(t, word) {
			changed = append(append(changed, text[copied:t.Start]...), replace(&s)...)
			copied = s.Pos
		}
	}
	return append(changed, text[copied:]...)
}

// returningNames returns what a RETURNING list calls the old and the new row, and its real columns.
func returningNames(list []*pg.Node) (oldName, newName string, columns []*pg.Node) {
	oldName, newName = "old", "new"
	if len(list) == 0 {
		return oldName, newName, nil
	}
	parts := list[0].GetResTarget().Val.GetColumnRef().GetFields()
	if len(parts) < 3 || lastName(parts[:1]) != returningMark {
		return oldName, newName, list
	}
	for pair := range slices.Chunk(parts[1:], 2) {
		if lastName(pair[:1]) == "old" {
			oldName = lastName(pair)
		} else {
			newName = lastName(pair)
		}
	}
	return oldName, newName, list[1:]
}

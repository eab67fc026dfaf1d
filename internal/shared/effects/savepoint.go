package effects

import (
	"bytes"

	"holdfast/internal/shared/sqltext"
)

// plainSavepoint reads a lone savepoint command without the parser, or returns nil. Frameworks number
// their savepoints, so each is a new text. The name must have a digit, which no keyword has.
func plainSavepoint(s sqltext.Scanner) []Statement {
	t := s.Code()
	take := func(words ...string) bool {
		found := s.Is(t, words...)
		if found {
			t = s.Code()
		}
		return found
	}
	kind := Savepoint
	if take("release") {
		kind = Release
	} else if take("rollback") {
		if kind = RollbackTo; !take("to") {
			return nil
		}
	}
	if !take("savepoint") && kind == Savepoint {
		return nil
	}
	name, written := t, s.Bytes(t)
	if name.Kind != sqltext.Word && (name.Kind != sqltext.Quoted || written[0] != '"') ||
		!bytes.ContainsAny(written, "0123456789") || len(written) > sqltext.MaxNameLength || !IsASCII(string(written)) {
		return nil
	}
	t = s.Code()
	if take(";"); t.Kind != sqltext.End {
		return nil
	}
	return []Statement{{Kind: kind, Name: s.Name(name), Flags: NeedsBlock}}
}

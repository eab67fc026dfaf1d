package effects

import "bytes"

// plainSavepoint reads a lone savepoint command without the parser, or returns nil. Frameworks number
// their savepoints, so each is a new text. The name must have a digit, which no keyword has.
func plainSavepoint(s scanner) []Statement {
	t := s.code()
	take := func(words ...string) bool {
		found := s.is(t, words...)
		if found {
			t = s.code()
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
	name, written := t, s.bytes(t)
	if name.kind != tokenWord && (name.kind != tokenQuoted || written[0] != '"') ||
		!bytes.ContainsAny(written, "0123456789") || len(written) > maxNameLength || !IsASCII(string(written)) {
		return nil
	}
	t = s.code()
	if take(";"); t.kind != tokenEnd {
		return nil
	}
	return []Statement{{Kind: kind, Name: s.name(name), Flags: NeedsBlock}}
}

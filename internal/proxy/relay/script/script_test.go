package script

import (
	"testing"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

func TestAQueryThatIsCutDifferentlyHalfwayDoesNotGoOn(t *testing.T) {
	c := Resumed(wire.AppendText(nil, wire.Query, "a; b; c"), 1, 3, false)
	if c.Analyzed(nil, &effects.Query{Statements: make([]effects.Statement, 1)}); c.Malformed() != errSplitChanged {
		t.Errorf("it has the error %v", c.Malformed())
	}
}

func TestWhichPiecesAreWrapped(t *testing.T) {
	write, vacuum := effects.Statement{Flags: effects.Writes}, effects.Statement{Flags: effects.Writes | effects.OwnTransaction}
	for name, c := range map[string]struct {
		all  []effects.Statement
		want Wrapping
	}{
		"a read":                   {[]effects.Statement{{}}, IfSession},
		"a write":                  {[]effects.Statement{write}, Wrapped},
		"a read ahead of another":  {[]effects.Statement{{}, {}}, Wrapped},
		"one that commits itself":  {[]effects.Statement{vacuum}, Bare},
		"the same, among several":  {[]effects.Statement{vacuum, write}, Wrapped},
		"a savepoint, which fails": {[]effects.Statement{{Kind: effects.Savepoint}, write}, Bare},
	} {
		s := Script{query: &effects.Query{Statements: c.all}}
		if got := s.Wrapping(c.all[:1], len(c.all) == 1, 0, func(st *effects.Statement) effects.Flags { return st.Flags }); got != c.want {
			t.Errorf("%s: %v", name, got)
		}
	}
}

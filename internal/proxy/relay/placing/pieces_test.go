package placing

import (
	"testing"

	"holdfast/internal/shared/effects"
)

func TestAQueryThatGoesInPiecesIsNoRead(t *testing.T) {
	lent := effects.Statement{Kind: effects.Plain, Flags: effects.ReadsAnySetting, Needs: effects.ComputedNames}
	for want, stmts := range map[bool][]effects.Statement{true: {lent}, false: {lent, read.Statements[0]}} {
		var plan Plan
		q := &effects.Query{Statements: stmts}
		plan.Survey(catalog{}, &Request{First: q, Query: q, Simple: []byte("Q"), AtStart: true, MayBeRead: true, StackDepth: 4}, &Avoidance{}, &Train{})
		if plan.Read() != want {
			t.Errorf("%d statements are a read: %t", len(stmts), !want)
		}
	}
}

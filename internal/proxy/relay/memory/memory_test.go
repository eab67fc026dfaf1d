package memory

import (
	"slices"
	"testing"
)

func TestLargeMessagesShareAQuarter(t *testing.T) {
	var b Budget[string]
	var first, second int
	if !b.Reserve(&first, 20, 100) || b.Reserve(&second, 6, 100) || !b.Reserve(&first, 25, 100) {
		t.Errorf("they have %d and %d", first, second)
	}
	if b.Reserve(&first, 0, 100); b.Promised() != 0 {
		t.Errorf("%d bytes stay promised", b.Promised())
	}
}

func TestTheHeaviestAndNewestSessionsEndFirstAndOnlyOnce(t *testing.T) {
	var b Budget[string]
	var ended []string
	weigh := func() []Weight[string] {
		return []Weight[string]{{Session: "light", Bytes: 1}, {Session: "old", Bytes: 400, Since: 1}, {Session: "new", Bytes: 400, Since: 2}}
	}
	for range 2 { // the second collection has begun before the first one's sessions ended
		b.Collected(700, 1000, weigh, func(s string, _ int) { ended = append(ended, s) })
	}
	if !slices.Equal(ended, []string{"new"}) || b.Tight() {
		t.Errorf("it has ended %v, and is tight: %v", ended, b.Tight())
	}
}

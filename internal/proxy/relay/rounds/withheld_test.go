package rounds

import (
	"fmt"
	"testing"

	"holdfast/internal/shared/control"
)

func TestInputIsReleasedInOrderAndTheCloseComesLast(t *testing.T) {
	var h Withheld
	h.round = 1
	if h.Keep([]byte("ab"), 3, false) {
		t.Error("it is paused below the limit")
	}
	h.round = 2
	if !h.Keep([]byte("cd"), 3, false) || !h.Close() {
		t.Error("it must be paused at the limit, and the close must wait")
	}
	var got string
	for confirmed, want := range []string{"", "ab true;", "ab true;cd false;"} {
		all, closed := h.Release(func(round control.Round) bool { return round <= control.Round(confirmed) },
			func(p []byte, resume bool) { got += fmt.Sprintf("%s %v;", p, resume) })
		if last := confirmed == 2; got != want || all != last || closed != last {
			t.Errorf("with round %d it has read %q, all: %v, closed: %v", confirmed, got, all, closed)
		}
	}
}

package warm

import (
	"slices"
	"testing"

	"holdfast/internal/shared/wire"
)

func TestSamplesShareATransactionUntilItFails(t *testing.T) {
	var all Samples
	for key, settings := range []string{"a", "b", "a", "a"} {
		all.Count(uint64(key), 1, func() *Sample { return &Sample{settings: []byte(settings), judged: 1} })
	}
	all.Rank(rankEvery)
	sizes := func(w *Warmth, status byte) (got []int) {
		for p := w.Next(&all, 1); p != nil; p = w.Next(&all, 1) {
			_, n := w.Send(&all, p)
			w.Ended(status)
			got = append(got, n)
		}
		return got
	}
	if got := sizes(new(Warmth), wire.InBlock); !slices.Equal(got, []int{3, 1}) {
		t.Errorf("the transactions have %v samples", got)
	}
	if got := sizes(new(Warmth), wire.Failed); !slices.Equal(got, []int{3, 1, 1, 1, 1}) {
		t.Errorf("those that fail have %v", got)
	}
	if got := sizes(new(Warmth), wire.InBlock); got != nil {
		t.Errorf("samples that have failed by themselves are sent again, as %v", got)
	}
}

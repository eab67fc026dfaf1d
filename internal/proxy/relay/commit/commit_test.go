package commit

import (
	"slices"
	"testing"

	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/shared/wire"
)

func TestABackendThatKeepsFailingIsGivenUp(t *testing.T) {
	for status, want := range map[byte][]Next{
		wire.Idle:   {SendAgain, SendAgain, GiveUp},
		wire.Failed: {RollBack, RollBack, RollBack, GiveUp},
	} {
		var e Epilogue
		var got []Next
		for b := block.ForQuery; len(got) < len(want); {
			e.Send()
			e.Fail()
			got = append(got, e.Settle(status, &b, false))
		}
		if !slices.Equal(got, want) {
			t.Errorf("at the status %c: %v", status, got)
		}
	}
}

func TestATransactionFinishesOnlyAfterItsBarrierAndItsSettings(t *testing.T) {
	var e Epilogue
	var b block.Backend
	e.Send()
	e.Discarded(true)
	got := []Next{e.Settle(wire.Failed, &b, false), e.Settle(wire.Idle, &b, true), e.Settle(wire.Idle, &b, false), e.Settle(wire.Idle, &b, false)}
	if !slices.Equal(got, []Next{StayInBlock, SendAgain, Resync, Finish}) {
		t.Errorf("it takes %v", got)
	}
}

func TestACommitsNoticesEndWithOneWarning(t *testing.T) {
	var triggers Triggers
	half := make([]byte, MaxNotices/2)
	var sizes []int
	for range 4 {
		sizes = append(sizes, len(triggers.Notice(half)))
	}
	if !slices.Equal(sizes, []int{len(half), len(half), len(warnNoticesDropped.Append(nil)), 0}) {
		t.Errorf("the client gets %v bytes", sizes)
	}
}

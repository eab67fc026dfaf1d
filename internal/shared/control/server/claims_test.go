package server

import (
	"context"
	"slices"
	"testing"

	"holdfast/internal/shared/control"
)

const claimsFork = 1 << 30

// claimLog has a commit that a hub may have heard of, and a later one whose copies were written some way before it.
type claimLog struct {
	Evidence
	ClaimEvidence
	heardAt, copiedAt control.LSN
}

func (claimLog) FirstBarrier() control.LSN                    { return claimsFork + 1 }
func (claimLog) Barrier(context.Context) (control.LSN, error) { return claimsFork + 2, nil }

func (l claimLog) Events(_ context.Context, from, _ control.LSN) ([]control.Event, error) {
	events := []control.Event{{End: l.heardAt, XID: 1}, {End: claimsFork - 1, XID: 2}, {End: claimsFork, Kind: control.ForkEvent}}
	if from < l.copiedAt {
		events[1].Database, events[1].Notifications = "d", []byte{1}
	}
	return slices.DeleteFunc(events, func(e control.Event) bool { return e.End <= from }), nil
}

func TestAClaimIsJudgedByAsMuchOfTheLogAsItNeeds(t *testing.T) {
	for name, c := range map[string]struct {
		since, heard, copied control.LSN // before the fork
		missed               string
	}{
		"no ping has found the lock for notifying free":  {100 << 20, 5 << 20, 10, "01"},
		"a commit has waited for it since before a ping": {100, 50, 1 << 20, "01"},
		"the hub's last commit is out of reach":          {100 << 20, 90 << 20, 10, ""},
	} {
		log := claimLog{heardAt: claimsFork - c.heard, copiedAt: claimsFork - c.copied}
		claim := &control.Claim{Since: control.Position{Epoch: 1, LSN: claimsFork - c.since}, Listens: true, TakesCopies: true, Heard: 1}
		v, err := Judge{Node: "new", Epoch: 2, Evidence: log}.SettleClaim(t.Context(), control.Doubt{Backend: control.Backend{Epoch: 1, Database: "d"}, Claim: claim}, log)
		if err != nil || v.Missed != c.missed || v.Granted != (c.missed != "") {
			t.Errorf("%s: got %+v, %v", name, v, err)
		}
	}
}

// A listener's later range lets a shared scan succeed, though all of the holder's is gone.
func TestAClaimThatLiesWhollyInAGapIsRefused(t *testing.T) {
	var evidence claims
	evidence.scans.Run = func([][2]control.LSN) ([]control.Event, error) {
		return []control.Event{{Kind: control.GapEvent, End: claimsFork + 16<<20}}, nil
	}
	doubt := control.Doubt{Backend: control.Backend{Epoch: 1}, Claim: &control.Claim{Since: control.Position{Epoch: 1, LSN: claimsFork - 100}}}
	v, err := Judge{Node: "new", Epoch: 2, Evidence: claimLog{}}.SettleClaim(t.Context(), doubt, &evidence)
	if err != nil || v.Granted || v.Refusal == "" {
		t.Errorf("got %+v, %v", v, err)
	}
}

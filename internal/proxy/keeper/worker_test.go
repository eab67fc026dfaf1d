package keeper

import (
	"testing"

	"holdfast/internal/tools/testkit"
)

func TestAWorkerExitsOnlyOnceTheKeeperKnowsOfEveryClose(t *testing.T) {
	const closes = 2000 // more than a channel holds
	near, far, err := socketPair()
	testkit.Must(t, err)
	defer closeAll(far)
	w := &Worker{channel: near}
	for cookie := range uint64(closes) {
		w.Drop(cookie)
	}
	if len(w.drops) == 0 {
		t.Fatal("the channel did not fill up")
	}
	go func() {
		w.Finish()
		closeAll(near)
	}()
	var r receiver
	for want := range uint64(closes) {
		if m, err := r.receive(far, true); err != nil || m.kind != drop || m.cookie != want {
			t.Fatalf("message %d is %+v, %v", want, m, err)
		}
	}
}

package signals

import (
	"fmt"
	"slices"
	"testing"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
)

func TestWhomAStatementMaySignal(t *testing.T) {
	const own, peer, superuser, twice, shared, nobody = 11, 12, 13, 14, 15, 16
	census := &control.Census{UserOf: map[uint32]int{own: 0, peer: 0, superuser: 1, twice: -1}, Owners: []control.Owner{{Backend: shared}}}
	for pid, want := range map[uint32]string{
		own: "true false ", peer: "true true ", nobody: "false false ",
		superuser: "true false " + failure.CodeNoRights, twice: "true false " + failure.CodeUnsupported, shared: "true false " + failure.CodeUnsupported,
	} {
		for _, bit := range []uint32{0, probe.TerminateBit} {
			targets := &Targets{census: census, rights: []byte{probe.MaySignal, probe.NeedsSuperuser}, mayCancel: true, mayTerminate: true}
			signal, asked, sends := targets.Ask(failure.New(failure.CodeWarning, "PID -%d is not a backend", pid|bit).Append(nil), own)
			code := ""
			if targets.Refused() {
				code = targets.TakeRefusal().Code
			}
			if got := fmt.Sprintf("%v %v %s", asked, sends, code); got != want || sends && signal != (control.Signal{PID: pid, Terminate: bit != 0}) {
				t.Errorf("for %d with bit %x: %q and %+v, not %q", pid, bit, got, signal, want)
			}
			if targets.EndsItself() != (pid == own && bit != 0) {
				t.Errorf("for %d with bit %x, it ends itself: %v", pid, bit, targets.EndsItself())
			}
		}
	}
}

func TestOneBatchTravelsAtATime(t *testing.T) {
	var q Queue[string]
	q.Add("a", control.Signal{PID: 1})
	first := q.Next()
	if q.Add("b", control.Signal{PID: 2}); len(first) != 1 || q.Next() != nil || !q.Owes("a") || !q.Owes("b") {
		t.Fatal("the second does not wait for the first")
	}
	if !slices.Equal(q.Landed(), []string{"a"}) || len(q.Next()) != 1 || q.Owes("a") || !q.Owes("b") {
		t.Error("the second does not follow")
	}
}

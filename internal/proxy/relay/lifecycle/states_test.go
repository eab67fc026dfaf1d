package lifecycle

import (
	"testing"

	"holdfast/internal/shared/wire"
)

func TestABackendIsIdleOnlyIfItIsFitAndOwesNothing(t *testing.T) {
	for b, want := range map[Left]Step{
		{Status: wire.Idle}: BeIdle,
		{Status: wire.Idle, Replica: true, Standby: true}:   BeIdle,
		{Status: wire.Idle, Owes: true}:                     Stay,
		{Status: wire.Idle, Cancelled: true, Tainted: true}: Stay,
		{Status: wire.Idle, Tainted: true}:                  Discard,
		{Status: wire.Idle, Tainted: true, Owes: true}:      Desert,
		{Status: wire.InBlock}:                              Retire,
		{Status: wire.Idle, Standby: true}:                  Retire,
		{Status: wire.Idle, Replica: true}:                  Carry,
	} {
		if got := b.Next(); got != want {
			t.Errorf("%+v: the step is %d, want %d", b, got, want)
		}
	}
}

package ruling

import (
	"errors"
	"testing"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

func TestOnlyATerminateOnAServerThatCarriesOnStands(t *testing.T) {
	fatal := &wire.Error{Code: failure.CodeAdminShutdown}
	for name, c := range map[string]struct {
		verdict control.Verdict
		err     error
		want    *wire.Error
	}{
		"the server carries on": {control.Verdict{Epoch: 1}, nil, fatal},
		"it has been replaced":  {control.Verdict{Epoch: 2}, nil, nil},
		"it was incidental":     {control.Verdict{Epoch: 1, Incidental: true}, nil, nil},
		"no agent answers":      {control.Verdict{Epoch: 1}, errors.New("late"), nil},
	} {
		var commit replay.Commit
		q := Ask(control.Backend{Epoch: 1}, Meant(fatal, nil), &commit, false, nil)
		if got := q.Answered(c.verdict, c.err, &commit, new(replay.Basis)); got != c.want || !q.Terminated {
			t.Errorf("%s: %v, after %+v", name, got, q)
		}
	}
}

func TestAnIdleTimeoutIsNotMeantForAClientThatWaitedForTheProxy(t *testing.T) {
	fatal := &wire.Error{Code: failure.CodeIdleInBlock}
	for _, waited := range []bool{false, true} {
		if got := Meant(fatal, func() bool { return waited }); (got == nil) != waited {
			t.Errorf("it has waited: %t, and gets %v", waited, got)
		}
	}
}

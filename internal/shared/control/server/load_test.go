package server

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"holdfast/internal/shared/control"
)

func TestOnlyBackendsThatWantACoreAreLoad(t *testing.T) {
	const ms = uint64(time.Millisecond)
	q, began := runQueue{}, time.Now()
	now := began.Add(100 * time.Millisecond)
	for pid, totals := range []procfs.ProcSchedstat{{}, {RunningNanoseconds: 50 * ms}, {RunningNanoseconds: 25 * ms, WaitingNanoseconds: 75 * ms}, {WaitingNanoseconds: 100 * ms}} {
		q.note(uint32(pid), procfs.ProcSchedstat{}, false, began)
		q.note(uint32(pid), totals, pid == 3, now)
	}
	q.note(4, procfs.ProcSchedstat{RunningNanoseconds: 9000 * ms}, false, now) // of any time before
	if running, runnable, slow := q.sum(now); slow != 1 || running != 0.75 || runnable != 1.5 {
		t.Errorf("%v were running and %v runnable", running, runnable)
	}
	if _, runnable, _ := q.sum(now.Add(time.Minute)); runnable > 0 || len(q.readings) > 0 {
		t.Errorf("after a minute, %v are runnable and %d readings are kept", runnable, len(q.readings))
	}
}

func TestNoOtherProcessIsMeasured(t *testing.T) {
	s := &Server{db: struct {
		Database
		Tallier
	}{}}
	if load, err := s.load(t.Context(), control.LoadRequest{Quick: []uint32{uint32(os.Getpid()), 1 << 31}}); !errors.Is(err, errNoProcesses) {
		t.Errorf("got %+v, %v", load, err)
	}
}

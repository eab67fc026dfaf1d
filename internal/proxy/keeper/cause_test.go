package keeper

import (
	"log/slog"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/tools/testkit"
)

func TestOnlyAWorkersOwnEndIsBlamedOnItsRequest(t *testing.T) {
	for _, test := range []struct {
		name   string
		signal syscall.Signal
		before func(*worker)
		blamed bool
	}{
		{"killed", syscall.SIGKILL, func(*worker) {}, false},
		{"crashed", syscall.SIGPIPE, func(*worker) {}, true},
		{"hung", syscall.SIGKILL, func(w *worker) { w.stillFor = hungTicks + 1 }, true},
		{"out of memory", syscall.SIGKILL, func(w *worker) { w.oomKills++ }, true},
	} {
		for _, reapedFirst := range []bool{false, true} {
			memory, file, err := checkpoint.Create()
			testkit.Must(t, err)
			slot := memory.NewSlot()
			slot.Commit(nil)
			slot.SetRunning(true)

			k := &keeper{log: slog.New(slog.DiscardHandler)}
			k.door[0], k.door[1], err = socketPair()
			testkit.Must(t, err)
			near, far, err := socketPair()
			testkit.Must(t, err)
			process := exec.Command("sleep", "60")
			process.ExtraFiles = []*os.File{os.NewFile(uintptr(near), "channel")}
			testkit.Must(t, process.Start())
			process.ExtraFiles[0].Close()
			testkit.Must(t, send(k.door[0], message{kind: hello, number: uint32(process.Process.Pid), fds: []int{far, int(file.Fd())}}, true))
			k.admit()
			closeAll(far, k.door[0], k.door[1])

			test.before(k.workers[0])
			k.workers[0].signal(test.signal)
			testkit.Eventually(t, "its end", func() error {
				return unix.Waitid(unix.P_PID, process.Process.Pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil)
			})
			if reapedFirst {
				k.reap()
			}
			k.listen()

			source, unmap, err := checkpoint.Open(int(file.Fd()))
			testkit.Must(t, err)
			saved, err := source.Read(slot.Cell())
			if testkit.Must(t, err); saved.Running != test.blamed || len(k.workers) > 0 {
				t.Errorf("%s, reaped first %t: blamed %t, with %d workers left", test.name, reapedFirst, saved.Running, len(k.workers))
			}
			k.reap()
			unmap()
			file.Close()
		}
	}
}

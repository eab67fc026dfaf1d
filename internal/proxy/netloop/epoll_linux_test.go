package netloop

import (
	"io"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func impatientRig(t *testing.T) *rig {
	r := newRig(t, newNativeDriver, false)
	r.do(func() { r.loop.driver.(*epoll).silentLimit = 300 * time.Millisecond })
	return r
}

func TestSilentServerIsDropped(t *testing.T) {
	r := impatientRig(t)
	h, far := r.connect(nil)
	raw, err := tcp(far).SyscallConn()
	must(t, err)
	dropAll := &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
	must(t, raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, dropAll)
	}))
	must(t, err)
	r.do(func() { h.Write([]byte("anyone there?")) })
	r.expectClosedAfter(h, nil)
}

func TestServerThatIsNotReadingIsKept(t *testing.T) {
	r := impatientRig(t)
	p := random(32 << 20)
	_, far := r.connect(func(h *recorder) { h.Write(p) })
	time.Sleep(2 * time.Second)
	r.expect(far, p)
}

func TestNoAllocationPerEvent(t *testing.T) {
	r := newRig(t, newNativeDriver, false)
	_, far := r.connect(echo)
	p := random(64)
	if n := testing.AllocsPerRun(200, func() {
		_, _ = far.Write(p)
		_, _ = io.ReadFull(far, p)
	}); n != 0 {
		t.Fatalf("%v allocations a round trip", n)
	}
}

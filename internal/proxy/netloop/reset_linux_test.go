package netloop

import (
	"net"
	"testing"
	"time"

	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/tools/testkit"
)

// busy is a handler whose work outlasts its input.
type busy struct {
	copier
	done bool
}

func (b *busy) Unfinished() bool { return !b.done }
func (b *busy) NeedsInput() bool { return b.done }

func TestWorkOutlivesAResetAndThenItsProcess(t *testing.T) {
	listener, err := Listen("127.0.0.1:0")
	testkit.Must(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	testkit.Must(t, err)
	accepted, err := listener.Accept()
	testkit.Must(t, err)
	newLoop := func(memory []byte, keeper Keeper) *Loop {
		l, err := New()
		testkit.Must(t, err)
		l.KeepIn(checkpoint.NewArena(memory, func([]byte) {}), keeper)
		return l
	}

	memory, first := make([]byte, 64<<20), &busy{copier: copier{input: []byte("a write")}}
	dying := newLoop(memory, first)
	c, err := dying.Adopt(accepted, first)
	testkit.Must(t, err)
	c.Keep()
	testkit.Must(t, client.(*net.TCPConn).SetLinger(0))
	testkit.Must(t, client.Close())
	for began := time.Now(); !c.readEnded && time.Since(began) < testkit.Patience; {
		testkit.Must(t, dying.wait(time.Second))
	}
	c.Write([]byte("a reply that nobody reads"))
	dying.flush()
	if !c.readEnded || c.state != open {
		t.Fatalf("its input has ended: %v, and its state is %v", c.readEnded, c.state)
	}
	c.link.close(false)
	dying.driver.close()

	source, err := checkpoint.NewSource(memory)
	testkit.Must(t, err)
	saved, err := source.Read(first.cell)
	testkit.Must(t, err)
	in, err := Inherit(first.fd, saved)
	testkit.Must(t, err)
	second := &busy{}
	heir := newLoop(make([]byte, len(memory)), second)
	defer heir.stop()
	c, err = heir.Resume(in, second)
	testkit.Must(t, err)
	c.Keep()
	c.CatchUp(in)
	if heir.flush(); string(in.Progress) != "a write" || c.state != open {
		t.Fatalf("the successor has %q, in state %v", in.Progress, c.state)
	}
	second.done = true
	c.Touch()
	if heir.flush(); c.state == open {
		t.Error("the connection has outlasted the work")
	}
}

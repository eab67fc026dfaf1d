package netloop

import (
	"bytes"
	"io"
	"net"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"holdfast/internal/proxy/checkpoint"
	"holdfast/internal/tools/testkit"
)

// copier is a keeper, and a handler that notes its input.
type copier struct {
	deaf
	fd    int
	cell  uint32
	input []byte
}

func (c *copier) Keep(_ uint64, cell uint32, fd int) bool {
	c.fd, _ = unix.Dup(fd)
	c.cell = cell
	return true
}

func (c *copier) Pass(uint64, uint32, int) (func(), bool) { return nil, false }
func (c *copier) Drop(uint64)                             {}
func (c *copier) Receive(p []byte)                        { c.input = append(c.input, p...) }
func (c *copier) Checkpoint(record []byte) []byte         { return append(record, c.input...) }

// The process dies after a read and after a send, each before it has made a note of it.
func TestASuccessorGoesByTheKernelsCounts(t *testing.T) {
	t.Run("tcp", func(t *testing.T) {
		listener, err := Listen("127.0.0.1:0")
		testkit.Must(t, err)
		succeedOn(t, listener, func(c *Conn, call uintptr, p []byte) unix.Errno {
			_, errno := transfer(map[uintptr]uintptr{unix.SYS_RECVMMSG: unix.SYS_RECVFROM, unix.SYS_SENDMMSG: unix.SYS_SENDTO}[call], c.link.(keepable).descriptor(), p, 0)
			return errno
		})
	})
	t.Run("unix", func(t *testing.T) {
		listener, err := net.Listen("unix", filepath.Join(t.TempDir(), "s"))
		testkit.Must(t, err)
		succeedOn(t, newListener(listener), func(c *Conn, call uintptr, p []byte) unix.Errno {
			half := &c.tally().in
			if call == unix.SYS_SENDMMSG {
				half = &c.tally().out
			}
			return half.run(call, c.link.(keepable).descriptor(), p, 0)
		})
	})
}

// bareCall reads or sends as the loop would, and makes no note of it.
func succeedOn(t *testing.T, listener net.Listener, bareCall func(c *Conn, call uintptr, p []byte) unix.Errno) {
	defer listener.Close()
	client, err := net.Dial(listener.Addr().Network(), listener.Addr().String())
	testkit.Must(t, err)
	defer client.Close()
	testkit.Must(t, client.SetDeadline(time.Now().Add(testkit.Patience)))
	accepted, err := listener.Accept()
	testkit.Must(t, err)

	memory, first := make([]byte, 64<<20), &copier{}
	dying, err := New()
	testkit.Must(t, err)
	dying.KeepIn(checkpoint.NewArena(memory, func([]byte) {}), first)
	c, err := dying.Adopt(accepted, first)
	testkit.Must(t, err)
	slot := c.Keep()
	c.Write([]byte("sent, unsent"))
	dying.checkpoint()
	if errno := bareCall(c, unix.SYS_SENDMMSG, []byte("sent, ")); errno != 0 {
		t.Fatal(errno)
	}
	_, err = client.Write([]byte("read, unread"))
	testkit.Must(t, err)
	testkit.Eventually(t, "the input to come", func() error {
		if errno := bareCall(c, unix.SYS_RECVMMSG, slot.Intake(len("read, "))); errno != 0 {
			return errno
		}
		return nil
	})
	c.link.close(false)
	dying.driver.close()

	source, err := checkpoint.NewSource(memory)
	testkit.Must(t, err)
	saved, err := source.Read(first.cell)
	testkit.Must(t, err)
	in, err := Inherit(first.fd, saved)
	testkit.Must(t, err)
	heir, err := New()
	testkit.Must(t, err)
	defer heir.stop()
	second := &copier{}
	heir.KeepIn(checkpoint.NewArena(make([]byte, len(memory)), func([]byte) {}), second)
	c, err = heir.Resume(in, second)
	testkit.Must(t, err)
	c.CatchUp(in)
	testkit.Must(t, heir.wait(time.Second))
	c.CloseWrite()
	heir.flush()

	if got, err := io.ReadAll(client); !bytes.Equal(got, []byte("sent, unsent")) || string(second.input) != "read, unread" {
		t.Errorf("the client got %q and %v, and the handler %q", got, err, second.input)
	}
	if _, err := source.Read(first.cell); err == nil {
		t.Error("another successor could start from the same checkpoint")
	}
}

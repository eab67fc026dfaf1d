package keeper

import (
	"os"
	"testing"

	"golang.org/x/sys/unix"

	"holdfast/internal/tools/testkit"
)

func pair(t *testing.T) (near, far int) {
	near, far, err := socketPair()
	testkit.Must(t, err)
	return near, far
}

// The first keeper dies with the socket, at some point of passing it on.
func TestASocketInTransitOutlivesTheKeeper(t *testing.T) {
	const cookie = 7
	for name, c := range map[string]struct{ arrived, dropped, receiverFirst bool }{
		"before its offer":                {},
		"after it":                        {arrived: true},
		"and its receiver is heard first": {arrived: true, receiverFirst: true},
		"and its session has ended":       {arrived: true, dropped: true},
	} {
		t.Run(name, func(t *testing.T) {
			in, out := pair(t)
			door := [2]*os.File{os.NewFile(uintptr(in), ""), os.NewFile(uintptr(out), "")}
			newKeeper := func() *keeper {
				k := &keeper{door: [2]int{in, out}, sockets: sockets{held: map[uint64]*socket{}}}
				k.admit()
				k.listen()
				return k
			}
			sender, receiver := &Worker{door: door, arenaFile: door[0]}, &Worker{door: door, arenaFile: door[0]}
			own, client := pair(t)
			testkit.Must(t, sender.enlist())
			forget, _ := sender.Pass(cookie, 0, own)
			closeAll(newKeeper().sockets.held[cookie].fd)

			order := []*Worker{sender, receiver}
			if c.receiverFirst {
				order = []*Worker{receiver, sender}
			}
			for _, w := range order {
				testkit.Must(t, w.enlist())
			}
			if c.arrived {
				if receiver.repeated(cookie); c.dropped {
					receiver.transit.noteDropped(cookie)
				} else {
					receiver.Keep(cookie, 0, own)
				}
			}
			closeAll(own)
			forget()

			k := newKeeper()
			if k.sockets.waits() {
				k.sockets.offer(k.workers[1])
				m, err := k.receiver.receive(receiver.channel, true)
				testkit.Must(t, err)
				if closeAll(m.fds...); receiver.repeated(m.cookie) != c.arrived {
					t.Error("the receiver would have it twice, or never")
				}
			}
			k.listen()
			if k.sockets.moving() == c.arrived {
				t.Errorf("an offer is open: %t", k.sockets.moving())
			}
			if err := unix.Send(client, []byte{0}, unix.MSG_NOSIGNAL); (err != nil) != c.dropped {
				t.Errorf("the client's write gives %v", err)
			}
			door[1].Close()
		})
	}
}

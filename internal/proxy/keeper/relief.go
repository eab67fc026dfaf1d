package keeper

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	"github.com/coreos/go-systemd/v22/daemon"
	"golang.org/x/sys/unix"
)

// A supervisor whose process has died starts the proxy again. That process must neither fight the
// workers for the port nor leave them unsupervised, so it takes the place of the keeper that stands in.

// relief is where the two meet: a socket that has a name but no file, which only their own user is served on.
type relief struct {
	address  *unix.SockaddrUnix
	standsIn bool
	relieved bool      // this keeper has, so a tether means nothing to it
	adoptAt  time.Time // see adopt; zero if it is not to
	listener int       // if it stands in, and the name was free
}

// reliefPatience is how long a stand-in expects to be relieved.
const reliefPatience = time.Second

// withRelief is the value of standInVariable for a stand-in that is given the listener, after the door.
const withRelief = "relief"

func reliefAddress(path string) *unix.SockaddrUnix {
	if whole, err := filepath.Abs(path); err == nil {
		path = whole
	}
	return &unix.SockaddrUnix{Name: fmt.Sprintf("@holdfast/%d/%x", os.Geteuid(), sha256.Sum256([]byte(path)))}
}

// listenForRelief returns -1 if the name is taken, as by a proxy that shares the port and the file.
func listenForRelief(address *unix.SockaddrUnix, log *slog.Logger) int {
	listener, err := unix.Socket(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, 0)
	if err == nil {
		if err = errors.Join(unix.Bind(listener, address), unix.Listen(listener, 8)); err == nil {
			return listener
		}
		closeAll(listener)
	}
	log.Warn("if this proxy is started again, it will not find the processes that are still running", "error", err)
	return -1
}

func (r *relief) polled(files map[string]int) []unix.PollFd {
	fd, tethered := files[Tether]
	if r.standsIn || r.relieved || !tethered {
		fd = r.listener // poll ignores a negative one
	}
	return []unix.PollFd{{Fd: int32(fd), Events: unix.POLLIN}}
}

func isOwnUser(connection int) bool {
	peer, err := unix.GetsockoptUcred(connection, unix.SOL_SOCKET, unix.SO_PEERCRED)
	return err == nil && int(peer.Uid) == os.Geteuid()
}

// standIn is for a keeper that no supervisor has started. It reports whether systemd has been told, which needs no more.
func (k *keeper) standIn() bool {
	k.relief.standsIn = true
	k.log.Warn("the proxy's first process has died; a new keeper stands in", "pid", os.Getpid())
	told, err := daemon.SdNotify(false, fmt.Sprint("MAINPID=", os.Getpid()))
	if err != nil {
		k.log.Warn("cannot tell systemd of the new keeper", "error", err)
	}
	return told
}

// adopt has a worker that this keeper has not started hand over to one that it has, as in an upgrade. A supervisor
// knows a proxy as a process and its descendants, and expects a restart to read the binary and the configuration.
func (k *keeper) adopt() {
	at := &k.relief.adoptAt
	if at.IsZero() || time.Now().Before(*at) || k.serving == nil || k.starting != 0 {
		return
	}
	if *at = (time.Time{}); k.closed || k.stopping {
		return
	}
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err == nil {
		defer closeAll(ends[:]...)
		err = k.startAfresh(ends[0], fmt.Sprint(HandoverVariable, "=", k.serving.format))
	}
	if err == nil {
		k.upgrading, err = true, send(k.serving.channel, message{kind: succeed, number: uint32(k.starting), fds: ends[1:]}, false)
	}
	if err != nil {
		k.log.Error("cannot start a worker of this keeper's own", "error", err)
	}
}

// tendRelief reports whether another keeper has taken over.
func (k *keeper) tendRelief() bool {
	r := &k.relief
	if polled := r.polled(k.files); polled[0].Fd < 0 {
		return false
	} else if n, _ := unix.Poll(polled, 0); n <= 0 {
		return false
	}
	if !r.standsIn {
		r.listener = listenForRelief(r.address, k.log) // the tether has ended
		k.standIn()
		return false
	}
	if k.stopping || k.closed { // the newcomer can have the port
		closeAll(r.listener)
		r.listener = -1
		return false
	}
	if k.serving == nil || k.starting != 0 || k.sockets.waits() || k.sockets.moving() {
		return false // only this process has those
	}
	newcomer, _, err := unix.Accept4(r.listener, unix.SOCK_CLOEXEC)
	if err != nil {
		return false
	}
	if !isOwnUser(newcomer) || send(newcomer, message{kind: relieved, fds: k.door[:]}, false) != nil {
		closeAll(newcomer)
		return false
	}
	closeAll(r.listener)
	for _, w := range k.workers {
		_ = send(w.channel, message{kind: relieved}, false) // if it has ended, so has the proxy
	}
	return true
}

// relieve takes the place of a keeper that stands in, and reports whether there was one.
func (k *keeper) relieve() bool {
	connection, err := unix.Socket(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer closeAll(connection)
	if unix.Connect(connection, k.relief.address) != nil || !isOwnUser(connection) {
		return false
	}
	m, err := k.receiver.receive(connection, true)
	if err != nil || len(m.fds) != len(k.door) {
		return false
	}
	k.door, k.relief.relieved, k.relief.adoptAt = [2]int(m.fds), true, time.Now()
	k.log.Info("this process is now the keeper of the proxy that was still running", "pid", os.Getpid())
	return true
}

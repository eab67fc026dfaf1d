// Package keeper lets a proxy's connections outlive its process.
//
// A proxy is a keeper and a worker, and during an upgrade several workers. The keeper holds
// the listeners, a copy of each client's socket and each worker's shared memory, and carries no
// traffic. When a worker ends or hangs, it starts another and gives it the sockets. A worker that is
// being upgraded passes its sockets on by the same way. The keeper never reads a checkpoint, so
// it can serve workers of later releases.
//
// If the keeper dies, the worker starts a stand-in. If a supervisor then starts the proxy
// again, that process relieves the stand-in.
package keeper

import (
	"encoding/binary"
	"io"
	"os"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// The variables that tell a process of its part.
const (
	// workerVariable lists the names of a worker's files, one a line, from firstFile on.
	workerVariable  = "HOLDFAST_WORKER"
	standInVariable = "HOLDFAST_STAND_IN"
	// starterVariable has the PID of the keeper that has started a worker.
	starterVariable = "HOLDFAST_KEEPER"
	// HandoverVariable is package handover's. The channel that goes with it is the file before firstFile.
	HandoverVariable = "HOLDFAST_HANDOVER"
	firstFile        = 4
)

// The names of files that are the keeper's own concern.
const (
	// A worker sends the keeper a channel through the door. Every process holds both of its ends, so it outlasts any keeper.
	doorIn, doorOut = "door in", "door out"
	executable      = "executable"
	// previous is the arena of the worker that served last.
	previous = "previous"
	// stopped tells a worker that the proxy is stopping. The file means nothing.
	stopped = "stopped"
	// Tether reads end-of-file once the process that the supervisor knows has ended, if that is no keeper. See package handover.
	Tether = "tether"
)

// kind is that of a message. One that is not known is ignored.
type kind byte

const (
	// From a worker.
	hello  kind = iota + 1 // through the door, with its PID, a channel and its arena
	serve                  // it takes new clients, hands over in this format, and needs these files to be replaced
	retire                 // another worker is about to serve
	stop                   // the proxy is stopping, and the listener of that name is to be closed
	keep                   // a socket, and the cell of its slot
	pass                   // the same, for the worker that serves
	drop                   // the socket with that cookie is closed

	// From the keeper.
	offer    // a socket, its cell and its arena; the answer is keep or drop
	relieved // another keeper follows; to that one, with the door
	succeed  // the keeper has started a successor with this PID; here is its handover channel
)

type message struct {
	kind   kind
	cookie uint64
	cell   uint32
	number uint32 // of a process, an arena or a format
	names  []string
	fds    []int
}

const (
	headerSize = 17
	maxMessage = 4 << 10
	maxFiles   = 16
)

// send leaves the descriptors open. It blocks only if wait is set.
func send(channel int, m message, wait bool) error {
	data := binary.LittleEndian.AppendUint64(append(make([]byte, 0, headerSize), byte(m.kind)), m.cookie)
	data = append(binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(data, m.cell), m.number), strings.Join(m.names, "\n")...)
	var rights []byte
	if len(m.fds) > 0 {
		rights = unix.UnixRights(m.fds...)
	}
	flags := unix.MSG_NOSIGNAL
	if !wait {
		flags |= unix.MSG_DONTWAIT
	}
	for {
		if err := unix.Sendmsg(channel, data, rights, nil, flags); err != unix.EINTR {
			return err
		}
	}
}

// receiver has the buffers for one goroutine.
type receiver struct {
	data   [maxMessage]byte
	rights [32 + 4*maxFiles]byte
}

// receive returns io.EOF once the other side is gone and all that it sent has been read. Files are missing if too many are open.
func (r *receiver) receive(channel int, wait bool) (m message, err error) {
	flags := unix.MSG_CMSG_CLOEXEC
	if !wait {
		flags |= unix.MSG_DONTWAIT
	}
	n, rightsSize, _, _, err := unix.Recvmsg(channel, r.data[:], r.rights[:], flags)
	switch {
	case err == unix.EINTR, err == unix.ECONNRESET: // a reset is reported once, ahead of what is still queued
		return r.receive(channel, wait)
	case err != nil:
		return m, err
	case n < headerSize:
		return m, io.EOF
	}
	data := r.data[:n]
	m = message{kind: kind(data[0]), cookie: binary.LittleEndian.Uint64(data[1:]), cell: binary.LittleEndian.Uint32(data[9:]), number: binary.LittleEndian.Uint32(data[13:])}
	if n > headerSize {
		m.names = strings.Split(string(data[headerSize:]), "\n")
	}
	controls, _ := unix.ParseSocketControlMessage(r.rights[:rightsSize]) // the kernel wrote them
	for i := range controls {
		fds, _ := unix.ParseUnixRights(&controls[i])
		m.fds = append(m.fds, fds...)
	}
	return m, nil
}

func socketPair() (a, b int, err error) {
	fds, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	return fds[0], fds[1], os.NewSyscallError("socketpair", err)
}

func closeAll(fds ...int) {
	for _, fd := range fds {
		_ = unix.Close(fd)
	}
}

// Environment returns this process's, without what tells it of its part. With worker, it is that of a worker that inherits no files.
func Environment(worker bool) []string {
	all := slices.DeleteFunc(os.Environ(), func(pair string) bool {
		name, _, _ := strings.Cut(pair, "=")
		return name == workerVariable || name == standInVariable || name == starterVariable || name == HandoverVariable
	})
	if worker {
		all = append(all, workerVariable+"=")
	}
	return all
}

// IsWorker reports whether this process is to be one. If not, it is to Run a keeper.
func IsWorker() bool {
	_, is := os.LookupEnv(workerVariable)
	return is
}

// takeName undoes what starting from a descriptor has done to the name that ps and pgrep show.
func takeName() {
	_ = os.WriteFile("/proc/self/comm", []byte(os.Args[0][strings.LastIndexByte(os.Args[0], '/')+1:]), 0) // it is only a name
}

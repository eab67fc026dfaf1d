package postgres

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
)

// lifelineSearch is how many descriptors are looked at. The pipe is among the
// first that the postmaster opens, after its listening sockets.
const lifelineSearch = 128

// lifeline keeps backends from ever noticing that their postmaster has died. One
// that notices stops waiting for the standbys, and so shows its unreplicated
// commit to the rest. They run on instead, until an agent kills them all.
//
// They would notice by the closing of a pipe whose only writer is the postmaster.
// A lifeline is a pair of sockets that every process of the server inherits. A
// second writing end of that pipe is sent into it and never read, so the pipe
// stays open for as long as any of them lives, with or without an agent.
type lifeline [2]int

// newLifeline returns one that the programs started before close inherit.
func newLifeline() (lifeline, error) {
	return syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_DGRAM, 0)
}

// tie must follow the postmaster's start.
func (l lifeline) tie(postmaster int) error {
	pipes, err := openPipes(postmaster)
	if err != nil {
		return err
	}
	defer closeAll(pipes)
	return l.keep(pipes...)
}

// openPipes opens those that a postmaster writes, through Linux's /proc. It leaves
// out the logging collector's, which the postmaster writes as its standard error.
func openPipes(postmaster int) (pipes []int, err error) {
	for fd := 3; fd < lifelineSearch; fd++ {
		path := fmt.Sprintf("/proc/%d/fd/%d", postmaster, fd)
		target, _ := os.Readlink(path) // most are not open
		// The link's own mode tells how the descriptor was opened.
		if link, err := os.Lstat(path); err != nil || link.Mode()&0o200 == 0 || !strings.HasPrefix(target, "pipe:") {
			continue
		}
		if pipe, err := syscall.Open(path, syscall.O_WRONLY|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0); err == nil {
			pipes = append(pipes, pipe)
		}
	}
	if pipes == nil {
		return nil, errors.New("its pipes cannot be opened through /proc")
	}
	return pipes, nil
}

func closeAll(files []int) {
	for _, file := range files {
		syscall.Close(file)
	}
}

// keep holds files open for as long as any process of the server lives.
func (l lifeline) keep(files ...int) error {
	return syscall.Sendmsg(l[0], []byte{0}, syscall.UnixRights(files...), nil, 0)
}

// close lets go of the agent's own share.
func (l lifeline) close() {
	syscall.Close(l[0])
	syscall.Close(l[1])
}

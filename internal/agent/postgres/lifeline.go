package postgres

import (
	"syscall"

	"holdfast/internal/agent/postgres/pgnode"
)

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
	pipes, err := pgnode.OpenPipes(postmaster)
	if err != nil {
		return err
	}
	defer pgnode.CloseAll(pipes)
	return l.keep(pipes...)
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

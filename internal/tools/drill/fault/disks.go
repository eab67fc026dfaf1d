package fault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// disk is the folder that holds all that a node stores.
func (s *Stage) disk(node string) string { return filepath.Join(s.dir, node) }

// wipe kills a node's host and empties its disk.
func (s *Stage) wipe(node string) {
	s.kill(node)
	entries, err := os.ReadDir(s.disk(node))
	s.check("list the disk of "+node, err)
	for _, entry := range entries {
		s.check("empty the disk of "+node, os.RemoveAll(filepath.Join(s.disk(node), entry.Name())))
	}
}

// snapshot copies a node's disk as a storage system would, with the node
// stopped for that moment. The function it returns kills the host and puts the
// copy back.
func (s *Stage) snapshot(node string) (restore func()) {
	saved := filepath.Join(s.dir, node+".snapshot")
	copyTree := func(from, to string) {
		s.check("copy the disk of "+node, run(exec.CommandContext(s.ctx, "cp", "-a", from+"/.", to)))
	}
	pids := s.host(node)
	s.signal(syscall.SIGSTOP, pids)
	copyTree(s.disk(node), saved)
	s.signal(syscall.SIGCONT, pids)
	return func() {
		s.wipe(node)
		copyTree(saved, s.disk(node))
		s.check("remove the copy", os.RemoveAll(saved))
	}
}

// fill leaves no free byte on a node's disk.
func (s *Stage) fill(node string) {
	s.record.Codes = append(s.record.Codes, "53100")
	s.check("fill the disk of "+node, s.sandbox.shrink(s.disk(node)))
	s.later(func() { s.check("free the disk of "+node, s.sandbox.grow(s.disk(node))) })
}

// stallLog makes PostgreSQL's writing of its log hang, as on a disk that does not
// answer. A process that opens a leased file for writing waits in the kernel, so
// a coming segment is leased, and then enough is logged to reach it.
func (s *Stage) stallLog(node string) {
	const ahead = 4 // segments, so that the clients do not get there first
	server := s.node(node)
	text, sizeErr := direct(s.ctx, server.DSN, "SELECT pg_size_bytes(current_setting('wal_segment_size'))")
	size, _ := strconv.ParseInt(text, 10, 64) // a number, unless there was an error
	name, err := direct(s.ctx, server.DSN, fmt.Sprintf("SELECT pg_walfile_name(pg_current_wal_insert_lsn() + %d)", ahead*size))
	var segment *os.File
	if err = errors.Join(sizeErr, err); err == nil {
		segment, err = leaseSegment(filepath.Join(server.DataDir, "pg_wal", name), size)
	}
	if s.check("stall the disk of "+node, err); err != nil {
		return
	}
	ctx, cancel := context.WithCancel(s.ctx)
	var writer sync.WaitGroup
	writer.Go(func() {
		// The failover is expected to end it.
		_, _ = direct(ctx, server.DSN, fmt.Sprintf("SELECT pg_logical_emit_message(true, 'drill', repeat('x', %d))", ahead*size))
	})
	s.later(func() { segment.Close(); cancel(); writer.Wait() })
}

// leaseSegment makes the segment, unless the server has one ready.
func leaseSegment(path string, size int64) (*os.File, error) {
	var dir unix.Stat_t
	draft := path + ".drill"
	err := errors.Join(unix.Stat(filepath.Dir(path), &dir), os.WriteFile(draft, make([]byte, size), 0o600))
	if err == nil {
		err = os.Chown(draft, int(dir.Uid), int(dir.Gid))
	}
	if err == nil {
		err = os.Link(draft, path)
	}
	if _ = os.Remove(draft); err != nil && !errors.Is(err, os.ErrExist) {
		return nil, err
	}
	segment, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if _, err := unix.FcntlInt(segment.Fd(), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		segment.Close()
		return nil, fmt.Errorf("lease %s: %w", path, err)
	}
	return segment, nil
}

package fault

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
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

package checkpoint

import (
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// Create makes an arena in a file that has no name. It lasts as long as the process.
func Create() (*Arena, *os.File, error) {
	fd, err := unix.MemfdCreate("holdfast-checkpoints", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(fd), "checkpoints")
	var memory []byte
	if err = file.Truncate(Size); err == nil {
		memory, err = mapFile(fd)
	}
	if err != nil {
		file.Close()
		return nil, nil, err
	}
	return NewArena(memory, func(pages []byte) { _ = unix.Madvise(pages, unix.MADV_REMOVE) }), file, nil // they would only stay in use
}

// Open maps another process's arena. Nothing that was read from it may be used after unmap, except the copies.
func Open(fd int) (s *Source, unmap func(), err error) {
	memory, err := mapFile(fd)
	if err != nil {
		return nil, nil, err
	}
	unmap = func() { _ = unix.Munmap(memory) }
	if s, err = NewSource(memory); err != nil {
		unmap()
		return nil, nil, err
	}
	return s, unmap, nil
}

// mapFile keeps the memory out of core dumps, since it holds credentials and keys.
func mapFile(fd int) ([]byte, error) {
	memory, err := unix.Mmap(fd, 0, Size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err == nil {
		if err = unix.Madvise(memory, unix.MADV_DONTDUMP); err != nil {
			_ = unix.Munmap(memory)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("map shared memory: %w", err)
	}
	return memory, nil
}

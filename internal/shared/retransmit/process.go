package retransmit

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// InProcess is Promptly for the sockets of another process, which PostgreSQL has no setting for. It needs the right to trace that.
func InProcess(pid int) error {
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return os.NewSyscallError("pidfd_open", err)
	}
	defer unix.Close(process)
	dir := "/proc/" + strconv.Itoa(pid) + "/fd"
	entries, err := os.ReadDir(dir)
	for _, entry := range entries {
		if target, _ := os.Readlink(filepath.Join(dir, entry.Name())); !strings.HasPrefix(target, "socket:") { // or it has been closed
			continue
		}
		number, _ := strconv.Atoi(entry.Name()) // digits
		if fd, failure := unix.PidfdGetfd(process, number, 0); failure == nil {
			Promptly(fd)
			unix.Close(fd)
		} else if !errors.Is(failure, unix.EBADF) {
			return os.NewSyscallError("pidfd_getfd", failure)
		}
	}
	return err
}

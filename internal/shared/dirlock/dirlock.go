// Package dirlock gives one process at a time the use of a directory.
package dirlock

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
)

// Take makes the directory if need be, and keeps others out of it until the
// file is closed or the process ends. If another has it, the error is the
// phrase taken, followed by the directory's name.
func Take(dir string, mode fs.FileMode, taken string) (*os.File, error) {
	if err := os.MkdirAll(dir, mode); err != nil {
		return nil, err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		lock.Close()
		if errors.Is(err, syscall.EWOULDBLOCK) {
			return nil, fmt.Errorf("%s %s", taken, dir)
		}
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	}
	return lock, nil
}

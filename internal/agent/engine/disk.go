package engine

import (
	"errors"
	"os"
	"time"
)

// TestDisk returns once a new file in dir has reached the disk.
func TestDisk(dir string) error {
	file, err := os.CreateTemp(dir, "holdfast-test-")
	if err != nil {
		return err
	}
	removed := os.Remove(file.Name())
	_, written := file.WriteString("test")
	return errors.Join(removed, written, file.Sync(), file.Close())
}

// AwaitLogDisk waits for as long as a process of the server would that logs a message. Like that, it flushes nothing, and goes on after an error.
func (p *Process) AwaitLogDisk() {
	if log, err := os.OpenFile(p.logPath, os.O_WRONLY|os.O_APPEND, 0); err == nil {
		_, _ = log.Write(nil) // it queues behind a write that hangs
		log.Close()
	}
	_ = os.Chtimes(p.logPath, time.Now(), time.Time{}) // that needs the file system's journal
}

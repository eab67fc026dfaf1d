package engine

import (
	"errors"
	"os"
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

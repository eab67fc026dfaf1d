package pgnode

import (
	"bytes"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

// A base backup fails at a file that is still root's, unless it has that name.
func TestAFileIsWrittenUnderANameThatBackupsSkip(t *testing.T) {
	dir := t.TempDir()
	watch, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	if err != nil {
		t.Fatal(err)
	}
	defer unix.Close(watch)
	if _, err := unix.InotifyAddWatch(watch, dir, unix.IN_CREATE); err != nil {
		t.Fatal(err)
	}
	if err := (Tools{}).Write(filepath.Join(dir, "notes"), nil); err != nil {
		t.Fatal(err)
	}
	event := make([]byte, 4096)
	_, err = unix.Read(watch, event)
	if name := bytes.TrimRight(event[unix.SizeofInotifyEvent:], "\x00"); !bytes.HasPrefix(name, []byte("pgsql_tmp")) {
		t.Errorf("it was made as %q (error: %v)", name, err)
	}
}

package pgnode

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func TestSettingsAreCheckedOffTheCommandLine(t *testing.T) {
	bin := t.TempDir()
	script := "#!/bin/sh\necho \"$@\" >" + bin + "/arguments\nfor last; do :; done\ncat \"${last#*=}\" >" + bin + "/file\n"
	syscall.ForkLock.RLock() // a process that is forked while the file is open would keep it from being run
	err := os.WriteFile(filepath.Join(bin, "postgres"), []byte(script), 0o700)
	syscall.ForkLock.RUnlock()
	if err != nil {
		t.Fatal(err)
	}
	if err := (Tools{bin: bin}).CheckValues(map[string]string{"archive_command": "TOKEN=hush true"}); err != nil {
		t.Fatal(err)
	}
	arguments, _ := os.ReadFile(filepath.Join(bin, "arguments"))
	file, _ := os.ReadFile(filepath.Join(bin, "file"))
	if strings.Contains(string(arguments), "hush") || !strings.Contains(string(file), "hush") {
		t.Errorf("the arguments are %q, and the file has %q", arguments, file)
	}
}

func TestAnUnknownReleaseIsRefusedByItsNumber(t *testing.T) {
	bin, err := os.MkdirTemp("", "holdfast-test-") // the server's user must reach it
	if err != nil {
		t.Fatal(err)
	}
	defer os.RemoveAll(bin)
	syscall.ForkLock.RLock() // as above
	err = os.WriteFile(filepath.Join(bin, "postgres"), []byte("#!/bin/sh\necho 'postgres (PostgreSQL) 20devel'\n"), 0o755)
	syscall.ForkLock.RUnlock()
	if err := errors.Join(err, os.Chmod(bin, 0o755)); err != nil {
		t.Fatal(err)
	}
	if err := CheckPrograms(bin, "postgres", nil); err == nil || !strings.Contains(err.Error(), "has PostgreSQL 20;") {
		t.Errorf("the check gives %v", err)
	}
}

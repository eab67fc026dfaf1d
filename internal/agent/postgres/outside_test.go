package postgres_test

import (
	"errors"
	"os"
	"syscall"
	"testing"

	"holdfast/internal/tools/testkit"
)

// The null device takes the server's writes and refuses a flush, which shows that one was asked for.
func TestAStartFlushesTheServersCommandLine(t *testing.T) {
	t.Parallel()
	a := newNode(t, 18, "a")
	testkit.Must(t, a.Init(a.ctx))
	path := a.DataPath("postmaster.opts")
	testkit.Must(t, errors.Join(os.RemoveAll(path), os.Symlink(os.DevNull, path)))
	err := a.Start(a.ctx)
	if failed, ok := errors.AsType[*os.PathError](err); !ok || *failed != (os.PathError{Op: "sync", Path: path, Err: syscall.EINVAL}) {
		t.Fatalf("the start gave %v", err)
	}
}

package postgres_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"holdfast/internal/tools/testkit"
)

func TestAServerLogThatTakesNoWriteCountsAsAStalledDisk(t *testing.T) {
	t.Parallel()
	a, _ := newPair(t, 18)
	awaitStall := func(stalled bool) {
		testkit.Eventually(t, fmt.Sprint("stalled is ", stalled), func() error {
			status, err := a.Status(a.ctx)
			if err == nil && stalled != (status.Unwritten > time.Second) {
				err = fmt.Errorf("the trial write has taken %v", status.Unwritten)
			}
			return err
		})
	}
	// A pipe holds up its writers until it has a reader.
	log, pipe := filepath.Join(a.opts.Dir, "server.log"), filepath.Join(a.opts.Dir, "pipe")
	testkit.Must(t, errors.Join(os.Link(log, log+".kept"), syscall.Mkfifo(pipe, 0o600), os.Rename(pipe, log)))
	defer func() { testkit.Must(t, os.Rename(log+".kept", log)) }()
	awaitStall(true)
	reader, err := os.OpenFile(log, os.O_RDWR, 0)
	testkit.Must(t, err)
	t.Cleanup(func() { reader.Close() })
	awaitStall(false)
}

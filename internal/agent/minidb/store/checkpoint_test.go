package store

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestACheckpointThatFailsLeavesTheStoreRunning(t *testing.T) {
	dir := t.TempDir()
	must := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	must(Create(dir))
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	s, err := Open(ctx, dir, Options{})
	must(err)
	path := filepath.Join(dir, checkpointFile)
	must(errors.Join(os.Remove(path), os.Mkdir(path, 0o700)))
	s.Visible.Raise(1 << 30) // so that one is due
	ended := make(chan error, 1)
	go func() { ended <- s.Run() }()
	for tried, tick := false, time.Tick(10*time.Millisecond); !tried && len(ended) == 0; <-tick {
		s.checkpointing.Lock()
		tried = !s.retryAt.IsZero()
		s.checkpointing.Unlock()
	}
	stop()
	must(<-ended)
}

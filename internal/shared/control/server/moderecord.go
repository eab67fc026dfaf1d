package server

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"strconv"
	"sync"
)

// modeRecord is a file that names the epoch in which permits may be out. It is
// for an agent that finds the server still running, so it need not outlast the host.
type modeRecord struct {
	path  string
	found string // at the start
	lost  bool   // it was there, and could not be read
	mu    sync.Mutex
}

func openModeRecord(path string) *modeRecord {
	text, err := os.ReadFile(path)
	return &modeRecord{path: path, found: string(text), lost: err != nil && !errors.Is(err, fs.ErrNotExist)}
}

func (r *modeRecord) inherited(epoch uint64) bool {
	return r.lost || r.found == strconv.FormatUint(epoch, 10)
}

func (r *modeRecord) write(ctx context.Context, epoch uint64) error {
	return r.change(ctx, func() error { return os.WriteFile(r.path, strconv.AppendUint(nil, epoch, 10), 0o600) })
}

func (r *modeRecord) remove(ctx context.Context) error {
	return r.change(ctx, func() error { return os.RemoveAll(r.path) })
}

// change keeps a term that has ended from undoing what the next one has done.
func (r *modeRecord) change(ctx context.Context, do func() error) error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err := ctx.Err(); err != nil {
		return err
	}
	return do()
}

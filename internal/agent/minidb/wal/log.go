package wal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/google/renameio/v2"

	"holdfast/internal/shared/wait"
)

// segmentSize is the size past which the next group of records starts a new file.
const segmentSize = 16 << 20

const segmentSuffix = ".log"

// ErrGone means that the log no longer reaches back to a position.
var ErrGone = errors.New("that part of the log is no longer kept")

// Log is an open log. Records become durable only while Run is running.
type Log struct {
	// Flushed is the end of the last durable record.
	Flushed Mark

	dir     string
	wake    chan struct{}
	oldest  atomic.Uint64
	stirred atomic.Pointer[time.Time]
	current *os.File // the last segment, which only Run writes

	mu       sync.Mutex
	end      LSN
	pending  []byte   // records that Run has not taken yet
	earlier  [][]byte // what goes before pending, if there have been Large payloads
	segments []LSN    // where each file starts, in order
}

// Open passes every record after from to replay, cuts off a torn tail, and
// returns the log ready for appending. A log without files starts at from.
func Open(dir string, from LSN, replay func(end LSN, payload []byte) error) (*Log, error) {
	l := &Log{dir: dir, wake: make(chan struct{}, 1), end: from}
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	for _, entry := range entries {
		if start, err := strconv.ParseUint(strings.TrimSuffix(entry.Name(), segmentSuffix), 16, 64); err == nil {
			l.segments = append(l.segments, start)
		}
	}
	if len(l.segments) == 0 {
		err = l.startSegment(from)
	} else {
		err = l.recover(replay)
	}
	if err != nil {
		return nil, errors.Join(err, l.current.Close())
	}
	l.Flushed.Raise(l.end)
	l.oldest.Store(l.segments[0])
	return l, nil
}

func (l *Log) recover(replay func(LSN, []byte) error) (err error) {
	first, err := l.segmentAt(l.end)
	if err != nil {
		return fmt.Errorf("%s: the log that follows the checkpoint is missing", l.dir)
	}
	last := l.segments[len(l.segments)-1]
	for _, start := range l.segments[slices.Index(l.segments, first):] {
		if start != first && start != l.end {
			return fmt.Errorf("%s is damaged: the log stops short of it", l.path(start))
		}
		l.current.Close()
		if l.current, err = l.openSegment(start, l.end, os.O_RDWR|os.O_APPEND); err != nil {
			return err
		}
		scanner := NewScanner(l.current, l.end)
		err := scanner.Each(replay)
		l.end = scanner.End
		// Only the last group of the last file can have been in flight at a crash.
		if errors.Is(err, ErrTorn) && start == last {
			slog.Warn("cutting a torn tail off the log", "file", l.path(start), "position", l.end)
			err = l.current.Truncate(offset(start, l.end))
		}
		if err != nil {
			return fmt.Errorf("%s: %w", l.path(start), err)
		}
	}
	return l.current.Sync() // what was read may have been only in the page cache
}

func offset(start, at LSN) int64 { return int64(headerSize + at - start) }

func (l *Log) path(start LSN) string {
	return filepath.Join(l.dir, fmt.Sprintf("%016X%s", start, segmentSuffix))
}

// segmentAt gives the start of the file that holds the byte at a position.
func (l *Log) segmentAt(at LSN) (LSN, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i, _ := slices.BinarySearch(l.segments, at+1)
	if i == 0 {
		return 0, ErrGone
	}
	return l.segments[i-1], nil
}

func (l *Log) openSegment(start, at LSN, flags int) (*os.File, error) {
	file, err := os.OpenFile(l.path(start), flags, 0)
	if err != nil {
		return nil, err
	}
	if err = ReadHeader(file); err == nil {
		if size, _ := file.Seek(0, io.SeekEnd); size < offset(start, at) {
			err = errors.New("it is shorter than it was when it was flushed")
		} else {
			_, err = file.Seek(offset(start, at), io.SeekStart)
		}
	}
	if err != nil {
		file.Close()
		return nil, fmt.Errorf("%s: %w", l.path(start), err)
	}
	return file, nil
}

func (l *Log) startSegment(start LSN) (err error) {
	if err := WriteFile(l.path(start), func(io.Writer) error { return nil }); err != nil {
		return err
	}
	l.current.Close()
	l.current, err = l.openSegment(start, start, os.O_RDWR|os.O_APPEND)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.segments = append(l.segments, start)
	return err
}

// WriteFile durably replaces a file, all at once, by a Header and what fill writes.
func WriteFile(path string, fill func(io.Writer) error) error {
	dir := filepath.Dir(path)
	file, err := renameio.NewPendingFile(path, renameio.WithTempDir(dir))
	if err != nil {
		return err
	}
	defer func() { _ = file.Cleanup() }()
	if _, err := file.Write(Header()); err != nil {
		return err
	}
	if err := fill(file); err != nil {
		return err
	}
	if err := file.CloseAtomicallyReplace(); err != nil {
		return err
	}
	return SyncDir(dir)
}

// SyncDir makes the names in a directory durable.
func SyncDir(dir string) error {
	d, err := os.Open(dir)
	if err != nil {
		return err
	}
	return errors.Join(d.Sync(), d.Close())
}

// Append adds a record and returns its end, which Flushed will reach.
// The log keeps a Large payload, so the caller must not change it.
func (l *Log) Append(payload []byte) LSN {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(payload) > Large {
		l.earlier, l.pending = append(l.earlier, appendFrame(l.pending, l.end, payload), payload), nil
	} else {
		l.pending = AppendRecord(l.pending, l.end, payload)
	}
	l.end += frameSize + LSN(len(payload))
	wait.Nudge(l.wake)
	return l.end
}

// End returns the end of the last record, durable or not.
func (l *Log) End() LSN {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.end
}

// Run writes and syncs whatever has been appended meanwhile, one group after
// another, and closes the log when ctx ends. After an error nothing is known
// about the file's tail, so the log must be opened again.
func (l *Log) Run(ctx context.Context) error {
	defer func() { l.current.Close() }()
	start, err := l.segmentAt(l.Flushed.Load())
	for group := []byte(nil); err == nil; {
		select {
		case <-ctx.Done():
			return nil
		case <-l.wake:
		}
		if cap(group) > segmentSize {
			group = nil
		}
		l.mu.Lock()
		group, l.pending = l.pending, group[:0]
		parts, end := append(l.earlier, group), l.end
		l.earlier = nil
		l.mu.Unlock()
		if end == l.Flushed.Load() {
			continue
		}
		if err := l.write(parts); err != nil {
			return err
		}
		l.Flushed.Raise(end)
		if end-start >= segmentSize {
			start, err = end, l.startSegment(end)
		}
	}
	return err
}

// write syncs a large group step by step, so that a disk that works can be told from one that has stalled.
func (l *Log) write(parts [][]byte) error {
	const step = 4 * Large
	unsynced := 0
	for _, part := range parts {
		for chunk := range slices.Chunk(part, step) {
			if unsynced >= step {
				if err := l.current.Sync(); err != nil {
					return err
				}
				l.Stir()
				unsynced = 0
			}
			if _, err := l.current.Write(chunk); err != nil {
				return err
			}
			unsynced += len(chunk)
		}
	}
	return l.current.Sync()
}

// Stir notes a step towards a large record, which no position shows.
func (l *Log) Stir() { l.stirred.Store(new(time.Now())) }

// Stirred is the time of the last such step.
func (l *Log) Stirred() time.Time { return *cmp.Or(l.stirred.Load(), &time.Time{}) }

// Trim removes the files that hold nothing at or after keep.
func (l *Log) Trim(keep LSN) error {
	l.mu.Lock()
	var old []LSN
	for len(l.segments) > 1 && l.segments[1] <= keep {
		old, l.segments = append(old, l.segments[0]), l.segments[1:]
	}
	l.oldest.Store(l.segments[0])
	l.mu.Unlock()
	for _, start := range old {
		if err := os.Remove(l.path(start)); err != nil {
			return err
		}
	}
	return nil
}

// Tail reads the durable bytes of the log from the record that starts at from,
// and waits for more until ctx ends. It returns ErrGone if from is too old.
func (l *Log) Tail(ctx context.Context, from LSN) (io.ReadCloser, error) {
	t := &tail{ctx: ctx, log: l, at: from}
	return t, t.open()
}

type tail struct {
	ctx  context.Context
	log  *Log
	at   LSN
	file *os.File
}

func (t *tail) open() error {
	start, err := t.log.segmentAt(t.at)
	if err != nil {
		return err
	}
	t.file.Close()
	if t.file, err = t.log.openSegment(start, t.at, os.O_RDONLY); errors.Is(err, os.ErrNotExist) {
		return ErrGone
	}
	return err
}

func (t *tail) Read(p []byte) (int, error) {
	if err := t.log.Flushed.Wait(t.ctx, t.at+1); err != nil {
		return 0, err
	}
	p = p[:min(LSN(len(p)), t.log.Flushed.Load()-t.at)]
	n, err := t.file.Read(p)
	if errors.Is(err, io.EOF) {
		if err = t.open(); err == nil {
			n, err = t.file.Read(p)
		}
	}
	t.at += LSN(n)
	return n, err
}

func (t *tail) Close() error { return t.file.Close() }

// Oldest is the earliest position from which Tail can read. It never waits.
func (l *Log) Oldest() LSN {
	return l.oldest.Load()
}

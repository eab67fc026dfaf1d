package config

import (
	"bytes"
	"io"
	"log/slog"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// logPatience is how long a line waits to be written, if none was waiting before it.
	logPatience = time.Millisecond
	// logBacklog lines may wait. Later ones are dropped, and counted.
	logBacklog = 4096
)

// logQueue keeps a log that has stopped taking lines, such as a full pipe, from stopping the process.
type logQueue struct {
	lines   chan logLine
	waiting atomic.Int64
	dropped atomic.Int64
}

type logLine struct {
	text    []byte
	written chan struct{}
}

var (
	latestLogger atomic.Pointer[slog.Logger]
	standardLog  = sync.OnceValue(func() io.Writer {
		return newLogQueue(os.Stderr, func(dropped int64) { latestLogger.Load().Warn("the log was blocked", "lines_dropped", dropped) })
	})
)

func newLogQueue(to io.Writer, report func(dropped int64)) *logQueue {
	q := &logQueue{lines: make(chan logLine, logBacklog)}
	go func() {
		for line := range q.lines {
			_, _ = to.Write(line.text) // there is nowhere to report a failure
			q.waiting.Add(-1)
			if close(line.written); len(q.lines) == 0 && q.dropped.Load() > 0 {
				go report(q.dropped.Swap(0))
			}
		}
	}()
	return q
}

func (q *logQueue) Write(p []byte) (int, error) {
	line, first := logLine{bytes.Clone(p), make(chan struct{})}, q.waiting.Add(1) == 1
	select {
	case q.lines <- line:
	default:
		q.waiting.Add(-1)
		q.dropped.Add(1)
	}
	if first { // so that the last words of a process are not lost
		select {
		case <-line.written:
		case <-time.After(logPatience):
		}
	}
	return len(p), nil
}

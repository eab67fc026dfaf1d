package loggate

import (
	"bytes"
	"errors"
	"io/fs"
	"os"
	"strconv"
	"syscall"
	"time"
)

// What a subscription's worker confirms to its publisher is never sent again. It logs its start when it has read its
// subscription's options, and before it connects. So it gets no further unless a failover would keep whatever it commits.

// Unopened is a file in the data directory from a promotion until the commits of that server are safe once its quorum has them.
const Unopened = "pgsql_tmp.holdfast.unopened"

// remoteFlush is synchronous_commit = on.
const remoteFlush = 3

// holdWorker returns nil unless the process is such a worker, has read its options, and has yet to connect. A parallel one says nothing to the publisher.
func holdWorker(p process, title []byte) (hold, error) {
	if !p.has(myWorker, 8) || !p.has(myFeed, 8) || p.has(publisher, 8) || p.has(isDying, 4) || p.has(isExiting, 1) || bytes.Contains(title, []byte(" parallel ")) {
		return nil, nil
	}
	level, err := p.number(commitLevel, 4)
	if err != nil {
		return nil, err
	}
	if level < remoteFlush { // the launcher starts another, until the agent has raised the option
		return func(time.Duration) bool { return syscall.Kill(p.pid, syscall.SIGTERM) == nil }, nil
	}
	path := "/proc/" + strconv.Itoa(p.pid) + "/cwd/" + Unopened
	return func(time.Duration) bool {
		_, err := os.Stat(path)
		return errors.Is(err, fs.ErrNotExist) || p.has(isDying, 4)
	}, nil
}

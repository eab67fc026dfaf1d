package relay

import (
	"bytes"
	"log/slog"
	"maps"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
)

func (w *simulation) keepLog() *bytes.Buffer {
	var log bytes.Buffer
	w.relay.log = slog.New(slog.NewTextHandler(&log, nil))
	return &log
}

func wantOneFailure(t *testing.T, w *simulation, log *bytes.Buffer, f failure.Kind) {
	t.Helper()
	c := w.relay.Snapshot().Counters
	if !maps.Equal(c.Failures, map[failure.Kind]uint64{f: 1}) || !maps.Equal(c.Errors, map[string]uint64{f.Code: 1}) {
		t.Errorf("failures are %v, and errors %v", c.Failures, c.Errors)
	}
	if lines := log.String(); strings.Count(lines, "sqlstate=") != 1 || !strings.Contains(lines, "sqlstate="+f.Code+" cause="+string(f.Cause)) {
		t.Errorf("the log has:\n%s", lines)
	}
}

func TestALostBlockIsReportedOnce(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c, log := w.newClient(), w.keepLog()
	const begin = "begin isolation level repeatable read"
	c.knows(begin)
	w.want("the block", c.query(begin)+c.query(insertRow), "")
	w.crash()
	w.promote()
	for _, text := range []string{insertRow, insertRow, "commit"} {
		w.want(text, c.query(text), failure.CodeSerialization)
	}
	wantOneFailure(t, w, log, failure.Kind{Code: failure.CodeSerialization, Cause: replay.SnapshotIsolation})
}

func TestALostSessionIsReportedOnce(t *testing.T) {
	w := newSimulation(t, 1, 4)
	c, log := w.newClient(), w.keepLog()
	c.knows("listen a")
	w.want("listen", c.query("listen a"), "")
	w.crash()
	w.promote()
	c.answer()
	wantOneFailure(t, w, log, failure.Kind{Code: failure.CodeSessionLost, Cause: replay.Listener})
}

func TestPreparingAReadIsNoRead(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.newClient()
	c.knows("select 1")
	c.s.Receive(encode(&pgproto3.Parse{Query: "select 1"}, &pgproto3.Describe{ObjectType: 'S'}, &pgproto3.Sync{}))
	w.want("the Parse", c.answer(), "")
	w.want("reads", w.relay.counters.PrimaryReads+w.relay.counters.ReplicaReads, uint64(0))
}

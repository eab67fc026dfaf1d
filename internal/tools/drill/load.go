// Package drill puts traffic and faults on a cluster, and has the record judged.
//
// Its parts are independent of the system under test: traffic makes the
// record (history), fault breaks a local cluster, check judges the record, and
// report measures and presents it.
package drill

import (
	"context"
	"errors"
	"fmt"
	"time"

	"holdfast/internal/shared/wait"
	"holdfast/internal/tools/drill/history"
	"holdfast/internal/tools/drill/traffic"
)

// auditPatience is how long the final tables may stay unreadable.
const auditPatience = 30 * time.Second

// Load describes a run against given addresses, with no fault of its own.
type Load struct {
	Traffic  traffic.Config
	Duration time.Duration // measured, after the warm-up
	// StartAt is called once the sessions are open, and gives the start that is
	// common to all shards. Without it the schedule starts at once.
	StartAt func(context.Context) (time.Time, error)
	// AuditDSNs are tried in turn for the final tables. None means the traffic's own.
	AuditDSNs []string
}

// Run plays the traffic and returns its record. The tables must exist.
func (l Load) Run(ctx context.Context) (*history.Record, error) {
	t, err := traffic.Open(ctx, l.Traffic)
	if err != nil {
		return nil, err
	}
	delay, err := l.untilStart(ctx)
	if err != nil {
		t.Close()
		return nil, err
	}
	t.Start(ctx, delay)
	wait.Sleep(ctx, delay+l.Traffic.Warmup+l.Duration)
	record := t.Finish(ctx)
	dsns := l.AuditDSNs
	if len(dsns) == 0 {
		dsns = l.Traffic.DSNs
	}
	record.After, err = audit(ctx, t, dsns, nil)
	return record, err
}

func (l Load) untilStart(ctx context.Context) (time.Duration, error) {
	if l.StartAt == nil {
		return 0, nil
	}
	start, err := l.StartAt(ctx)
	if err != nil {
		return 0, err
	}
	delay := time.Until(start)
	if delay < 0 {
		return 0, fmt.Errorf("the sessions were open only %v after the start time", -delay.Round(time.Millisecond))
	}
	return delay, nil
}

// audit reads the final tables from the first address that can give them.
// If want is set, it waits until they equal that.
func audit(ctx context.Context, t *traffic.Traffic, dsns []string, want *history.Tables) (history.Tables, error) {
	deadline := time.Now().Add(auditPatience)
	for try := 0; ; try++ {
		tables, err := t.ReadTables(ctx, dsns[try%len(dsns)])
		if err == nil && want != nil && !sameTables(&tables, want) {
			err = errors.New("they differ from the primary's")
		}
		switch {
		case err == nil:
			return tables, nil
		case ctx.Err() != nil:
			return tables, errors.New("interrupted before the verdict")
		case time.Now().After(deadline):
			return tables, fmt.Errorf("read the final tables: %w", err)
		}
		time.Sleep(200 * time.Millisecond)
	}
}

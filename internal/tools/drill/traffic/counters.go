package traffic

import (
	"context"
	"sync"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/tools/drill/history"
)

const consolePatience = 2 * time.Second

// CountReads asks each proxy's console where reads have gone, since no reply shows
// that. A proxy forgets when it dies, so call it before killing one. An address
// with no console that this user may enter is left out.
func (t *Traffic) CountReads(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, consolePatience)
	defer cancel()
	var asking sync.WaitGroup
	for address, dsn := range t.cfg.DSNs {
		asking.Go(func() {
			now, err := askConsole(ctx, dsn)
			if err != nil {
				return
			}
			t.mu.Lock()
			defer t.mu.Unlock()
			if last, asked := t.counters[address]; asked {
				if now.Primary < last.Primary || now.Replica < last.Replica {
					last = history.Served{} // it has restarted
				}
				t.served.Primary += now.Primary - last.Primary
				t.served.Replica += now.Replica - last.Replica
				t.served.InZone += now.InZone - last.InZone
			}
			t.counters[address] = now
		})
	}
	asking.Wait()
}

// CountFaultReads is CountReads for the end of a fault, before which that was called.
func (t *Traffic) CountFaultReads(ctx context.Context) {
	t.mu.Lock()
	before := t.served
	t.mu.Unlock()
	t.CountReads(ctx)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.served.InFault += t.served.Primary + t.served.Replica - before.Primary - before.Replica
	t.served.InFaultInZone += t.served.InZone - before.InZone
}

func askConsole(ctx context.Context, dsn string) (served history.Served, err error) {
	cfg, err := pgx.ParseConfig(dsn)
	if err != nil {
		return served, err
	}
	cfg.Database, cfg.DefaultQueryExecMode = "holdfast", pgx.QueryExecModeSimpleProtocol
	db, err := pgx.ConnectConfig(ctx, cfg)
	if err != nil {
		return served, err
	}
	defer db.Close(ctx)
	var name string
	var value float64
	err = forEachRow(ctx, db, "SHOW STATS", []any{&name, &value}, func() {
		switch name {
		case "reads.primary":
			served.Primary = int(value)
		case "reads.replica":
			served.Replica = int(value)
		case "reads_in_zone":
			served.InZone = int(value)
		}
	})
	return served, err
}

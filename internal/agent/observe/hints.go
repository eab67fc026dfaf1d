package observe

import (
	"context"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/wait"
)

// A read on a standby can meet a commit that a failover then loses, and marks it in the rows' hint bits, with no record.
// Patroni's pg_rewind mends only the pages that have changed since the last checkpoint began. An older page keeps the mark
// if it reaches the disk, which it does only while replay has left it dirty: where pg_rewind works, a standby dirties no page for a hint.
//
// So once a transaction has outlasted a checkpoint, a standby serves no reads until it has made a restartpoint there, and is told to.

// checkpoint is a server's latest, or a standby's latest restartpoint.
type checkpoint struct {
	record  cluster.LSN
	nextXID uint64 // as it began
}

// hintGuard belongs to a reign, and is guarded by Agent.mu.
type hintGuard struct {
	oldestXID uint64                 // that was running at the last look
	outlasted cluster.LSN            // the latest checkpoint that a transaction has outlasted
	reached   map[string]cluster.LSN // each standby's restartpoint
}

// note takes a look at the primary. It goes by the transactions of the look before, since one that has ended since may have no safe commit yet.
func (g *hintGuard) note(seen *sighting) {
	if !seen.Primary {
		return
	}
	if g.oldestXID < seen.checkpoint.nextXID {
		g.outlasted = max(g.outlasted, seen.checkpoint.record)
	}
	g.oldestXID = seen.oldestXID
}

// exposed reports whether a read on that standby could leave a hint that no rewind mends.
func (g *hintGuard) exposed(name string) bool { return g.reached[name] < g.outlasted }

// cleanPages has a standby make the restartpoints that it owes, for as long as the reign lasts.
func (r *reign) cleanPages(n Node) {
	for logged := ""; wait.Sleep(r.ctx, lookInterval) == nil; {
		r.mu.Lock()
		exposed, owed := r.hints.exposed(n.Name), r.hints.outlasted
		r.mu.Unlock()
		if !exposed {
			continue
		}
		reached, err := restartpoint(r.ctx, r.adminOf(n), owed, r.server.History)
		r.update(func() { r.hints.reached[n.Name] = reached })
		if err != nil && err.Error() != logged && r.ctx.Err() == nil {
			logged = err.Error()
			r.log.Warn("a standby serves no reads until it has made a restartpoint", "node", n.Name, "error", err)
		}
		if reached < owed {
			wait.Sleep(r.ctx, retryInterval)
		}
	}
}

// restartpoint asks for one, if the server streams that history and has replayed the checkpoint. It returns the server's latest on that history, or zero.
func restartpoint(ctx context.Context, config *pgx.ConnConfig, owed cluster.LSN, history string) (cluster.LSN, error) {
	member := lookout{config: config}
	member.latest.Store(&sighting{})
	defer member.close()
	for {
		attempt, cancel := context.WithTimeout(ctx, lookLimit)
		seen, err := member.query(attempt)
		switch cancel(); {
		case err != nil || seen.Primary || seen.History != history || seen.replayed <= owed:
			return 0, err
		case seen.checkpoint.record >= owed:
			return seen.checkpoint.record, nil
		}
		if _, err := member.conn.Exec(ctx, "checkpoint"); err != nil {
			return 0, err
		}
		if err := wait.Sleep(ctx, lookInterval); err != nil {
			return 0, err
		}
	}
}

package postgres

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/cluster"
)

// A standby copies the failover slots by pg_sync_replication_slots. PostgreSQL makes a new copy only if the standby has kept back as many
// catalog rows and as much log as the slot needs, which it goes by its own slots to tell. It would wait for the consumer to catch up, and
// under load or with no consumer it would wait for ever. But the standby does have those rows, since the primary has. So the agent gives it
// a temporary physical slot, the anchor, which keeps back just what the primary's slots do.

const (
	anchorSlot = "holdfast_anchor"
	// syncInterval bounds what a consumer that keeps no position of its own is sent again after a failover.
	syncInterval = time.Second
	// copyPatience is how long a standby may lack a copy before operators hear of it.
	copyPatience = 5 * time.Second

	// A former primary's slots are in the way of the copies, but as good as those while they last.
	copiesQuery = `select coalesce(string_agg(name, ' ' order by name collate "C") filter (where slot_name is not null), ''),
       coalesce(string_agg(name, ' ') filter (where slot_name is null), '')
  from ` + listed + ` left join ` + failoverSlots + ` on ` + isListedSlot
	// An xid goes with its epoch. Slots whose log the standby lacks are left out.
	horizonQuery = `select coalesce(min(restart_lsn) - '0/0', 0)::int8, coalesce(min(xmax - (xmax - catalog_xmin::text::int8 + (1::int8 << 31)) %% (1::int8 << 32) + (1::int8 << 31)), 0)
  from ` + failoverSlots + `, cast(pg_snapshot_xmax(pg_current_snapshot())::text as int8) xmax where restart_lsn >= '%s'`
)

// copyState is how a standby's copies stand. Nil means that no slot is listed.
type copyState struct {
	has, lacks string    // names, with spaces
	since      time.Time // it has lacked those
	failure    error     // of the last attempt
}

func (c *copyState) lacksAny() bool { return c != nil && c.lacks != "" }

func (c *copyState) report(status *cluster.Status) {
	if c == nil {
		return
	}
	status.Slots = cluster.Slots{Has: c.has, Lacks: c.lacksAny() && time.Since(c.since) > copyPatience}
	if status.Slots.Lacks {
		reason := cmp.Or(c.failure, errors.New("their consumers must catch up first"))
		status.Warning = cmp.Or(status.Warning, fmt.Sprintf("a failover to it would lose the logical slots %s: %v", c.lacks, reason))
	}
}

// slotCopier belongs to watchFailoverSlots.
type slotCopier struct {
	*Server
	syncedAt time.Time
	triedFor string // the slots that were lacking then
	failure  error
}

func (c *slotCopier) step(ctx context.Context, conn *session) error {
	state, err := c.look(ctx, conn)
	leader := c.opts.Leader()
	if err != nil || leader == nil || c.opts.ForReports {
		return err
	}
	if time.Since(c.syncedAt) < syncInterval && (state.lacks == "" || state.lacks == c.triedFor) {
		return nil
	}
	attempt, cancel := context.WithCancel(ctx)
	defer cancel()
	c.failover.syncing.Store(&cancel)
	if _, follows := c.epochs(); follows != leader.Upstream.Epoch {
		return nil
	}
	c.failure = c.sync(attempt, conn, leader.Upstream, state.lacksAny())
	c.syncedAt, c.triedFor = time.Now(), state.lacks
	_, err = c.look(ctx, conn)
	return err
}

// look publishes what it finds.
func (c *slotCopier) look(ctx context.Context, conn *session) (*copyState, error) {
	state := &copyState{since: time.Now(), failure: c.failure}
	if err := conn.row(ctx, copiesQuery, &state.has, &state.lacks); err != nil {
		return nil, err
	}
	if last := c.failover.copies.Load(); last != nil && last.lacks == state.lacks {
		state.since = last.since
	}
	c.failover.copies.Store(state)
	return state, nil
}

func (c *slotCopier) sync(ctx context.Context, conn *session, primary cluster.Upstream, lacksAny bool) error {
	err := c.dropStrandedSlots(ctx)
	if lacksAny {
		anchor, failure := c.replicate(ctx)
		if failure != nil {
			return failure
		}
		defer anchor.Close(ctx)
		err = errors.Join(err, c.placeAnchor(ctx, anchor, primary))
	}
	return errors.Join(err, conn.use(ctx, func(uncancelled context.Context, conn *pgx.Conn) error {
		// A promotion would wait for the call, and that for a primary which may never answer.
		backend := int(conn.PgConn().PID())
		_, err := conn.Exec(uncancelled, "select pg_sync_replication_slots()")
		if conn.IsClosed() && ctx.Err() != nil {
			_ = syscall.Kill(backend, syscall.SIGTERM) // it may have ended
		}
		return err
	}))
}

// interruptSync is for a standby that no longer follows.
func (k *failoverKeeper) interruptSync() {
	if cancel := k.syncing.Swap(nil); cancel != nil {
		(*cancel)()
	}
}

// placeAnchor makes the anchor in that session, and moves it back as a standby of this one's would.
func (c *slotCopier) placeAnchor(ctx context.Context, anchor *pgconn.PgConn, primary cluster.Upstream) error {
	ctx, cancel := context.WithTimeout(ctx, copyPatience)
	defer cancel()
	config, err := c.connConfig(primary.SQLAddr)
	if err != nil {
		return err
	}
	var restart, xmin uint64
	if err := once(ctx, config, fmt.Sprintf(horizonQuery, c.oldestKept()), &restart, &xmin); err != nil || restart == 0 {
		return err
	}
	if _, err := anchor.Exec(ctx, "CREATE_REPLICATION_SLOT "+anchorSlot+" TEMPORARY PHYSICAL").ReadAll(); err != nil {
		return err
	}
	system, err := anchor.Exec(ctx, "IDENTIFY_SYSTEM").ReadAll()
	if err != nil {
		return err
	}
	// Hot standby feedback has a time, an xmin and a catalog xmin. A status update has three positions, a time and a flag.
	feedback, _ := binary.Append([]byte{'h'}, binary.BigEndian, []uint32{0, 0, 0, 0, uint32(xmin), uint32(xmin >> 32)}) // the sizes are fixed
	update, _ := binary.Append([]byte{'r'}, binary.BigEndian, []uint64{restart, restart, restart, 0})
	front := anchor.Frontend()
	front.Send(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION SLOT %s PHYSICAL %s", anchorSlot, system[0].Rows[0][2])})
	for {
		if err := front.Flush(); err != nil {
			return err
		}
		reply, err := anchor.ReceiveMessage(ctx)
		switch reply := reply.(type) {
		case nil, *pgproto3.ReadyForQuery:
			return err
		case *pgproto3.ErrorResponse:
			return pgconn.ErrorResponseToPgError(reply)
		case *pgproto3.CopyBothResponse:
			front.Send(&pgproto3.CopyData{Data: feedback})
			front.Send(&pgproto3.CopyData{Data: append(update, 0)})
			front.Send(&pgproto3.CopyDone{})
		}
	}
}

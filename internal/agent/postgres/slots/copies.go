package slots

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
)

// A standby copies the failover slots by pg_sync_replication_slots. PostgreSQL makes a new copy only if the standby has kept back as many
// catalog rows and as much log as the slot needs, which it goes by its own slots to tell. It would wait for the consumer to catch up, and
// under load or with no consumer it would wait for ever. But the standby does have those rows, since the primary has. So the agent gives it
// a temporary physical slot, the anchor, which keeps back just what the primary's slots do. For the sessions that miss that, see horizons.go.

const (
	anchorSlot = "holdfast_anchor"
	// syncInterval bounds what a consumer that keeps no position of its own is sent again after a failover.
	syncInterval = time.Second
	// copyPatience is how long a standby may lack a copy before operators hear of it.
	copyPatience = 5 * time.Second

	// A former primary's slots are in the way of the copies, but as good as those while they last.
	copiesQuery = `select json_agg(json_build_object('Name', name, 'Epoch', epoch, 'Since', (since - '0/0')::int8, 'Resumed', (resumed_at - '0/0')::int8,
    'Restart', (restart_lsn - '0/0')::int8, 'Confirmed', (confirmed_flush_lsn - '0/0')::int8) order by name collate "C"),
  (greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn(), '0/0') - '0/0')::int8
  from ` + listed + ` left join ` + failoverSlots + ` on slot_name = name and confirmed_flush_lsn >= since
  left join ` + resumed + ` on (resumed_in, resumed_name) = (epoch, name)`

	// A consumer that has been sent one transaction again needs all that follow it, or it keeps the older values.
	AdvanceQuery = `select pg_replication_slot_advance(slot_name, '%[2]s') from ` + failoverSlots + ` where slot_name = %[1]s and not active and confirmed_flush_lsn < '%[2]s'
  and (select total_txns = 0 and stats_reset is null from pg_stat_get_replication_slot(%[1]s))`
)

// A listedCopy is an entry of the listing, with the positions of this node's copy if there is one.
type listedCopy struct {
	slotSpan
	Epoch          uint64
	Since, Resumed cluster.LSN
}

// levelMark says that this node's copy has been seen to be no further on than the slot of that epoch's primary, which never goes back.
// A copy that is further on would jump over commits that follow those which the consumer has just been sent again.
func levelMark(epoch uint64) string { return fmt.Sprint("holdfast.level.", epoch) }

func (k *Keeper) isLevel(c listedCopy) bool {
	return c.Resumed == 0 || c.Confirmed <= c.Resumed || pgnode.Exists(k.markPath(c.Name, levelMark(c.Epoch)))
}

// copyState is how a standby's copies stand. Nil means that no slot is listed.
type copyState struct {
	has     []listedCopy
	listed  []listedCopy // with those that do not count
	lacks   string       // names, with spaces
	logEnd  cluster.LSN  // the standby's
	since   time.Time    // it has lacked those
	failure error        // of the last attempt
	// missed has since when it has lacked each. Slots that come and go beside one do not hide that it cannot be copied.
	missed map[string]time.Time
}

// readCopies counts only those that a consumer could go on with.
func (k *Keeper) readCopies(ctx context.Context, conn *pgnode.Session) (*copyState, error) {
	state := &copyState{since: time.Now()}
	var lacks []string
	err := conn.Row(ctx, copiesQuery, &state.listed, &state.logEnd)
	for _, entry := range state.listed {
		if entry.Confirmed != 0 && k.isWhole(entry.slotSpan) && k.isLevel(entry) {
			state.has = append(state.has, entry)
		} else {
			lacks = append(lacks, entry.Name)
		}
	}
	state.lacks = strings.Join(lacks, " ")
	return state, err
}

func (c *copyState) slots() (slots cluster.Slots) {
	for _, slot := range c.has {
		slots.Has, slots.Newest = strings.TrimSpace(slots.Has+" "+slot.Name), max(slots.Newest, slot.Since)
	}
	return slots
}

// CountCopies is for a vote. The last look may be from before the end of replay, or there may have been none since the server started.
func (k *Keeper) CountCopies(ctx context.Context) (has int, lacksAny bool) {
	if k.needless.Load() || !k.carriesSlots() || k.host.IsClosed() {
		return 0, false
	}
	ctx, cancel := context.WithTimeout(ctx, syncInterval)
	defer cancel()
	state, err := k.readCopies(ctx, k.host.Ops)
	if len(state.has) > 0 {
		err = k.holdConsumers() // if it wins, none begins before the listing is its own
	}
	return len(state.has), err != nil || state.lacksAny()
}

func (c *copyState) lacksAny() bool { return c != nil && c.lacks != "" }

func (c *copyState) report(status *cluster.Status) {
	if c == nil {
		return
	}
	status.Slots = c.slots()
	for _, since := range c.missed {
		status.Slots.Lacks = status.Slots.Lacks || time.Since(since) > copyPatience
	}
	if status.Slots.Lacks {
		reason := cmp.Or(c.failure, errors.New("their consumers must catch up first"))
		status.Warning = cmp.Or(status.Warning, fmt.Sprintf("a failover to it would lose the logical slots %s: %v", c.lacks, reason))
	}
}

// slotCopier belongs to watchFailoverSlots.
type slotCopier struct {
	*Keeper
	syncedAt time.Time
	failure  error
}

func (c *slotCopier) step(ctx context.Context, conn *pgnode.Session) error {
	state, err := c.look(ctx, conn)
	leader := c.Opts.Leader()
	if err != nil || leader == nil || c.Opts.ForReports {
		return err
	}
	if time.Since(c.syncedAt) < syncInterval && (!state.lacksAny() || time.Since(state.since) > syncInterval) {
		return nil
	}
	attempt, cancel := context.WithCancel(ctx)
	defer cancel()
	c.syncing.Store(&cancel)
	if _, follows := c.Epochs(); follows != leader.Upstream.Epoch {
		return nil
	}
	c.failure = c.sync(attempt, conn, leader.Upstream, state)
	c.syncedAt = time.Now()
	_, err = c.look(ctx, conn)
	return err
}

// look publishes what it finds.
func (c *slotCopier) look(ctx context.Context, conn *pgnode.Session) (*copyState, error) {
	state, err := c.readCopies(ctx, conn)
	if err != nil {
		return nil, err
	}
	if err := c.markHorizons(ctx, conn, state.has); err != nil {
		c.Opts.Log.Debug("cannot mark a slot's copy", "error", err) // a promotion would only end more sessions
	}
	state.failure, state.missed = c.failure, map[string]time.Time{}
	last := cmp.Or(c.copies.Load(), state)
	if last.lacks == state.lacks {
		state.since = last.since
	}
	for name := range strings.FieldsSeq(state.lacks) {
		state.missed[name] = cmp.Or(last.missed[name], state.since)
	}
	c.copies.Store(state)
	return state, nil
}

func (c *slotCopier) sync(ctx context.Context, conn *pgnode.Session, primary cluster.Upstream, state *copyState) error {
	originals, err := c.consult(ctx, primary, state)
	if err != nil {
		return err
	}
	var level []string
	for _, slot := range originals {
		if state.aheadOf(slot) == nil {
			level = append(level, slot.Name)
		}
	}
	// A copy must have the mark before it moves on, and a new one can get it only afterwards.
	markLevel := func() error { return c.AddMarks(levelMark(primary.Epoch), level) }
	err = errors.Join(c.DropStrandedSlots(ctx), markLevel())
	if after, failure := c.look(ctx, conn); failure != nil || len(after.has) < len(originals) || after.lacksAny() {
		anchor, failure := c.Replicate(ctx)
		if failure != nil {
			return failure
		}
		defer anchor.Close(ctx)
		err = errors.Join(err, c.placeAnchor(ctx, anchor, originals))
	}
	return errors.Join(err, c.withSnapshots(originals, func() error { return syncSlots(ctx, conn) }), markLevel())
}

// aheadOf returns this node's copy, if that is further on than the original.
func (c *copyState) aheadOf(slot original) *listedCopy {
	if i := slices.IndexFunc(c.listed, func(own listedCopy) bool { return own.Name == slot.Name && own.Confirmed > slot.Confirmed }); i >= 0 {
		return &c.listed[i]
	}
	return nil
}

// consult reads the primary's slots, and has it clear what keeps them from being copied.
func (c *slotCopier) consult(ctx context.Context, upstream cluster.Upstream, state *copyState) ([]original, error) {
	ctx, cancel := context.WithTimeout(ctx, copyPatience)
	defer cancel()
	config, err := c.ConnConfig(upstream.SQLAddr)
	if err != nil {
		return nil, err
	}
	primary := &pgnode.Session{Config: config}
	defer primary.Close()
	originals, err := readOriginals(ctx, primary, state.logEnd)
	var remedies []string
	for _, slot := range originals {
		// The consumer had confirmed more to the last primary than this one knows of. PostgreSQL stops at such a copy, and leaves the rest.
		// If the copy was ahead of the last primary too, that one may have sent the consumer something again.
		own, history := state.aheadOf(slot), upstream.History
		if own != nil && c.isWhole(own.slotSpan) && len(history) > 1 && pgnode.Exists(c.markPath(slot.Name, levelMark(history[len(history)-2].Epoch))) {
			remedies = append(remedies, fmt.Sprintf(AdvanceQuery, pgconf.Literal(slot.Name), own.Confirmed))
		}
	}
	// A slot's restart_lsn moves only to such a record, which a server logs every 15 s at most.
	if state.lacksAny() && time.Since(state.since) < copyPatience && len(c.withinLog(originals)) < len(originals) {
		remedies = append(remedies, "select pg_log_standby_snapshot()")
	}
	for _, remedy := range remedies {
		if err := primary.Exec(ctx, remedy); err != nil {
			c.Opts.Log.Debug("cannot make a slot ready to be copied", "error", err) // its consumer may just have taken it
		}
	}
	return originals, err
}

// withinLog leaves out the slots whose log this node lacks.
func (k *Keeper) withinLog(originals []original) []original {
	oldest := k.wal.OldestKept()
	return slices.DeleteFunc(slices.Clone(originals), func(slot original) bool { return slot.Restart < oldest })
}

func syncSlots(ctx context.Context, conn *pgnode.Session) error {
	return conn.Use(ctx, func(uncancelled context.Context, conn *pgx.Conn) error {
		// A promotion would wait for the call, and that for a primary which may never answer.
		backend := int(conn.PgConn().PID())
		_, err := conn.Exec(uncancelled, "select pg_sync_replication_slots()")
		if conn.IsClosed() && ctx.Err() != nil {
			_ = syscall.Kill(backend, syscall.SIGTERM) // it may have ended
		}
		return err
	})
}

// InterruptSync is for a standby that no longer follows.
func (k *Keeper) InterruptSync() {
	if cancel := k.syncing.Swap(nil); cancel != nil {
		(*cancel)()
	}
}

// placeAnchor makes the anchor in that session, and moves it back as a standby of this one's would.
func (c *slotCopier) placeAnchor(ctx context.Context, anchor *pgconn.PgConn, originals []original) error {
	if originals = c.withinLog(originals); len(originals) == 0 {
		return nil
	}
	restart, xmin := uint64(math.MaxUint64), uint64(math.MaxUint64)
	for _, slot := range originals {
		restart, xmin = min(restart, uint64(slot.Restart)), min(xmin, slot.CatalogXmin)
	}
	ctx, cancel := context.WithTimeout(ctx, copyPatience)
	defer cancel()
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

package postgres_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/loggate"
	"holdfast/internal/agent/postgres"
	"holdfast/internal/agent/postgres/slots"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/testkit"
)

func makeSlot(name string) string {
	return "select pg_create_logical_replication_slot('" + name + "', 'test_decoding', failover => true)"
}

// slotRows gives the ids that a function of decoding returns for the slot.
func slotRows(function, slot string) string {
	return fmt.Sprintf(`select string_agg(substring(data from 'id\[integer\]:(\d+)'), ',') from pg_logical_slot_%s_changes('%s', null, null)`, function, slot)
}

// copySlots has the standby hear of its primary until it says that it has all of the slots, with those names.
func (n *node) copySlots(primary *node, epoch uint64, names string) {
	n.t.Helper()
	primary.awaitReplay(n)
	listed, err := primary.ListSlots(n.ctx)
	testkit.Must(n.t, err)
	n.beats.Load().Store(&cluster.Heartbeat{Upstream: cluster.Upstream{SQLAddr: primary.opts.Listen, Epoch: epoch}})
	defer n.beats.Load().Store(nil)
	testkit.Eventually(n.t, "the slots are copied", func() error {
		status, err := n.Status(n.ctx)
		if err == nil && (status.Slots.Has != names || !status.Slots.Cover(listed)) {
			err = fmt.Errorf("it has %+v of %+v: %s", status.Slots, listed, status.Warning)
		}
		return err
	})
}

// overlapTransactions leaves two slots that begin at different snapshots, and a transaction open that has inserted row 100.
func (n *node) overlapTransactions() (finish func()) {
	begin := func(id int) (end func(string)) {
		conn := n.connect()
		end = func(sql string) {
			_, err := conn.Exec(n.ctx, sql)
			testkit.Must(n.t, err)
		}
		end(fmt.Sprintf("begin; insert into changes values (%d)", id))
		return end
	}
	noteRunning := func() {
		n.exec("select pg_log_standby_snapshot()", "select pg_logical_emit_message(true, 'flush', '')")
	}
	n.exec("create table changes (id int)", makeSlot("first"), makeSlot("second"))
	one := begin(1)
	noteRunning()
	n.text(slotRows("get", "first"))
	two := begin(2)
	one("commit")
	noteRunning()
	long := begin(100)
	two("commit")
	noteRunning()
	noteRunning()
	for _, slot := range []string{"first", "second", "second"} {
		n.text(slotRows("get", slot))
	}
	return func() { long("insert into changes values (101); commit") }
}

func TestACopyThatIsMadeBesideOpenTransactionsSendsThemWhole(t *testing.T) {
	t.Parallel()
	a, b := newPair(t, 18, decodes)
	finish := a.overlapTransactions()
	b.copySlots(a, 2, "first second")
	finish()
	a.awaitReplay(b)
	b.promote(3)
	testkit.Must(t, b.Barrier(b.ctx))
	b.want(slotRows("peek", "first"), "100,101")
	b.want(slotRows("peek", "second"), "100,101")
}

func TestASlotIsCopiedThoughItsLogGivesNoSnapshot(t *testing.T) {
	t.Parallel()
	a, b := newPair(t, 18, decodes)
	a.overlapTransactions()
	a.exec("select pg_drop_replication_slot('first')")
	b.copySlots(a, 2, "second")
}

func TestACopyThatIsNotProvedWholeNeitherCountsNorStays(t *testing.T) {
	t.Parallel()
	a, b := newPair(t, 18, decodes)
	a.exec(makeSlot("unread"))
	a.overlapTransactions()
	a.exec("select pg_drop_replication_slot('first')")
	b.copySlots(a, 2, "second unread")
	b.settle()
	testkit.Must(t, b.Quit(b.ctx))
	testkit.Must(t, testkit.Command(t, "find", b.DataPath("pg_logical/snapshots"), "-type", "f", "-delete").Run())
	testkit.Must(t, b.Start(b.ctx))
	// It votes before its agent has looked at the new server.
	if vote, err := b.Settle(b.ctx); err != nil || vote.Slots != 1 || !vote.LacksSlots {
		t.Fatalf("it votes with %+v: %v", vote, err)
	}
	b.promote(3)
	testkit.Must(t, b.Barrier(b.ctx))
	b.want(logicalSlots, "unread")
}

func TestASlotThatIsMadeAgainIsNotItsNamesake(t *testing.T) {
	t.Parallel()
	a, b := newPair(t, 18, decodes)
	a.exec(makeSlot("feed"), makeSlot("kept"), makeSlot("late"),
		"create function remake() returns void language sql as $$select pg_drop_replication_slot('late'); "+makeSlot("late")+"$$")
	b.copySlots(a, 2, "feed kept late")
	before, err := b.Status(b.ctx)
	b.settle() // which ends the copying
	testkit.Must(t, errors.Join(err, b.Quit(b.ctx), b.Start(b.ctx), b.Follow(b.ctx, cluster.Upstream{SQLAddr: a.opts.Listen, Epoch: 2})))

	a.exec("select pg_drop_replication_slot('feed'); " + makeSlot("feed"))
	if listed, err := a.ListSlots(a.ctx); err != nil || before.Slots.Cover(listed) {
		t.Errorf("%+v pass for copies of %+v: %v", before.Slots, listed, err)
	}
	a.awaitReplay(b)
	b.settle()

	made := a.begin("select remake()")
	for len(made) == 0 && a.text(commitWaiting+" and exists (select from pg_ls_dir('"+loggate.Consumers+"'))") != "true" {
		a.tendUntil("true")
	}
	if len(made) > 0 || a.text("select confirmed_flush_lsn from pg_replication_slots where slot_name = 'late'") != "" {
		t.Error("a slot has been made, although the standby takes the former one for it")
	}
	b.promote(3)
	testkit.Must(t, b.Barrier(b.ctx))
	b.want(logicalSlots, "kept,late")
}

func TestACopyThatReplayInvalidatesIsMadeAgain(t *testing.T) {
	t.Parallel()
	a, b, _, up := newTrio(t, 18, decodes)
	a.exec(makeSlot("feed"))
	b.copySlots(a, 2, "feed")
	b.settle()
	a.tendUntil("(select catalog_xmin is null and xmin is null and not active from pg_replication_slots where slot_name = '" + slots.Name("b") + "')")
	a.exec("create table passing ()", "drop table passing")
	dropped := a.text("pg_current_xact_id()")
	testkit.Eventually(t, "no slot keeps the table's rows in the catalogs", func() error {
		a.exec("select pg_log_standby_snapshot()", "insert into t values (1)", slotRows("get", "feed"))
		if a.text("select count(*) from pg_replication_slots where least(xmin::text::int8, catalog_xmin::text::int8) <= "+dropped) != "0" {
			return errors.New("one does")
		}
		return nil
	})
	a.exec("vacuum (freeze) pg_class")
	b.follow(up)
	a.awaitReplay(b)
	b.want("select invalidation_reason from pg_replication_slots where slot_name = 'feed'", "rows_removed")
	if vote, err := b.Settle(b.ctx); err != nil || vote.Slots != 0 || !vote.LacksSlots {
		t.Fatalf("it votes with %+v: %v", vote, err)
	}
	b.follow(up)
	b.beats.Load().Store(&cluster.Heartbeat{Upstream: up})
	b.tendUntil("(select invalidation_reason is null and not temporary from pg_replication_slots where slot_name = 'feed')")
	a.exec("insert into t values (2)")
	a.awaitReplay(b)
	b.promote(3)
	testkit.Must(t, b.Barrier(b.ctx))
	b.want(slotRows("peek", "feed"), "2")
}

func TestSlotsOutliveAWinnerOnlyIfItsEpochNeverOpened(t *testing.T) {
	t.Parallel()
	for opened, kept := range map[uint64]string{2: "feed", 3: ""} {
		t.Run(fmt.Sprint(opened), func(t *testing.T) {
			t.Parallel()
			a, b, c, _ := newTrio(t, 18, decodes, func(o *engine.Options) {
				if o.Name == "c" {
					o.Record = func(context.Context) (cluster.Record, error) { return cluster.Record{Epoch: opened, Claimed: 4}, nil }
				}
			})
			a.exec(makeSlot("feed"))
			c.copySlots(a, 2, "feed")
			c.settle()
			a.awaitReplay(b)
			b.exec("select pg_create_physical_replication_slot('" + slots.Name("c") + "')")
			b.settle()
			history, err := b.Promote(b.ctx, 3, cluster.Quorum{})
			testkit.Must(t, err)
			c.follow(cluster.Upstream{SQLAddr: b.opts.Listen, Epoch: 3, History: history})
			b.exec("insert into t values (1)")
			c.await("exists (select from t)")
			c.promote(4)
			testkit.Must(t, c.Barrier(c.ctx))
			c.want(logicalSlots, kept)
		})
	}
}

func TestACopyThatIsAheadOfTheNewPrimaryHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	a, b, c, _ := newTrio(t, 18, decodes)
	a.exec(makeSlot("ahead"))
	b.copySlots(a, 2, "ahead")
	b.settle()
	a.exec("insert into t values (1)")
	a.want(slotRows("get", "ahead"), "1")
	a.exec("insert into t values (2)")
	c.copySlots(a, 2, "ahead")
	testkit.Must(t, b.Fetch(b.ctx, c.opts.Listen, c.settle().LSN))
	up := b.promote(3, "c")
	c.follow(up)
	b.awaitReplay(c)
	b.exec(makeSlot("later"))
	// PostgreSQL takes the slots in any order, and gets past this one only once the primary's is as far.
	const position = "select confirmed_flush_lsn from pg_replication_slots where slot_name = 'ahead'"
	testkit.Eventually(t, "the primary's slot is as far as the copy", func() error {
		c.beats.Load().Store(&cluster.Heartbeat{Upstream: up})
		if b.text(position) != c.text(position) {
			return errors.New("it is behind")
		}
		return nil
	})
	c.copySlots(b, 3, "ahead later")
	b.want(slotRows("peek", "ahead"), "2")
}

func TestASlotThatHasSentSomethingAgainIsNotAdvanced(t *testing.T) {
	t.Parallel()
	a, b, c, _ := newTrio(t, 18, decodes)
	a.exec(makeSlot("peeked"), makeSlot("polled"), makeSlot("unread"), "insert into t values (1)", "insert into t values (2)")
	a.want(slotRows("peek", "unread"), "1,2")
	b.copySlots(a, 2, "peeked polled unread")
	c.settle()
	a.awaitReplay(b)
	b.settle()
	c.follow(b.promote(3, "c"))
	b.awaitReplay(c)
	b.want(slotRows("peek", "peeked"), "1,2")
	b.exec("select pg_logical_slot_get_changes('polled', null, 1, 'skip-empty-xacts', 'on')")
	for slot, rest := range map[string]string{"peeked": "1,2", "polled": "2", "unread": ""} {
		b.exec(fmt.Sprintf(slots.AdvanceQuery, "'"+slot+"'", b.text("pg_current_wal_flush_lsn()")))
		b.want(slotRows("peek", slot), rest)
	}
}

func TestACopyThatIsAheadOfItsPrimaryCountsOnceTheConsumerHasCaughtUp(t *testing.T) {
	t.Parallel()
	a, b, c, first := newTrio(t, 18, decodes)
	a.exec(makeSlot("behind"), makeSlot("caught"), makeSlot("idle"), "insert into t values (1)", "insert into t values (2)")
	b.copySlots(a, 2, "behind caught idle")
	a.awaitReplay(b)
	b.settle() // which ends any copying
	a.want(slotRows("get", "behind"), "1,2")
	a.want(slotRows("get", "caught"), "1,2")
	c.copySlots(a, 2, "behind caught idle")
	c.beats.Load().Store(&cluster.Heartbeat{Upstream: first})
	c.tendUntil("(select count(*) from pg_replication_slots where confirmed_flush_lsn >= '" + a.text("(select confirmed_flush_lsn from pg_replication_slots where slot_name = 'behind')") + "') = 2")
	c.beats.Load().Store(nil)
	b.follow(first)
	a.awaitReplay(c)
	c.settle()
	a.awaitReplay(b)
	b.settle()
	up := b.promote(3, "c")
	c.follow(up)
	testkit.Must(t, b.Barrier(b.ctx))
	b.exec("select pg_logical_slot_get_changes('behind', null, 1, 'skip-empty-xacts', 'on')")
	b.awaitReplay(c)
	if vote, err := c.Settle(c.ctx); err != nil || vote.Slots != 1 || !vote.LacksSlots {
		t.Fatalf("before it has asked its new primary, it votes with %+v: %v", vote, err)
	}
	c.follow(up)
	b.want(slotRows("get", "caught"), "1,2")
	c.beats.Load().Store(&cluster.Heartbeat{Upstream: up})
	testkit.Eventually(t, "the copy that is level counts", func() error {
		status, err := c.Status(c.ctx)
		if err == nil && status.Slots.Has != "caught idle" {
			err = fmt.Errorf("it has %+v", status.Slots)
		}
		return err
	})
	c.beats.Load().Store(nil)
	c.promote(4)
	testkit.Must(t, c.Barrier(c.ctx))
	c.want(logicalSlots, "caught,idle")
}

func TestAnAgentThatTakesOverAStandbyGoesOnCopyingSlots(t *testing.T) {
	t.Parallel()
	a, b := newPair(t, 18, decodes)
	b.Close()
	var err error
	b.Server, err = postgres.New(*b.opts)
	testkit.Must(t, err)
	b.wantFound(true)
	a.exec(makeSlot("feed"))
	b.copySlots(a, 2, "feed")
}

func TestAClusterThatIsFoundedOnASurvivorKeepsNoLogicalSlot(t *testing.T) {
	t.Parallel()
	var lost atomic.Bool
	a, b := newPair(t, 18, decodes, func(o *engine.Options) {
		record := o.Record
		o.Record = func(ctx context.Context) (cluster.Record, error) {
			if lost.Load() {
				return cluster.Record{}, nil
			}
			return record(ctx)
		}
	})
	a.exec(makeSlot("feed"))
	b.copySlots(a, 2, "feed")
	testkit.Must(t, a.Stop(a.ctx))
	b.settle()
	testkit.Must(t, a.Start(a.ctx))
	lost.Store(true)
	for _, survivor := range []*node{a, b} {
		survivor.promote(104)
		testkit.Must(t, survivor.Barrier(survivor.ctx))
		survivor.want(logicalSlots, "")
	}
}

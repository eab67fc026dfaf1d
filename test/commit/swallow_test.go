package commit

import (
	"errors"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
	"strings"
	"testing"
)

// Each conversation follows a failover that its transaction cannot survive, and goes on whatever it is told.
func TestAnErrorCannotBeMissed(t *testing.T) {
	const (
		failed  = "ErrorResponse " + notReplayed
		refused = failed + ", ReadyForQuery E"
		ended   = failed + ", ReadyForQuery I"
	)
	conversations := map[string][][2]string{
		"a driver drops its statements first": {
			{"Query deallocate s", "CommandComplete DEALLOCATE, ReadyForQuery T"},
			{"Close S w | Sync", "CloseComplete, ReadyForQuery T"},
			{"Query ;", "EmptyQueryResponse, ReadyForQuery T"},
			{"Query commit", ended},
		},
		"the first error is ignored": {
			{"Query select 1", refused}, {"Query deallocate s", refused}, {"Run select 1 | Sync", refused}, {"Query begin", refused},
			{"Query savepoint y", refused}, {"Run commit | Sync", "ParseComplete, BindComplete, NoData, " + ended},
		},
		"it is taken for a statement's own": {
			{insertText, refused}, {"Query rollback to x", "CommandComplete ROLLBACK, ReadyForQuery T"}, {insertText, refused}, {"Query release x", refused},
			{"Query rollback to x; release x", "CommandComplete ROLLBACK, CommandComplete RELEASE, ReadyForQuery T"}, {"Query commit and chain", ended},
		},
		"it rolls back": {{"Query select 1", refused}, {"Query rollback", "CommandComplete ROLLBACK, ReadyForQuery I"}},
	}
	eachRig(t, func(t *testing.T, r *rig) {
		clients := map[string]*pgtest.Client{}
		for name := range conversations {
			clients[name] = pgtest.Connect(t, r.slotDSN(t, len(clients)))
			_, err := clients[name].Must("Parse s select 1 | Parse w select 2 | Sync | Query begin; savepoint x | " + insertText + " returning clock_timestamp()")
			testkit.Must(t, err)
		}
		r.KillPrimary(t)
		for name, steps := range conversations {
			for _, step := range append(steps, [2]string{"Query select 1", "RowDescription ?column?:23, DataRow 1, CommandComplete SELECT 1, ReadyForQuery I"}) {
				replies, err := clients[name].Do(step[0])
				if got := strings.Join(replies.Brief(), ", "); err != nil || got != step[1] {
					t.Errorf("%s: %s got %s (%v), want %s", name, step[0], got, err, step[1])
				}
			}
		}
		if rows := r.rows(t); len(rows) > 0 {
			t.Errorf("stored: %v", rows)
		}

		// The same goes for a refusal on a healthy cluster.
		client := pgtest.Connect(t, r.slotDSN(t, 0))
		client.Exec(t, "begin; savepoint x; insert into ledger values ('refused')")
		for _, step := range []string{"Parse holdfast.mine select 1 | Sync", "Query rollback to x; select 1", "Query rollback to x; commit"} {
			if replies, err := client.Do(step); err != nil || replies.Failure() != "ERROR 42939" {
				t.Errorf("%s got %v\n%s", step, err, replies)
			}
		}
		if client.Exec(t, "select 1"); client.Status != 'I' || len(r.rows(t)) > 0 {
			t.Errorf("the status is %c, and stored: %v", client.Status, r.rows(t))
		}
	})
}

// The backends have logged in before the reload, and nothing tells their proxy of it.
func TestALevelRaisedByAReloadIsNotReplayed(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		reader, writer := pgtest.Connect(t, r.slotDSN(t, 0)), pgtest.Connect(t, r.slotDSN(t, 1))
		clients := []*pgtest.Client{reader, writer}
		for _, client := range clients {
			client.Exec(t, "insert into ledger values ('warm')")
		}
		pgtest.Exec(t, r.PrimaryNode(t).DSN, "alter system set default_transaction_isolation = 'repeatable read'", "select pg_reload_conf()")
		for _, client := range clients {
			testkit.Eventually(t, "the reload", func() error {
				if client.Exec(t, "rollback; begin; show transaction_isolation")[0] != `"repeatable read"` {
					return errors.New("it has not come")
				}
				return nil
			})
		}
		reader.Exec(t, "select count(*) from ledger")
		writer.Exec(t, "insert into ledger values ('raised')")
		r.KillPrimary(t)
		for client, next := range map[*pgtest.Client]string{reader: "Query select 1; commit", writer: "Query commit"} {
			if replies, err := client.Do(next); err != nil || replies.Failure() != notReplayed {
				t.Errorf("its next request got %v\n%s", err, replies)
			}
		}
	})
}

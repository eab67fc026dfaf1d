package commit

import (
	"slices"
	"strings"
	"testing"

	"holdfast/internal/proxy/session"
	"holdfast/test/pgtest"
)

// A session lock and a sequence's value outlive a rollback, so a transaction
// that was ending that way still has something to lose with its backend.
func TestWhatOutlivesARollbackIsNotLostSilently(t *testing.T) {
	const (
		lock     = "select pg_advisory_lock(hashtext('TAG'))"
		locked   = "Query select count(*) from pg_locks where locktype = 'advisory' and pid = pg_backend_pid() and objid = hashtext('TAG')::oid"
		draw     = "insert into drawn (tag) values ('TAG')"
		drawn    = "Query select currval('drawn_id_seq') = last_value from drawn_id_seq"
		lockLost = "advisory locks"
	)
	cases := []struct {
		name  string
		steps []string
		check string // returns row, or an error that holds loss
		row   string
		loss  string
	}{
		{"lock in a string", []string{"Query begin; " + lock + "; rollback"}, locked, "1", lockLost},
		{"lock in a pipeline", []string{"Run begin | Run " + lock + " | Run rollback | Sync"}, locked, "1", lockLost},
		{"lock", []string{"Query begin", "Query " + lock, "Query rollback"}, locked, "1", lockLost},
		{"lock before an error", []string{"Query " + lock + "; select 1/0"}, locked, "1", lockLost},
		{"sequence", []string{"Query begin", "Query " + draw, "Query rollback"}, drawn, "t", session.Lost},
		{"sequence before an error", []string{"Query begin", "Query " + draw + "; select 1/0", "Query rollback"}, drawn, "t", session.Lost},
		{"sequence at repeatable read", []string{"Query begin isolation level repeatable read", "Query " + draw, "Query select 1", "Query rollback"}, drawn, "t", session.Lost},
	}
	eachRig(t, func(t *testing.T, r *rig) {
		pgtest.Exec(t, r.DSN(0), "create table drawn (id serial, tag text)")
		for _, c := range cases {
			const older = "select nextval('drawn_id_seq')" // a value that must not come back
			r.cutEachReply(t, older, shape{name: c.name, steps: c.steps}, func(a *attempt, client *pgtest.Client) {
				// A transaction that was refused need not have taken its lock or its value.
				ran := len(a.replies.Of("DataRow")) > 0 || slices.Contains(a.replies.Of("CommandComplete"), "INSERT 0 1")
				checked, err := runAll(client, []string{c.check}, a.cut.Tag)
				all := slices.Concat(a.replies, checked)
				if a.err != nil || err != nil || ran && !slices.Equal(checked.Of("DataRow"), []string{c.row}) && !strings.Contains(all.String(), c.loss) {
					t.Errorf("%s: %v, %v\n%s\n%s", a, a.err, err, all, a.cut.Trail())
				}
				if text := checked.String(); strings.Contains(text, session.Lost) && !strings.Contains(text, "55000") {
					t.Errorf("%s: a lost value is not reported as 55000:\n%s", a, text)
				}
			})
		}
	})
}

func TestACutCommitReportsNoOlderSetting(t *testing.T) {
	changing := shape{name: "reported-setting", steps: []string{"Query begin", "Query set datestyle = 'SQL, MDY'", insertText, "Query commit"}}
	eachRig(t, func(t *testing.T, r *rig) {
		r.cutEachReply(t, "set datestyle = 'German'", changing, func(a *attempt, _ *pgtest.Client) {
			if a.err != nil || strings.Contains(a.replies.String(), "German") {
				t.Errorf("%s: %v\n%s\n%s", a, a.err, a.replies, a.cut.Trail())
			}
		})
	})
}

func TestACutCommitKeepsItsTriggersNotice(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		pgtest.Exec(t, r.DSN(0), `create function tell() returns trigger language plpgsql as $$ begin raise notice 'checked'; return null; end $$;
			create constraint trigger tell after insert on ledger initially deferred for each row execute function tell()`)
		for _, steps := range [][]string{{"Query begin", insertText, "Query commit"}, {insertText}, {insertBound + " | Sync"}} {
			r.cutEachReply(t, "select 1", shape{name: steps[0], steps: steps}, func(a *attempt, _ *pgtest.Client) {
				failure, rows := a.replies.Failure(), r.rows(t)[a.cut.Tag]
				if a.err != nil || failure == "" && (rows != 1 || len(a.replies.Of("NoticeResponse")) != 1) || failure != "" && (failure != notReplayed || rows != 0) {
					t.Errorf("%s: %v, %d rows\n%s\n%s", a, a.err, rows, a.replies, a.cut.Trail())
				}
			})
		}
	})
}

func TestANoticeAheadOfAWriteTellsOfNoLock(t *testing.T) {
	warned := shape{name: "warned", steps: []string{"Run set local datestyle = 'SQL, MDY' | " + insertBound + " | Run set work_mem = '5MB' | Sync"}}
	eachRig(t, func(t *testing.T, r *rig) {
		r.cutEach(t, pgtest.ToServer, "select 1", warned, func(a *attempt, _ *pgtest.Client) {
			if a.replies.Failure() == notReplayed && !slices.Contains(a.replies.Of("CommandComplete"), "INSERT 0 1") {
				t.Errorf("%s was not replayed:\n%s\n%s", a, a.replies, a.cut.Trail())
			}
		})
	})
}

// cutEachReply runs a shape once for each of its replies, in a new session that starts with setup.
func (r *rig) cutEachReply(t *testing.T, setup string, s shape, check func(*attempt, *pgtest.Client)) {
	r.cutEach(t, pgtest.ToProxy, setup, s, check)
}

func (r *rig) cutEach(t *testing.T, direction pgtest.Direction, setup string, s shape, check func(*attempt, *pgtest.Client)) {

	for after, fired := 0, true; fired; after++ {
		client := pgtest.Connect(t, r.DSN(0))
		client.Exec(t, setup)
		a := &attempt{shape: s, direction: direction, after: after, done: make(chan struct{})}
		a.cut = r.tap.CutTagged(a.direction, after)
		a.commit = func(tag string) (pgtest.Replies, error) { return runAll(client, s.steps, tag) }
		if fired = a.start(); fired {
			a.cut.Sever()
		}
		<-a.done
		check(a, client)
		client.Close()
	}
}

// runAll goes on after an error, for as long as the session does.
func runAll(client *pgtest.Client, steps []string, tag string) (all pgtest.Replies, err error) {
	for _, step := range steps {
		if client.Ended {
			break
		}
		replies, err := client.Do(strings.ReplaceAll(step, "TAG", tag))
		if all = append(all, replies...); err != nil {
			return all, err
		}
	}
	return all, nil
}

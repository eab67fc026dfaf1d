package commit

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// Each change has a default and a view read a setting that nothing read before, and leave one of their own.
func TestStacksMeetChangesThatComeThroughNoProxy(t *testing.T) {
	t.Parallel()
	const changes = 5
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := &rig{Cluster: testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, version), Proxies: 1, Backends: 6}), async: true}
		pgtest.Exec(t, r.DSN(0), `create table entries (who text, seen text default 'old'); create table others (mem text default current_setting('work_mem'));
			create view mine as select 'old' as seen; create view plain as select current_setting('work_mem')`)
		var stop atomic.Bool
		var clients sync.WaitGroup
		var written, read atomic.Int64
		dismiss := func() { stop.Store(true); clients.Wait() }
		defer dismiss()
		for i := range 64 {
			client, who := pgtest.Connect(t, r.DSN(0)), fmt.Sprint("client", i)
			for n := range changes {
				client.Exec(t, fmt.Sprintf("set app.t%d = %s", n, who))
			}
			sql, right, count := "insert into entries (who) values ('"+who+"') returning seen", "old "+who, &written
			switch i % 8 {
			case 0:
				sql, right, count = "table mine", "old "+who, &read
			case 1:
				sql, right, count = "table plain", "4MB", &read
			case 2:
				sql, right, count = "insert into others default values returning mem", "4MB", new(atomic.Int64)
			}
			steps := [2]string{"Query " + sql, "Run " + sql + " | Sync"}
			clients.Go(func() {
				for n := i; !stop.Load(); n++ {
					replies, err := client.Must(steps[n%2])
					if rows := replies.Of("DataRow"); err != nil || len(rows) != 1 || !strings.Contains(" "+right+" ", " "+rows[0]+" ") {
						t.Errorf("%s: %v, want one of %q in\n%s", sql, err, right, replies)
						return
					}
					count.Add(1)
				}
			})
		}
		direct := pgtest.Connect(t, r.PrimaryNode(t).DSN)
		direct.Exec(t, "set holdfast.node = none") // the event trigger lets it pass, and leaves it to the check
		goOn := func(writes float64) {
			stacked, reads := r.counter(t, "writes_stacked_total"), read.Load()
			testkit.Eventually(t, "writes are stacked, and reads go on", func() error {
				if !t.Failed() && (r.counter(t, "writes_stacked_total") < stacked+writes || read.Load() < reads+50) {
					return errors.New("too few")
				}
				return nil
			})
		}
		for n := range changes {
			r.awaitMode(t)
			goOn(50)
			value := fmt.Sprintf("coalesce(current_setting('app.t%d', true), 'unset')", n)
			if n == changes-1 { // such writes are not stacked once that is known
				value += " || left(set_config('work_mem', '77MB', false), 0)"
			}
			direct.Exec(t, "alter table entries alter seen set default "+value, "create or replace view mine as select "+value+" as seen")
		}
		goOn(0)
		dismiss()
		got := direct.Exec(t, "select count(*), count(*) filter (where seen not in ('old', who)), bool_or(seen = who) from entries")[0]
		if want := fmt.Sprint(written.Load(), " 0 t"); got != want {
			t.Errorf("rows, wrong rows and any new ones: got %s, want %s", got, want)
		}
	})
}

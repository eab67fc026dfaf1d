package commit

import (
	"slices"
	"strings"
	"testing"

	"holdfast/test/pgtest"
)

const auditSchema = `create table audit (n serial, query text); create table orders (id serial); create table items (id int); create table late (id int);
create function note() returns trigger language plpgsql as 'begin insert into audit (query) values (current_query()); return null; end';
create trigger note after insert on orders for each row execute function note();
create trigger note after insert on items for each row execute function note();
create constraint trigger note after insert on late initially deferred for each row execute function note()`

func TestATriggerStoresTheTextThatItWouldDirectly(t *testing.T) {
	const steps = `Query insert into late values (1)
		Run insert into late values (2) | Sync
		Query begin
		Query insert into late values (3)
		Query insert into orders default values
		Query insert into items values (lastval())
		Run insert into items values (currval('orders_id_seq')) | Sync
		Parse s insert into items values (currval('orders_id_seq') + 0) | Sync
		Call s | Sync
		Query COMMIT`
	eachRig(t, func(t *testing.T, r *rig) {
		pgtest.Exec(t, r.DSN(0), auditSchema)
		stored := func(dsn string) []string {
			client := pgtest.Connect(t, dsn)
			for step := range strings.Lines(steps) {
				if _, err := client.Must(strings.TrimSpace(step)); err != nil {
					t.Fatal(step, err)
				}
			}
			return client.Exec(t, "with gone as (delete from audit returning *) select query from gone order by n")
		}
		if got, want := stored(r.DSN(0)), stored(r.PrimaryNode(t).DSN); !slices.Equal(got, want) || len(want) != 7 {
			t.Errorf("the audit has %q, and directly %q", got, want)
		}

		plain, shown := pgtest.Connect(t, r.DSN(0)), pgtest.Connect(t, r.DSN(0))
		plain.Exec(t, "begin", "insert into items values (1007)", "set local work_mem = '5MB'; insert into items values (1008)")
		whole := pgtest.Connect(t, r.DSN(0))
		whole.Exec(t, "begin; insert into items values (1009); commit; begin; insert into items values (1010)")
		shown.Exec(t, "select setval('orders_id_seq', 100)", "begin", "insert into orders default values returning id")
		pgtest.Exec(t, r.DSN(0), "select nextval('orders_id_seq')")
		r.KillPrimary(t)
		interrupted{want: replayed}.finish(t, plain)
		interrupted{want: notReplayed}.finish(t, shown)
		if replies, _ := whole.Do("Query commit"); !strings.HasSuffix(replies.Failure(), "08007") {
			t.Errorf("a Query that has committed by itself got %v", replies)
		}
		if got := pgtest.Exec(t, r.DSN(0), "select id from items where id > 1000 order by id"); !slices.Equal(got, []string{"1007", "1008", "1009"}) {
			t.Errorf("the table has %v", got)
		}
	})
}

package commit

import (
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

const (
	noRow  = "Query update jobs set state = 'gone' where id = -1"
	hasXID = "Query select pg_current_xact_id_if_assigned() is not null"
)

// Without an xid its commit writes nothing, and does not wait for the standbys.
func TestABlockWhoseWritesMatchNoRowIsARead(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		admin := pgtest.Connect(t, r.DSN(0))
		admin.Exec(t, replaySchema)
		const other = "insert into bulk values ('other')"
		cases := []interrupted{
			{name: "none", want: replayed, before: []string{noRow, "Run delete from jobs where id = $1 <- -2 | Sync", "Query select from jobs where id = -3 for update"}, meanwhile: other},
			{name: "one has come", want: notReplayed, before: []string{"Query delete from jobs where id = -4"}, meanwhile: "insert into jobs values (-4, 'new')"},
			{name: "and then one", want: replayed, before: []string{noRow, "Query delete from jobs where id = 10"}, meanwhile: other},
			{name: "and one before the Sync", want: replayed, meanwhile: other, before: []string{
				"Run delete from jobs where id = -1 | Flush | until CommandComplete", "Run delete from jobs where id = 11 | Flush | until CommandComplete"}},
		}
		var clients []*pgtest.Client
		for i, c := range cases {
			client := pgtest.Connect(t, r.DSN(0))
			client.Exec(t, "begin")
			for _, step := range c.before {
				_, err := client.Must(step)
				testkit.Must(t, err)
			}
			if i < 2 {
				if replies, err := client.Must(hasXID); err != nil || replies.Of("DataRow")[0] != "f" {
					t.Errorf("%s: it has an xid: %v\n%s", c.name, err, replies)
				}
				client.Exec(t, "rollback; begin") // a replay would have one
				for _, step := range c.before {
					_, err := client.Must(step)
					testkit.Must(t, err)
				}
			}
			admin.Exec(t, c.meanwhile)
			clients = append(clients, client)
		}
		r.KillPrimary(t)
		for i, c := range cases {
			t.Run(c.name, func(t *testing.T) { c.finish(t, clients[i]) })
		}
	})
}

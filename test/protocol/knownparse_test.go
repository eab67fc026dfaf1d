package protocol

import (
	"slices"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func TestARepeatedParseMeetsChangesOnADirectConnection(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := startRig(t, version)
		admin, client := pgtest.Connect(t, r.cluster.PrimaryNode(t).DSN), pgtest.Connect(t, r.proxies[0])
		admin.Exec(t, "create schema s; create table s.t as select 1 n; grant usage on schema s to clerk; grant select on s.t to public")
		const text = "select * from s.t"
		const step = "Parse - " + text + " | Describe S - | Sync"
		repeat := func(step string) {
			for range 20 {
				_, err := client.Do(step)
				testkit.Must(t, err)
			}
		}
		for _, change := range []string{
			"alter table s.t add m text", "alter table s.t rename m to k", "alter table s.t alter n type bigint",
			"create domain s.d as text; alter table s.t alter k type s.d", "alter table s.t rename to old; create view s.t as select n from s.old; grant select on s.t to public",
			"create or replace view s.t as select n, k from s.old", "alter schema s rename to gone", "alter schema gone rename to s",
		} {
			repeat(step)
			admin.Exec(t, change)
			want, err := admin.Do(step)
			testkit.Must(t, err)
			got, err := client.Do(step)
			if testkit.Must(t, err); !slices.Equal(got, want) {
				t.Fatalf("after %s it is described as\n%s\nand directly\n%s", change, got, want)
			}
		}
		// Every backend may have a copy, which the server would not check again.
		_, err := client.Must("Parse shared " + text + " | Describe S shared | Sync")
		testkit.Must(t, err)
		for range 20 {
			wantRows(t, client, "Call shared | Sync", "1 NULL")
		}
		for _, change := range [][2]string{
			{"revoke usage on schema s from clerk", "grant usage on schema s to clerk"},
			{"revoke clerk from alice", "grant clerk to alice"},
		} {
			for _, name := range []string{"-", "named"} {
				repeat(step)
				admin.Exec(t, change[0])
				replies, err := client.Do("Parse " + name + " " + text + " | Describe S " + name + " | Sync")
				if testkit.Must(t, err); replies.Failure() != "ERROR 42501" {
					t.Fatalf("after %s, the Parse of %s gives\n%s", change[0], name, replies)
				}
				admin.Exec(t, change[1])
			}
		}
	})
}

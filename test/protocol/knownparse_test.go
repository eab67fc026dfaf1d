package protocol

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func TestAKnownParseNeedsNoBackendAndMeetsChangesOnADirectConnection(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := startRig(t, version)
		r.tap.Requests()
		primary := r.cluster.PrimaryNode(t).DSN
		admin, client := pgtest.Connect(t, primary), pgtest.Connect(t, r.proxies[0])
		admin.Exec(t, "create schema s; create table s.t as select 1 n; grant usage on schema s to clerk; grant select on s.t to public")
		const text = "select * from s.t"
		names := 0
		// known returns the name of a statement whose Parse no server has seen.
		known := func() (name string) {
			testkit.Eventually(t, "the proxy answers the Parse", func() error {
				names++
				name = fmt.Sprint("s", names)
				r.tap.Requests()
				_, err := client.Must("Parse " + name + " " + text + " | Describe S " + name + " | Sync")
				if err == nil && r.tap.Requests().Packets > 0 {
					return errors.New("a server does")
				}
				return err
			})
			return name
		}
		for _, change := range []string{
			"alter table s.t add m text", "alter table s.t rename m to k", "alter table s.t alter n type bigint",
			"create domain s.d as text; alter table s.t alter k type s.d", "alter table s.t rename to old; create view s.t as select n from s.old; grant select on s.t to public",
			"create or replace view s.t as select n, k from s.old", "alter schema s rename to gone", "alter schema gone rename to s",
		} {
			if change != "alter schema gone rename to s" {
				known()
			}
			admin.Exec(t, change)
			const step = "Parse - " + text + " | Describe S - | Sync"
			want, err := admin.Do(step)
			testkit.Must(t, err)
			got, err := client.Do(step)
			if testkit.Must(t, err); !slices.Equal(got, want) {
				t.Fatalf("after %s it is described as\n%s\nand directly\n%s", change, got, want)
			}
		}
		// Every backend may have a copy, which the server would not check again.
		shared := known()
		for range 20 {
			wantRows(t, client, "Call "+shared+" | Sync", "1 NULL")
		}
		name := known()
		admin.Exec(t, "revoke clerk from alice")
		replies, err := client.Do("Call " + name + " | Sync")
		if testkit.Must(t, err); replies.Failure() != "ERROR 42501" {
			t.Errorf("without the right to the schema, its first run gives\n%s", replies)
		}
	})
}

package commit

import (
	"slices"
	"strings"
	"testing"

	"holdfast/test/pgtest"
)

func TestTheForecastListsWhatAFailoverWouldRefuse(t *testing.T) {
	eachRig(t, func(t *testing.T, r *rig) {
		client, other := pgtest.Connect(t, r.DSN(0)), pgtest.Connect(t, r.DSN(0))
		console := pgtest.Connect(t, strings.Replace(r.DSN(0), "/app", "/holdfast", 1))
		client.Exec(t, strings.NewReplacer("count@", "tally", "@", "").Replace(readTables)+"; create table tickets (id serial)")
		for _, c := range []struct {
			write, meanwhile string
			listed           bool
		}{
			{"insert into tickets default values returning id", "", false},
			{"insert into target select count(*) from view", "insert into target values (1)", false},
			{"insert into target select count(*) from view; insert into source values (3)", "", false},
			{"insert into target select count(*) from view", "insert into source values (4)", true},
			{"insert into counted values (1)", "update source set n = 0 where id = 2", false},
			{"insert into counted values (1)", "insert into source values (5)", true},
			{"delete from target where random() < 0.5", "", true},
			{"create temp table scratch as select 1; commit; begin; table scratch", "", true},
		} {
			count := func() []string {
				return slices.DeleteFunc(console.Exec(t, "show stats"), func(row string) bool { return !strings.HasPrefix(row, "transactions_unreplayable") })
			}
			before := count()
			client.Exec(t, "begin", c.write)
			other.Exec(t, c.meanwhile)
			if client.Exec(t, "commit"); slices.Equal(before, count()) == c.listed {
				t.Errorf("%q beside %q: listed is %t", c.write, c.meanwhile, !c.listed)
			}
		}
	})
}

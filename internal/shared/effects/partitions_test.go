package effects_test

import (
	"fmt"
	"testing"

	. "holdfast/internal/shared/effects"
)

func TestManyPartitionsAreAnalysedOnceAndOffTheLoop(t *testing.T) {
	conn, _ := fixtureFor(t, 18).newDatabase(t, "")
	execute(t, conn, "create table readings (device int) partition by hash (device); create table few (device int)")
	for first := 0; first < 1000; first += 250 {
		execute(t, conn, fmt.Sprintf(`do $$ begin for i in %d..%[1]d+249 loop
			execute format('create table part%%s partition of readings for values with (modulus 1024, remainder %%1$s)', i); end loop; end $$`, first))
	}
	var f follower
	f.read(t, conn, Changes{All: true})
	text := []byte("select * from readings")
	if f.analyzer.Quick([]byte("select * from few"), Lexing{}) == nil || f.analyzer.Quick(text, Lexing{}) != nil {
		t.Error("the event loop should analyse a plain table, and not a thousand partitions")
	}
	q, before := f.analyzer.Analyze(text, Lexing{}), f.analyzer.Version()
	for i := range 100 { // about six of them share a stamp with a partition
		name := fmt.Sprint("made", i)
		execute(t, conn, "create table "+name+" ()")
		f.read(t, conn, Changes{Names: []string{name}})
	}
	if f.analyzer.ChangedSince(q, before) {
		t.Error("other tables count as a change to the partitions")
	}
	execute(t, conn, "alter table part7 alter device set default random()")
	if f.read(t, conn, Changes{Names: []string{"part7"}}); !f.analyzer.ChangedSince(q, before) {
		t.Error("a change to a partition does not count")
	}
}

package minidb_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdfast/internal/shared/control"
	"holdfast/internal/tools/testkit"
)

func startOld(t *testing.T, standalone bool) *node {
	t.Parallel()
	n := newNode(t, "a").create(t, standalone)
	testkit.Must(t, os.RemoveAll(filepath.Join(n.dir, "store")))
	testkit.Must(t, os.CopyFS(filepath.Join(n.dir, "store"), os.DirFS("testdata/3599dc4/store")))
	return n.start(t)
}

func TestAnEarlierReleasesConstraintsOutlastDropIndex(t *testing.T) {
	a := startOld(t, true)
	expect(t, connect(t, a), "create unique index items_tag_key on items (tag)", "")
	a.stop()
	a = a.start(t)
	c := connect(t, a)
	expect(t, c, "drop index items_code_key", "ERROR 2BP01")
	expect(t, c, "drop index items_a_b_key", "ERROR 2BP01")
	expect(t, c, "drop index by_tag", "ERROR 2BP01") // a constraint of that name has the same bytes
	expect(t, c, "drop index items_tag_idx, items_tag_key", "")
	expect(t, c, "insert into items (id) values (2)", "ERROR 23505")
	expect(t, c, "alter table items drop constraint by_tag", "")
	a.stop()
	c = connect(t, a.start(t))
	expect(t, c, "insert into items (id) values (3)", "")
	expect(t, c, "insert into items (id, code) values (2, 1)", "ERROR 23505")
}

func TestAnEarlierReleasesDefaultOfNowBecomesOneTimeOnEveryNode(t *testing.T) {
	const times = "select count(*), count(distinct at), count(distinct seen) from events where id > 1"
	a := startOld(t, false)
	a.promote(t, 3, 1, "b")
	b := newNode(t, "b").cloneOf(t, a)
	b.follow(t, a, 3)
	call[control.LSN](t, a, "Barrier", none)
	c := connect(t, a)
	expect(t, c, "insert into events default values", "")
	expect(t, c, "insert into events default values", "")
	a.stop()
	b.promote(t, 4, 0)
	call[control.LSN](t, b, "Barrier", none)
	c = connect(t, b)
	expect(t, c, "insert into events default values", "")
	expect(t, c, times, "3 1 3")
	expect(t, c, "select count(due) from events", "1")
	expect(t, c, "insert into items (id, tag) values (2, default)", "ERROR 23505")
}

func TestAnEarlierReleasesTableIsNotCopiedForAFixedTime(t *testing.T) {
	a := startOld(t, false)
	a.promote(t, 3, 0)
	call[control.LSN](t, a, "Barrier", none)
	logs, err := filepath.Glob(filepath.Join(a.dir, "store", "*.log"))
	testkit.Must(t, err)
	log, err := os.ReadFile(logs[0])
	testkit.Must(t, err)
	if n := strings.Count(string(log), `"Name":"leases"`); n != 1 {
		t.Errorf("the log defines the table %d times", n)
	}
}

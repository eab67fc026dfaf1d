package pgtest

import (
	"fmt"
	"slices"

	"holdfast/internal/tools/testkit"
)

// Overtaking is an open transaction, and what a direct connection commits on the new primary ahead of its replay.
type Overtaking struct {
	Name                string
	Setup, Open, Direct string
	Survives            bool
}

const rate = "create or replace function rate() returns int language plpgsql as "

// Overtakings leave all replies as they were, so no digest can tell.
var Overtakings = []Overtaking{
	{Name: "it has had a written row", Open: "update prices set price = 3 where id = 1", Direct: "update prices set price = 2 where id = 1"},
	{Name: "it changes a row that a write read", Open: "insert into bills select price from prices", Direct: "begin; savepoint s; update prices set price = 2; commit"},
	{Name: "it deletes the row of an upsert", Open: "insert into prices (item) values ('tea') on conflict (item) do update set price = 3 returning id", Direct: "delete from prices"},
	{Name: "it replaces a table's file", Open: "update prices set price = 3 where id = 1", Direct: "alter table prices alter price type int using price + 1"},
	{Name: "it has had an advisory lock", Open: "select pg_advisory_xact_lock(1)", Direct: "select pg_advisory_xact_lock(1); insert into bills values (0)"},
	{Name: "it replaces a function", Setup: rate + "'begin return 1; end'", Open: "insert into bills values (rate())", Direct: "set holdfast.node = unannounced; " + rate + "'begin return 2; end'"},
	{Name: "it changes another table", Open: "update prices set price = 3 where id = 1", Direct: "insert into bills values (0)", Survives: true},
}

// Play needs the servers that may be promoted. failOver returns the one that was.
func (o Overtaking) Play(t testkit.T, proxy string, standbys []string, failOver func() (primary string)) {
	Exec(t, proxy, "create table if not exists prices (id serial primary key, item text unique, price int); create table if not exists bills (price int)",
		"delete from prices; insert into prices values (1, 'tea', 1); select nextval('prices_id_seq');"+o.Setup)
	// The replay stands still at a lock that the new primary has had since it was a standby.
	brakes := map[string]*Client{}
	for _, standby := range standbys {
		brakes[standby] = Connect(t, standby)
		defer brakes[standby].Close()
		brakes[standby].Exec(t, "select pg_advisory_lock(0)")
	}
	client := Connect(t, proxy)
	client.Exec(t, "begin", "savepoint brake", "select pg_advisory_xact_lock(0)", "rollback to brake", "release brake", o.Open)

	direct := brakes[failOver()]
	testkit.Eventually(t, "the replay has begun", func() error {
		if n := direct.Exec(t, "select count(*) from pg_locks where locktype = 'advisory' and not granted"); !slices.Equal(n, []string{"1"}) {
			return fmt.Errorf("%s sessions wait", n)
		}
		return nil
	})
	direct.Exec(t, o.Direct, "select pg_advisory_unlock(0)")
	want := map[bool]string{false: "ERROR 40001"}[o.Survives]
	if replies, _ := client.Do("Query commit"); replies.Failure() != want {
		t.Fatalf("the commit should get %q, and got\n%s", want, replies)
	}
}

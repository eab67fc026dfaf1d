package commit

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"holdfast/test/pgtest"
)

// renaming is an open write, and DDL that another session commits ahead of its replay.
// What comes before a | in the write runs ahead of the block.
type renaming struct{ before, write, meanwhile string }

// playRenamings gives each a database of its own, so that nothing but its own DDL can bar it.
func playRenamings(t *testing.T, want string, cases []renaming) {
	const path = "set search_path = front, public; set client_min_messages = error"
	eachRig(t, func(t *testing.T, r *rig) {
		dsn := func(i int) string { return strings.Replace(r.DSN(0), "/app", fmt.Sprint("/app", i), 1) }
		pgtest.Exec(t, r.DSN(0), "create role clerk")
		for i, c := range cases {
			pgtest.Exec(t, r.DSN(0), fmt.Sprint("create database app", i))
			pgtest.Exec(t, dsn(i), "create schema front; create table t (id int, v text); grant all on t to clerk; grant all on schema public to clerk;"+c.before)
		}
		var clients []*pgtest.Client
		for i, c := range cases {
			clients = append(clients, pgtest.Connect(t, dsn(i)))
			steps := strings.Split(path+"|"+c.write, "|")
			clients[i].Exec(t, slices.Insert(steps, len(steps)-1, "begin")...)
			pgtest.Exec(t, dsn(i), path, c.meanwhile)
		}
		r.KillPrimary(t)
		for i, c := range cases {
			t.Run(c.write, func(t *testing.T) { interrupted{want: want}.finish(t, clients[i]) })
		}
	})
}

func TestAWriteIsNotReplayedOnANamesake(t *testing.T) {
	const (
		index   = "create index x on t (id)"
		another = "create table front.other (id int); create index x on front.other (id)"
		class   = "create operator class x for type int using btree as operator 1 <, operator 3 =, function 1 btint4cmp(int, int)"
		server  = "create server x foreign data wrapper w"
		clerk   = "set role clerk|"
		write   = "insert into t values (1)"
		opened  = "grant all on schema front to clerk"
	)
	playRenamings(t, notReplayed, []renaming{
		{"", "drop role if exists x", "create role x"}, // first, since all databases share it
		{index, "drop index x", another},
		{index, "alter table x rename to y", another},
		{class, "create index on t (id x)", class},
		{"create foreign data wrapper w; " + server, "alter server x owner to current_user", "alter server x rename to y; " + server},
		{"create publication x", "alter publication x owner to current_user", "alter publication x rename to y; create publication x"},
		{"create statistics x on id, v from t", "drop statistics x", "create table u (like t); create statistics x on id, v from u"},
		{`create collation x from "C"`, "alter table t add w text collate x", `create collation x from "POSIX"`},
		{"create text search configuration x (copy = simple)", "insert into t values (1, to_tsvector('x', 'cats'))", "create text search configuration x (copy = english)"},
		{"create schema tenant", "select set_config('search_path', 'tenant, public', true); " + write, "create table tenant.t (id int)"},
		{"create schema authorization clerk", "reset search_path; " + clerk + write, "set role clerk; create table clerk.t (id int)"},
		{"create table front.t (id int); grant all on front.t to clerk", clerk + write, opened},
		{"", clerk + "create table made ()", opened},
	})
}

func TestAWriteIsReplayedBesideNamesThatItCannotMean(t *testing.T) {
	const tenant = "create schema tenant create table t (id int)"
	playRenamings(t, replayed, []renaming{
		{"", "insert into t values (1)", "create table front.other ()"},
		{"", "insert into t values (2)", tenant},
		{"create schema tenant", "insert into t values (3)", "create table tenant.t (id int)"},
		{"", "create table made ()", tenant},
		{"create schema tenant", "drop table t", "create table tenant.t (id int)"},
		{"create index x on t (id)", "create index on t using hash (v); alter table t add w text", "create table front.other (id int); create index x on front.other (id)"},
	})
}

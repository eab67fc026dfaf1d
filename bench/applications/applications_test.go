package main

import (
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestLedgerFindsEachKindOfWrongValue(t *testing.T) {
	l := newLedger()
	l.saw("kept", 1, "a")
	l.deleted("gone")
	l.saw("unsure", 2)
	l.forget("unsure")
	for name, c := range map[string]struct {
		stored map[string][]string
		wrong  int
	}{
		"right":              {map[string][]string{"kept": {"1 a"}, "unsure": {"3"}}, 0},
		"lost":               {nil, 1},
		"doubled":            {map[string][]string{"kept": {"1 a", "1 a"}}, 1},
		"another id":         {map[string][]string{"kept": {"2 a"}}, 1},
		"not deleted":        {map[string][]string{"kept": {"1 a"}, "gone": {"4"}}, 1},
		"failed and doubled": {map[string][]string{"kept": {"1 a"}, "unsure": {"2", "3"}}, 1},
	} {
		if wrong := l.compare(c.stored); len(wrong) != c.wrong {
			t.Errorf("%s: found %q", name, wrong)
		}
	}
}

func TestWritesAreRecognised(t *testing.T) {
	for sql, want := range map[string][]write{
		`select * from t for update`:                                      nil,
		`UPDATE /* a remark */ "s"."t" SET v = 1`:                         {{"update", "t"}},
		`insert into t values (1) on conflict (k) do update set v = 1`:    {{"insert", "t"}},
		`CREATE FUNCTION pg_temp.f() AS $$ BEGIN INSERT INTO "tags" ..`:   {{"insert", "tags"}},
		"-- name\nWITH d AS (DELETE FROM a RETURNING *) INSERT INTO b ..": {{"delete", "a"}, {"insert", "b"}},
	} {
		if got := newQuery(sql, "", nil).writes; !slices.Equal(got, want) {
			t.Errorf("%s: got %v", sql, got)
		}
	}
}

func TestRecorderCountsOnlyOpenBlocksThatHadWritten(t *testing.T) {
	for name, c := range map[string]struct {
		begin, tag string
		ended      bool
		code       string
		want       outcomes
	}{
		"rescued":         {begin: "begin", tag: "UPDATE 1", want: outcomes{rescued: 1}},
		"failed":          {begin: "begin", tag: "UPDATE 1", code: "40001", want: outcomes{failed: 1}},
		"no row":          {begin: "begin", tag: "UPDATE 0"},
		"already over":    {begin: "begin", tag: "UPDATE 1", ended: true},
		"repeatable read": {begin: "begin isolation level repeatable read", tag: "UPDATE 1", code: "40001"},
	} {
		r := &recorder{}
		conn := &connection{r: r, tx: &transaction{}}
		r.connections = map[*connection]bool{conn: true}
		r.reset()
		exchange := func(sql string, reply pgproto3.BackendMessage, status byte) {
			conn.sent('Q', []byte(sql+"\x00"))
			message, _ := reply.Encode(nil)
			conn.received(message[0], message[5:])
			conn.received('Z', []byte{status})
		}
		done := func(tag string) pgproto3.BackendMessage { return &pgproto3.CommandComplete{CommandTag: []byte(tag)} }
		exchange(c.begin, done("BEGIN"), 'T')
		exchange("update t set v = 1", done(c.tag), 'T')
		if c.ended {
			exchange("commit", done("COMMIT"), 'I')
		}
		r.interrupt()
		last := done("COMMIT")
		if c.code != "" {
			last = &pgproto3.ErrorResponse{Severity: "ERROR", Code: c.code}
		}
		exchange("commit", last, 'I')
		if got := tally(r.interrupted); got != c.want {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

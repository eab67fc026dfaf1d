package commit

import "holdfast/internal/proxy/replay"

const (
	byWallClock = "new.at := clock_timestamp()"
	inLima      = "Query set timezone = 'America/Lima'"
)

// stamps have seen a value of clock_timestamp() or statement_timestamp(). In those that are refused, a replay that just put it in would store something wrong.
var stamps = []generating{
	{name: "a stamp in the text", stored: "Query select at from stamp order by v", holds: "select array_agg(v order by at) = '{a,b,c}' from stamp",
		before: []string{"Query insert into stamp values ('a', statement_timestamp()) returning at", "Query insert into stamp values ('b', clock_timestamp()) returning at"},
		after:  []string{"Query insert into stamp values ('c', clock_timestamp()) returning at"}},
	{name: "stamps by default", stored: "Run select * from noted order by id <- =>binary | Sync", holds: "select bool_and(began <= at) from noted",
		admin:  "create table noted (id serial, v text, at timestamptz default clock_timestamp(), local timestamp(3) default statement_timestamp(), began timestamptz default now())",
		before: []string{inLima, "Run insert into noted (v) select unnest($1::text[]) returning * <- {a,b} =>binary | Sync"}},
	{name: "an update's stamp", admin: "insert into stamp values ('a')", stored: "Query select to_json(stamp) from stamp",
		before: []string{"Query update stamp set at = statement_timestamp() returning to_json(stamp)"}},
	{name: "a stamp that is read back", admin: "create table seen (v text, at timestamptz default statement_timestamp())", stored: "Query select at from seen",
		before: []string{"Query insert into seen (v) values ('a')", "Query select at from seen where v = 'a'"}},
	{name: "a trigger's stamp", admin: stamped("wall", byWallClock, ""), stored: "Query select at from wall order by id",
		holds:  "select min(doc.at) < min(wall.at) and max(wall.at) > min(wall.at) from wall, doc",
		before: []string{"Query update wall set v = 'a' where id = -1 returning at", "Query insert into doc default values", "Query insert into wall (v) values ('b') returning at"}},
	{name: "a trigger's local stamp", stored: "Run select at from zoneless <- =>binary | Sync",
		admin:  stamped("zoneless", "if new is distinct from old then NEW.\"at\" = statement_timestamp(); end if", "") + "alter table zoneless alter at type timestamp(6); insert into zoneless default values",
		before: []string{inLima, "Run update zoneless set v = $1 returning at <- a =>binary | Sync"}},
	{name: "a trigger's stamp beside a kept time", admin: stamped("unshown", byWallClock+"; new.v := now()", ""), holds: "select at > v::timestamptz from unshown",
		before: []string{showTime, "Query update unshown set v = 'a' where id = -1"}},

	{name: "an unseen stamp came first", refused: replay.ValuesReordered,
		before: []string{"Query insert into stamp values ('a', clock_timestamp())", "Query insert into stamp values ('b', clock_timestamp()) returning at"}},
	{name: "an unseen stamp beside it", refused: replay.ValuesReordered, before: []string{"Query insert into stamp values (clock_timestamp(), clock_timestamp()) returning at"}},
	{name: "a trigger stamps another column too", refused: replay.RepliesDiffer, admin: stamped("twice", "new.v := clock_timestamp() || ''; "+byWallClock, ""),
		before: []string{"Query update twice set v = 'a' where id = -1 returning at"}},
	{name: "a trigger replaces its stamp", admin: stamped("undone", byWallClock+"; new.v := new.at; new.at := '2020-01-01'", ""), holds: "select v::timestamptz > '2021-01-01' from undone",
		before: []string{showTime, "Query update undone set v = 'a' where id = -1 returning at"}},
	{name: "a trigger returns the old row", holds: "select v = 'old' from expired", before: []string{showTime, "Query update expired set v = 'a' returning at"},
		admin: stamped("expired", byWallClock+"; if new.at > old.at then return old; end if", "") + "update expired set v = 'old'"},
	{name: "a later trigger returns the old row", holds: "select v = 'old' from vetoed", before: []string{showTime, "Query update vetoed set v = 'a' returning at"},
		admin: stamped("vetoed", byWallClock, "") + `create function veto() returns trigger language plpgsql as
			$$ begin if new.at > old.at then return OLD; end if; return new; end $$; create trigger veto before update on vetoed for each row execute function veto();
			update vetoed set v = 'old'`},
	{name: "a stamp that was skipped", holds: "select at = '2020-01-01' from skipped", before: []string{showTime, "Query update skipped set at = '2020-01-01' returning at"},
		admin: stamped("skipped", "if new.at is null then "+byWallClock+"; end if", "")},
	{name: "only the replay stamps", refused: replay.HiddenClock,
		admin:  stamped("overdue", "if new.v <> old.v then "+byWallClock+"; end if", "") + "update overdue set v = current_setting('port')",
		before: []string{showTime, "Query update overdue set v = current_setting('port'), at = '2020-01-01' returning at"}},
	{name: "the rest of its Query has the same stamp", refused: replay.HiddenClock,
		before: []string{"Query insert into stamp values ('a', statement_timestamp()) returning at; insert into stamp values ('b', statement_timestamp())"}},
	{name: "the rest of its Query has a trigger's stamp", refused: replay.HiddenClock, admin: stamped("shared", "new.at := statement_timestamp()", ""),
		before: []string{"Query update shared set v = 'a' returning at; insert into stamp values ('b', statement_timestamp())"}},
	{name: "one Query has two unseen stamps", refused: replay.HiddenClock,
		before: []string{insertOne, "Query insert into stamp values ('a', statement_timestamp()); insert into stamp values ('b', statement_timestamp())"}},
	{name: "a stamp ends its Query", stored: "Query select at from stamp where v = 'b'",
		before: []string{"Query insert into stamp values ('a'); insert into stamp values ('b', statement_timestamp()) returning at"}},
	{name: "an earlier part of its Query has the same stamp", refused: replay.HiddenClock,
		before: []string{"Query insert into stamp values ('a', statement_timestamp()); insert into stamp values ('b', statement_timestamp()) returning at"}},
	{name: "a stamp after the update", holds: "select v::timestamptz > '2021-01-01' from stamp", before: []string{showTime, "Query update belated set at = '2020-01-01' returning at"},
		admin: `create table belated (at timestamptz); insert into belated default values; create function log_belated() returns trigger language plpgsql as
			$$ begin new.at := clock_timestamp(); insert into stamp values (new.at); return new; end $$; create trigger log after update on belated for each row execute function log_belated()`},
	{name: "a trigger's stamps differ", refused: replay.ShowsGenerated, admin: stamped("several", byWallClock, "") + "insert into several default values",
		before: []string{"Query update several set v = pg_sleep(0.001) returning at"}},
	{name: "a cascade's stamp", refused: replay.HiddenClock, before: []string{"Query update above set id = -2 where id = -1 returning at"},
		admin: stamped("above", byWallClock, "") + `create table below (id int references above on update cascade, at timestamptz); insert into below values (-1);
			create trigger stamp before update on below for each row execute function stamp_above()`},
}

package effects_test

import (
	"fmt"
	"strings"
	"testing"

	. "holdfast/internal/shared/effects"
)

const timeSchema = `
create type mood as enum ('ok'); create domain moment as timestamptz; create domain later as moment; create type pair as (n int, at date);
create type span as range (subtype = moment);
create table words (id int, w text, j jsonb, made timestamptz(3), due later, m mood);
create view paired as select w::pair from words;
create view filled as select jsonb_populate_record(null::pair, j) from words;
create view listed as select w::date[] from words;
create view plain as select id, made, w::mood from words;
create function atomic_pair() returns pair begin atomic select w::pair from words; end;`

// Each is a statement, "trigger BODY", or a function's "(ARGUMENTS) ... as BODY".
var (
	makeTimes = []string{
		"select w::timestamptz from words", "select w::later from words", "select later(w) from words", "select cast(w as moment[]) from words",
		"select w::pair from words", "select w::words from words", "select w::span from words", "select (w).date from words",
		"select made::date from (select w as made from words) s", "select made::date from words s (id, made, j, other)",
		"select made::date from (select null as made union select w from words) s", "select timestamptz_in(w::cstring, 0, -1) from words",
		"select jsonb_populate_record(null::pair, j) from words", "select jsonb_populate_record(words, j) from words",
		"select r.* from words, jsonb_to_record(j) r (at date)", "select json_value(j, '$' returning date) from words",
		"select x.* from words, xmltable('a' passing (w::xml) columns at date) x",
		"select (s::pair).* from words, unnest(array[w]) s", "select value::date from words, jsonb_array_elements_text(j)", "select (j ->> 'at')::date from words",
		"select made::date from words, unnest(array[row(w)]) s (made)", "select s::date from unnest($1::text[]) s, (select w as s from words) x",
		"select key::date from words, jsonb_each_text(j)",
		"table paired", "table filled", "table listed", "select atomic_pair()",
		"() returns date language sql as select w::date from words",
		"(made text = '') returns date language sql as select made::date where exists (select from words)",
		"() returns timestamptz as begin return (select w from words); end",
		"() returns setof later as begin return next (select w from words); end",
		"(out at date) as begin select w into at from words; end",
		"(out date) as begin $1 := (select w from words); end",
		"(out date) as declare x alias for $1; begin x := (select w from words); end",
		"(x anyelement = null::int) returns anyelement as begin return (select w from words); end",
		"() returns int as declare x words.made%type := (select w from words); begin return 1; end",
		"() returns int as declare n int; x timestamp with time zone; begin select id, w into strict n, x from words; return 1; end",
		"() returns int as declare x date; begin for x in select w from words loop end loop; return 1; end",
		"() returns int as declare x date; begin update words set id = 1 returning w into x; return 1; end",
		"() returns int as declare x date[]; begin x[1] := (select w from words); return 1; end",
		"() returns int as declare x pair; begin select * into x from words; return 1; end",
		"() returns int as declare x pair; begin x.at := (select w from words); return 1; end",
		"() returns int as declare r record; begin select made as w into r from words; r.w := (select m from words); return 1; end",
		"() returns int as declare c cursor (x date) for select x; begin open c((select w from words)); return 1; end",
		"() returns int as declare c cursor for select w from words; x date; begin open c; fetch c into x; return 1; end",
		"trigger begin new.made := new.w; return new; end",
		"trigger begin select w into new.due from words; return new; end",
	}
	makeNoTimes = []string{
		"insert into words (made, m) values ($1::timestamptz, $2::mood)", "select w::mood, made::date, date(due), (made + '1 day')::later from words",
		"table plain", "select jsonb_populate_record(null::words, $1)", "select r.* from words, jsonb_to_record(j) r (n int)",
		"select r.* from (select $1::json as body) s, json_to_record(s.body) r (at date)", "select unnest($1::timestamptz[])",
		"select (s::pair).* from unnest($1::text[]) s", "select (value ->> 'at')::date from jsonb_array_elements($1)",
		"select r.* from (select json_build_array($1::json) as body) s, json_populate_recordset(null::words, s.body) r",
		"select r.*, e.key from (select $1::json as body) s, json_to_record(s.body) r (at date), words, jsonb_each_text(j) e",
		"(x text = '') returns text as begin return lower(x); end",
		"(x timestamptz = null) returns date language sql as select coalesce($1, x)::date",
		"() returns timestamptz as begin return (select max(made) from words); end",
		"() returns words as declare r words%rowtype; begin select * into r from words; r.w := upper(r.w); return r; end",
		"() returns int as declare n text; x words.made%type; begin select w, made into n, x from words; get diagnostics n = row_count; return n; end",
		"trigger begin new.made := clock_timestamp(); new.due = old.made - interval '1 day'; new.w := lower(new.w); return new; end",
		"trigger begin insert into words (w, j, made) values (tg_op, to_jsonb(new), new.made); return null; end",
	}
)

func TestTextThatMayBecomeATimeIsFound(t *testing.T) {
	for _, version := range []int{15, 18} {
		conn, _ := fixtureFor(t, version).newDatabase(t, "")
		execute(t, conn, timeSchema)
		statements := map[string]string{}
		for i, form := range append(makeTimes[:len(makeTimes):len(makeTimes)], makeNoTimes...) {
			statements[form] = form
			if body, is := strings.CutPrefix(form, "trigger "); is {
				statements[form] = fmt.Sprintf("update t%d set id = 1", i)
				execute(t, conn, fmt.Sprintf(`create table t%d (like words); create function f%[1]d() returns trigger language plpgsql as $$%s$$;
					create trigger t before update on t%[1]d for each row execute function f%[1]d()`, i, body))
			} else if head, body, _ := strings.Cut(form, " as "); form[0] == '(' {
				if statements[form] = fmt.Sprintf("select f%d()", i); !strings.Contains(head, "language") {
					head += " language plpgsql"
				}
				execute(t, conn, fmt.Sprintf("create function f%d%s as $f$%s$f$", i, head, body))
			}
		}
		scope := Scope{Analyzer: AnalyzerOf(t, load(t, conn))}
		for want, forms := range map[bool][]string{true: makeTimes, false: makeNoTimes} {
			for _, form := range forms {
				text := []byte(statements[form])
				if got := scope.MayMakeTimeFromText(scope.Analyze(text, Lexing{}), text); got != want {
					t.Errorf("PostgreSQL %d: got %v for %s", version, got, form)
				}
			}
		}
	}
}

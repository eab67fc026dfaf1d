package main

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// appRole is an ordinary role, to which row security applies.
const appRole = "bench_app"

const (
	branches   = 100
	rowTenants = 16
	rangeRows  = 100
)

// habitSchema follows schema. Its argument is appRole's password.
const habitSchema = `
do $$ begin if to_regrole('bench_app') is null then create role bench_app; end if; end $$;
alter role bench_app login password '%s';
drop table if exists bench_branch, bench_teller, bench_history, bench_order, bench_customer, bench_document, bench_job;
create table bench_branch (id bigint primary key, balance bigint not null) with (fillfactor = 20);
insert into bench_branch select g, 0 from generate_series(0, 99) g;
create table bench_teller (id bigint primary key, balance bigint not null) with (fillfactor = 50);
insert into bench_teller select g, 0 from generate_series(0, 999) g;
create table bench_history (item bigint, teller bigint, branch bigint, at timestamptz);

create table bench_customer with (fillfactor = 80) as select id, code, stock, note, now() as updated_at from bench_item;
alter table bench_customer add primary key (id);
create or replace function bench_touch() returns trigger language plpgsql as 'begin new.updated_at := now(); return new; end';
create trigger touch before update on bench_customer for each row execute function bench_touch();
create table bench_order (id bigint generated always as identity primary key, customer bigint references bench_customer, total numeric, at timestamptz default now());

create table bench_document with (fillfactor = 80) as select id, code, stock, mod(id, 16) as tenant from bench_item;
alter table bench_document add primary key (id), enable row level security;
create policy own on bench_document using (tenant = current_setting('app.tenant')::bigint);

create table bench_job (id bigserial primary key, item bigint not null, running boolean not null default false, created_at timestamptz not null default now(), attempted_at timestamptz);
create index on bench_job (id) where not running;

create or replace function bench_code(bigint) returns bigint language sql stable as 'select code from bench_item where id = $1';
create or replace function bench_restock(item bigint, out result bigint) language plpgsql as
	'begin update bench_item set stock = stock + 1 where id = item returning code into result; end';
grant all on bench_item, bench_branch, bench_teller, bench_history, bench_customer, bench_order, bench_document, bench_job, bench_order_id_seq, bench_job_id_seq to bench_app;
alter table bench_teller owner to bench_app;
drop schema if exists bench_own cascade;
create schema bench_own authorization bench_app`

// A habit is a kind of transaction that applications have.
type habit struct {
	name, about string
	workload
	audits []audit
}

// anyKey draws evenly. A block holds its rows' locks until its commit, so with skewed keys one hot row would be all that is measured.
func (c *client) anyKey() int64 { return rand.Int64N(c.rows) }

func habits() []habit {
	prepared := func(play func(*script)) workload { return scripted("prepared", play) }
	stock, customers := []audit{stockAudit}, oneForEach("select sum(stock) from bench_customer")
	history := oneForEach("select count(*) from bench_history")
	ledgers := []audit{stockAudit, history, oneForEach("select sum(balance) from bench_teller"), oneForEach("select sum(balance) from bench_branch")}
	orders := audit{"select sum(id) from bench_order", func(t totals) int64 { return t.ids }}
	migration := scripted("simple", (*script).migrate)
	migration.clients = 1

	all := []habit{
		{"tpcb", "TPC-B, with 100 branches", prepared((*script).tpcb), ledgers},
		{"tpcb-simple", "the same as simple queries", scripted("simple", (*script).tpcb), ledgers},
		{"tpcb-analyze", "the same, prepared, while one client runs ANALYZE and makes a temporary table ten times a second", prepared((*script).tpcbAndChores), ledgers},
		{"orm", "an ORM's block: a read, an insert that returns its id, and an update with a trigger", prepared((*script).orm), []audit{customers, orders}},
		{"orm-simple", "the same as simple queries", scripted("simple", (*script).orm), []audit{customers, orders}},
		{"policy", "a block under row security, which first sets its tenant", prepared((*script).underPolicy), []audit{oneForEach("select sum(stock) from bench_document")}},
		{"function", "a call of a function that updates a row", prepared((*script).restock), stock},
		{"queue", "a job is enqueued, claimed with SKIP LOCKED and deleted", prepared((*script).queue), []audit{{"select count(*) from bench_job", func(t totals) int64 { return t.ids }}}},
		{"update", "a single update", prepared((*script).update), stock},
		{"trigger", "a single update with a trigger", prepared((*script).touch), []audit{customers}},
		{"no-rows", "a block whose write matches no row", prepared((*script).deleteNothing), nil},
		{"cte", "a block that writes by key within a CTE", prepared((*script).writeInCTE), []audit{stockAudit, history}},
		{"oltp-read-write", "a block of 14 reads and 4 writes, as in sysbench", prepared((*script).readWrite), stock},
		{"oltp-read-only", "a block of those 14 reads", prepared(func(s *script) { s.block("begin", s.oltpReads) }), nil},
		{"read-only", "a READ ONLY block of three point reads", prepared((*script).readOnly), nil},
		{"find-or-create", "point reads, of which one in 100 is followed by Sequelize's findOrCreate", scripted("simple", (*script).findOrCreate), []audit{orders}},
		{"migration", "one client creates, changes and drops a table", migration, nil},
	}
	for _, mode := range []string{"simple", "extended", "prepared"} {
		all = append(all,
			habit{"read-" + mode, "point reads", scripted(mode, (*script).read), nil},
			habit{"function-read-" + mode, "point reads through a function", scripted(mode, (*script).readByFunction), nil})
	}
	return all
}

func (s *script) read() {
	id := s.key()
	s.gives(code(id), pointSQL+"$1", id)
}

func (s *script) readByFunction() {
	id := s.key()
	s.gives(code(id), "select bench_code($1)", id)
}

func (s *script) restock() {
	id := s.anyKey()
	s.gives(code(id), "select bench_restock($1)", id)
}

func (s *script) update() {
	id := s.anyKey()
	s.gives(code(id), "update bench_item set stock = stock + 1 where id = $1 returning code", id)
}

func (s *script) touch() {
	id := s.anyKey()
	s.gives(code(id), "update bench_customer set stock = stock + 1 where id = $1 returning code", id)
}

func (s *script) tpcb() {
	id, teller, branch := s.anyKey(), rand.Int64N(10*branches), rand.Int64N(branches)
	s.block("begin", func() {
		s.changes(1, "update bench_item set stock = stock + 1 where id = $1", id)
		s.gives(code(id), pointSQL+"$1", id)
		s.changes(1, "update bench_teller set balance = balance + 1 where id = $1", teller)
		s.changes(1, "update bench_branch set balance = balance + 1 where id = $1", branch)
		s.changes(1, "insert into bench_history values ($1, $2, $3, current_timestamp)", id, teller, branch)
	})
}

func (s *script) tpcbAndChores() {
	if s.tpcb(); s.id == 0 {
		s.say("analyze bench_teller")
		s.say("begin; create temporary table scratch (id int) on commit drop; commit")
		time.Sleep(100 * time.Millisecond)
	}
}

func (s *script) orm() {
	id := s.anyKey()
	s.block("begin", func() {
		s.gives(code(id), "select code, stock, note, updated_at from bench_customer where id = $1", id)
		s.ids += s.sum(s.run("insert into bench_order (customer, total) values ($1, 9.5) returning id", id))
		s.changes(1, "update bench_customer set stock = stock + 1 where id = $1", id)
	})
}

func (s *script) underPolicy() {
	id := s.anyKey()
	s.block("begin", func() {
		s.gives(id%rowTenants, "select set_config('app.tenant', $1::text, true)", id%rowTenants)
		s.gives(code(id), "select code from bench_document where id in ($1, $2)", id, id+1)
		s.changes(1, "update bench_document set stock = stock + 1 where id = $1", id)
	})
}

// queue adds the id that it enqueues and subtracts the one that it claims, so that all clients' sums cancel.
func (s *script) queue() {
	s.block("begin", func() {
		s.read()
		s.ids += s.sum(s.run("insert into bench_job (item) values ($1) returning id, created_at", s.key()))
	})
	var job int64
	for job == 0 && s.err == nil {
		job = s.sum(s.run("update bench_job set running = true, attempted_at = now() " +
			"where id = (select id from bench_job where not running order by id limit 1 for update skip locked) returning id, item"))
	}
	s.ids -= job
	s.changes(1, "delete from bench_job where id = $1", job)
}

func (s *script) deleteNothing() {
	s.block("begin", func() {
		s.read()
		s.changes(0, "delete from bench_item where id = $1", s.rows+s.key())
	})
}

func (s *script) writeInCTE() {
	s.block("begin", func() {
		s.read()
		s.changes(1, "with sold as (update bench_item set stock = stock + 1 where id = $1 returning id) insert into bench_history (item) select id from sold", s.anyKey())
	})
}

func (s *script) readOnly() {
	s.block("begin read only", func() {
		for range 3 {
			s.read()
		}
	})
}

func (s *script) oltpReads() {
	for range 10 {
		s.read()
	}
	const in = " from bench_item where id between $1 and $2"
	for _, sql := range []string{"select code, note" + in, "select sum(code)" + in, "select code, note" + in + " order by note", "select distinct code, note" + in + " order by note"} {
		first := min(s.key(), s.rows-rangeRows)
		s.gives((code(first)+code(first+rangeRows-1))*rangeRows/2, sql, first, first+rangeRows-1)
	}
}

// readWrite writes only items that are its client's, since another's update would miss one that is deleted and inserted again.
func (s *script) readWrite() {
	own := func() int64 { return rand.Int64N(s.rows/manyClients)*manyClients + int64(s.id) }
	s.block("begin", func() {
		s.oltpReads()
		s.changes(1, "update bench_item set stock = stock + 1 where id = $1", own())
		s.changes(1, "update bench_item set note = reverse(note) where id = $1", own())
		id := own()
		stock := s.sum(s.run("delete from bench_item where id = $1 returning stock", id))
		s.changes(1, "insert into bench_item values ($1, $2, $3, repeat('n', 96))", id, code(id), stock)
	})
}

func (s *script) findOrCreate() {
	if s.read(); s.sent%100 != 1 {
		return
	}
	s.block("start transaction", func() {
		s.changes(0, pointSQL+"$1", s.rows)
		s.ids += s.sum(s.say(fmt.Sprintf("create or replace function pg_temp.attempt(out made bench_order, out problem text) returns record as $body$ "+
			"begin insert into bench_order (customer, total) values (%d, 1) returning * into made; "+
			"exception when unique_violation then get stacked diagnostics problem = pg_exception_detail; end $body$ language plpgsql; "+
			"select (a.made).id, a.problem from pg_temp.attempt() a; drop function if exists pg_temp.attempt()", s.anyKey())))
	})
}

func (s *script) migrate() {
	s.read()
	for _, step := range [][]string{
		{"create table bench_own.post (id bigserial primary key, title text not null)", "create index on bench_own.post (title)"},
		{"alter table bench_own.post add column rank int default 0", "insert into bench_own.post (title) values ('first')"},
		{"alter table bench_own.post alter rank set not null", "update bench_own.post set rank = 1"},
		{"drop table bench_own.post"},
	} {
		s.block("begin", func() {
			for _, sql := range step {
				s.say(sql)
			}
		})
	}
}

// Package cost holds what each kind of transaction costs, in counts and not in times, on real PostgreSQL.
//
// A change that saves something lowers its number in the table below, and one that needs more must raise it.
// "go test -v ./test/cost" prints the table as it is now, and the statements that the proxy adds.
package cost

// most is what a transaction may cost, once its sessions and backends are warm. See counts for the columns.
var most = map[string]counts{
	"lib/pq's read":            {added: 2, parses: 1, plans: 1, packets: 3, frontiers: 2, rounds: 2},
	"write prepared each time": {added: 3, parses: 1, packets: 3, rounds: 1},
	"advisory lock":            {added: 15, packets: 6, frontiers: 1, rounds: 2, polls: 1},
	"tried lock":               {added: 17, parses: 2, plans: 2, packets: 6, frontiers: 1, rounds: 2, polls: 1},
	"Npgsql's reset":           {added: 2, parses: 1, plans: 1, packets: 2, frontiers: 1, rounds: 1},
	"asyncpg's reset":          {added: 2, packets: 2, frontiers: 1, rounds: 1},
	"tenant's path":            {added: 2, packets: 2, frontiers: 1, rounds: 1},
	"point read":               {added: 2, packets: 2, frontiers: 1, rounds: 1},
	"read of computed names":   {added: 2, packets: 2, frontiers: 1, rounds: 1},
	"function read":            {added: 2, packets: 2, frontiers: 1, rounds: 1},
	"single write":             {added: 2, packets: 2},
	"function write":           {added: 2, packets: 2},
	"TPC-B":                    {added: 3, packets: 6, rounds: 5},
	"ORM's block":              {added: 6, packets: 5, rounds: 3},
	"row security":             {added: 6, packets: 4, rounds: 3},
	"job queue":                {added: 3, packets: 3, rounds: 2},
	"no row matched":           {added: 3, packets: 2, rounds: 1},
	"read-only block":          {added: 3, packets: 3, rounds: 2},
	"read with types":          {added: 2, packets: 2, frontiers: 1, rounds: 1},
	"row variable":             {added: 2, packets: 2},
	"domain's default":         {added: 2, packets: 2},
	"block with types":         {added: 4, packets: 3, rounds: 2},

	"read beside a validation":      {added: 2, packets: 2, frontiers: 1, rounds: 1},
	"write after a temporary table": {added: 2, packets: 2, calls: 1},
	"read beside a migration":       {added: 2, packets: 2, frontiers: 1, rounds: 1},
	"write beside a migration":      {added: 2, packets: 2},
	"write in the tenth database":   {added: 2, packets: 2},

	"crowded reads of two tables": {added: 5, parses: 2, packets: 7, frontiers: 2, rounds: 2},
	"crowded reads of one table":  {added: 5, parses: 1, packets: 6, frontiers: 2, rounds: 2},
}

const schema = `
create role clerk login password 'secret';
create table branches (id int primary key, balance int);
create table tellers (like branches including all);
create table accounts (like branches including all);
create table history (account int, delta int, at timestamp);
insert into accounts select i, 0 from generate_series(1, 1000) i;
insert into tellers table accounts;
insert into branches table accounts;
create function balance(int) returns int language plpgsql stable as 'begin return (select balance from accounts where id = $1); end';
create function deposit(int) returns void language plpgsql as 'begin update accounts set balance = balance + 1 where id = $1; end';

create table customers (id int primary key, spent int, at timestamptz);
insert into customers table accounts;
create function stamp() returns trigger language plpgsql as 'begin new.at := now(); return new; end';
create trigger stamp before update on customers for each row execute function stamp();
create table orders (id bigserial primary key, customer int references customers, at timestamptz default now());

create table notes (id int primary key, edits int, tenant text default 'a');
insert into notes table accounts;
alter table notes enable row level security;
create policy own on notes using (tenant = current_setting('app.tenant'));

create table jobs (id int primary key, tries int, state text default 'new');
insert into jobs table accounts;

create type mood as enum ('calm', 'cross');
create domain amount as int default 0 check (value >= 0);
create table tickets (id int, mood mood default 'calm', amount amount);
insert into tickets (id) select id from accounts;
create index on tickets (id);
create function reopen(int) returns int language plpgsql as 'declare job jobs%rowtype; begin update jobs set tries = 0 where id = $1 returning * into job; return job.id; end';

create schema tenant authorization clerk create table invoices (id int primary key, total amount);
create schema neighbour authorization clerk create table invoices (id int primary key, total amount);
insert into tenant.invoices table accounts;

grant all on all tables in schema public to clerk;
grant all on all sequences in schema public to clerk;
analyze`

// kind is a transaction. Each statement is prepared once, and then is a request of its own. $1 is a key.
type kind struct {
	name       string
	statements []string
	startup    map[string]string
	reset      string   // a Query that a pool sends first
	requests   []string // for each statement, if it is not prepared once
	beside     string   // DDL that has been announced meanwhile, and may commit at any moment
	after      string   // what another session has committed just before each
	databases  int      // that are in use beside app; it runs in the last
}

const migration = "alter table neighbour.invoices add column due date"

var crowdedKinds = []kind{
	{name: "crowded reads of two tables", statements: []string{"begin", "select balance from accounts where id = $1", "select mood from tickets where id = $1", "commit"}},
	{name: "crowded reads of one table", statements: []string{"begin", "select balance from accounts where id = $1", "select id from accounts where id = $1", "rollback"}},
}

var kinds = []kind{
	{name: "lib/pq's read", requests: []string{"Parse - SQL | Describe S - | Sync", "Call - KEY | Sync"}, statements: []string{"select balance from accounts where id = $1"}},
	{name: "write prepared each time", requests: []string{"Close S s | Parse s SQL | Describe S s | Sync", "Call s KEY | Sync"}, statements: []string{"update accounts set balance = 0 where id = $1"}},
	{name: "advisory lock", statements: []string{"select pg_advisory_lock($1)", "select pg_advisory_unlock($1)"}},
	{name: "tried lock", statements: []string{"select pg_try_advisory_lock(hashtext($1))", "select pg_advisory_unlock(hashtext($1))"}},
	{name: "Npgsql's reset", reset: "DISCARD ALL", requests: []string{"Run SQL <- KEY | Sync"}, statements: []string{"select balance from accounts where id = $1"}},
	{name: "asyncpg's reset", reset: "SELECT pg_advisory_unlock_all(); CLOSE ALL; UNLISTEN *; RESET ALL;", statements: []string{"select balance from accounts where id = $1"}},
	{name: "tenant's path", reset: "SET search_path = 'tenant', public", statements: []string{"select total from invoices where id = $1"}},
	{name: "point read", statements: []string{"select balance from accounts where id = $1"}},
	{name: "read of computed names", startup: map[string]string{"feature.a1": "on"}, statements: []string{
		"select nullif(current_setting('feature.a' || id, true), '') from accounts where id = $1",
	}},
	{name: "function read", statements: []string{"select balance($1)"}},
	{name: "single write", statements: []string{"update accounts set balance = balance + 1 where id = $1"}},
	{name: "function write", statements: []string{"select deposit($1)"}},
	{name: "TPC-B", statements: []string{
		"begin",
		"update accounts set balance = balance + 1 where id = $1",
		"select balance from accounts where id = $1",
		"update tellers set balance = balance + 1 where id = $1",
		"update branches set balance = balance + 1 where id = $1",
		"insert into history values ($1, 1, current_timestamp)",
		"commit",
	}},
	{name: "ORM's block", startup: map[string]string{"TimeZone": "Europe/Paris", "application_name": "web", "statement_timeout": "30s", "app.user": "7"}, statements: []string{
		"begin",
		"select * from customers where id = $1",
		"insert into orders (customer) values ($1) returning id",
		"update customers set spent = spent + 1 where id = $1",
		"commit",
	}},
	{name: "row security", statements: []string{
		"begin",
		"select set_config('app.tenant', 'a', true)",
		"select * from notes where id = $1",
		"update notes set edits = edits + 1 where id = $1",
		"commit",
	}},
	{name: "job queue", statements: []string{
		"begin",
		"select id from jobs where state = 'new' order by id limit 1 for update skip locked",
		"update jobs set state = 'done' where id = $1",
		"commit",
	}},
	{name: "no row matched", statements: []string{"begin", "update accounts set balance = 0 where id = 0 - $1", "commit"}},
	{name: "read-only block", statements: []string{"begin", "select balance from accounts where id = $1", "select balance from tellers where id = $1", "commit"}},
	{name: "read with types", statements: []string{"select * from tickets where id = $1"}},
	{name: "row variable", statements: []string{"select reopen($1)"}},
	{name: "domain's default", statements: []string{"insert into tickets (id) values (0 - $1)"}},
	{name: "block with types", statements: []string{"begin", "select mood from tickets where id = $1", "update tickets set mood = 'cross', amount = 1 where id = $1", "commit"}},
	{name: "read beside a validation", beside: "alter table orders validate constraint orders_customer_fkey", statements: []string{"select * from orders where id = $1"}},
	{name: "write after a temporary table", after: "create temp table scratch (i int); drop table scratch", statements: []string{
		"update accounts set balance = balance + 1 where id = $1",
	}},
	{name: "read beside a migration", beside: migration, startup: map[string]string{"search_path": "tenant, public"}, statements: []string{
		"select total from invoices where id = $1",
	}},
	{name: "write beside a migration", beside: migration, startup: map[string]string{"search_path": "tenant, public"}, statements: []string{
		"update invoices set total = total + 1 where id = $1",
	}},
	{name: "write in the tenth database", databases: 9, startup: map[string]string{"database": "shop8"}, statements: []string{
		"update stock set amount = amount + 1 where id = $1",
	}},
}

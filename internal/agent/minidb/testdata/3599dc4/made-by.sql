-- The directory store is what `holdfast db` of commit 3599dc4 made of these statements.
create table items (id int primary key, code int unique, a int, b int, tag int default 1 + 1, unique (a, b));
create unique index on items (tag);
create unique index by_tag on items (tag);
insert into items (id, code) values (1, 1);
create table events (id serial primary key, at timestamptz default 'now', seen timestamptz default now(), due timestamptz check (due > 'now'));
insert into events (due) values (clock_timestamp());
create table leases (id int, until timestamptz default '2100-01-01', note text default 'now');
insert into leases (id) select generate_series(1, 100);

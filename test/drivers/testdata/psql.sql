\set ON_ERROR_STOP on
\set ON_ERROR_ROLLBACK on
set app.driver = 'psql';
set timezone = 'Asia/Tokyo';
create table psql_loads (id serial primary key, city text);
prepare record (int) as insert into ledger (n) values ($1);
execute record (1);

begin;
execute record (2);
select gate();
execute record (3);
commit;

execute record (4);
copy psql_loads (city) from stdin;
Oslo
Lima
\.
insert into psql_loads (city) values ('Kyiv');
select lastval() as id \gset
\d+ psql_loads
\l
\du
\set FETCH_COUNT 2
select * from psql_loads;
\unset FETCH_COUNT
select 1 / (city = 'Kyiv' and current_setting('timezone') = 'Asia/Tokyo')::int from psql_loads where id = :id;

\set id random(0, 2000)
select oid from pg_type where typname='bytea';
set escape_string_warning to off;
select setting from pg_settings where name='standard_conforming_strings';
set bytea_output=escape;
select ref from drill_orm_0.orders where id = :id;

do $$
declare
  logged constant boolean := LOGGED;
  given constant oid[] := 'RELATIONS';
  relations constant oid[] := array(select oid from pg_class where oid = any (given) and relpersistence = case when logged then 'u' else 'p' end);
  -- A table takes its own sequences along, whatever they were.
  others constant oid[] := array(select s.oid from pg_depend join pg_class s on s.oid = objid and relkind = 'S' and relpersistence = 'p'
    where classid = 'pg_class'::regclass and refclassid = classid and refobjid = any (relations) and s.oid <> all (relations));
  keys oid[];
  one regclass;
begin
  for one in select oid from pg_class where oid = any (relations) and relkind = 'r' order by oid loop
    execute format('lock only %s', one);
  end loop;
  -- No order of ALTER TABLE suits a cycle of foreign keys, or one on a partitioned table. So they are out of its sight, for this transaction alone.
  with hidden as (update pg_constraint set contype = 't' where contype = 'f' and array[conrelid, confrelid] && relations returning oid)
  select array_agg(oid) into keys from hidden;
  for one in select oid from pg_class where oid = any (relations) order by relkind = 'S', oid loop
    execute format('alter %s %s set %s', (select case relkind when 'S' then 'sequence' else 'table only' end from pg_class where oid = one),
      one, case when logged then 'logged' else 'unlogged' end);
  end loop;
  foreach one in array others loop
    execute format('alter sequence %s set logged', one);
  end loop;
  update pg_constraint set contype = 'f' where oid = any (keys);
  if exists (select from pg_class where oid = any (relations) and (relpersistence = 'p') <> logged) then
    raise lock_not_available using message = 'a relation has just been renamed';
  end if;
end $$

do $$
declare
  -- The note has each relation's OID and name, since a restored dump has the note and other OIDs.
  noted constant text[] := string_to_array((select split_part(s, '=', 2) from pg_db_role_setting join pg_database d on d.oid = setdatabase, unnest(setconfig) s
    where datname = current_database() and pg_get_userbyid(setrole) = session_user and starts_with(s, 'holdfast.unlogged=')), ' ');
  relations constant oid[] := array(select oid from pg_class where relkind in ('r', 'S') and relpersistence = 'p'
    and oid || ':' || encode(namesend(relname), 'hex') in (select unnest(noted)));
  -- A table takes its own sequences along, whatever they were.
  others constant oid[] := array(select s.oid from pg_depend join pg_class s on s.oid = objid and relkind = 'S' and relpersistence = 'p'
    where classid = 'pg_class'::regclass and refclassid = classid and refobjid = any (relations) and s.oid <> all (relations));
  keys oid[];
  one regclass;
  invalid pg_index[];
  own_path constant text := current_setting('search_path');
  path text;
  change text;
begin
  for one in select oid from pg_class where oid = any (relations) and relkind = 'r' order by oid loop
    execute format('lock only %s', one);
  end loop;
  -- No order of ALTER TABLE suits a cycle of foreign keys, or one on a partitioned table. So they are out of its sight, for this transaction alone.
  with hidden as (update pg_constraint set contype = 't' where contype = 'f' and array[conrelid, confrelid] && relations returning oid)
  select array_agg(oid) into keys from hidden;
  -- A rewrite builds invalid indexes too, and would fail as their first build did. They need have no entries, so they get a predicate that no row meets.
  invalid := array(select i from pg_index i where indrelid = any (relations) and not indisvalid);
  if cardinality(invalid) > 0 then
    create temp table never (check (false));
    update pg_index set indpred = (select conbin from pg_constraint where conrelid = 'pg_temp.never'::regclass) where indexrelid in (select indexrelid from unnest(invalid));
    drop table pg_temp.never;
  end if;
  for one in select oid from pg_class where oid = any (relations) order by relkind = 'S', oid loop
    change := format('alter %s %s set unlogged', (select case relkind when 'S' then 'sequence' else 'table only' end from pg_class where oid = one), one);
    -- Before 17 an index's function may count on the search path. It runs as the table's owner, so it gets that role's.
    path := own_path;
    if current_setting('server_version_num')::int < 170000 and exists (select from pg_index where indrelid = one and indisvalid and coalesce(indexprs, indpred) is not null) then
      path := coalesce((select substr(s, length('search_path=') + 1) from pg_db_role_setting left join pg_database d on d.oid = setdatabase, unnest(setconfig) s
          where starts_with(s, 'search_path=') and coalesce(datname = current_database(), true) and setrole in (0, (select relowner from pg_class where oid = one))
          order by setrole = 0, setdatabase = 0 limit 1),
        (select setting from pg_file_settings where lower(name) = 'search_path' order by seqno desc limit 1),
        (select boot_val from pg_settings where name = 'search_path'));
    end if;
    perform set_config('search_path', path, true);
    execute change;
    perform pg_catalog.set_config('search_path', own_path, true);
  end loop;
  update pg_index i set indpred = was.indpred, indisvalid = false, indisready = was.indisready from unnest(invalid) was where i.indexrelid = was.indexrelid;
  foreach one in array others loop
    execute format('alter sequence %s set logged', one);
    -- A rewritten sequence still takes its next 32 values to be in the log already.
    execute format('select setval(tableoid, last_value, is_called) from %s', one);
  end loop;
  update pg_constraint set contype = 'f' where oid = any (keys);
  if exists (select from pg_class where oid = any (relations) and relpersistence = 'p') then
    raise lock_not_available using message = 'a relation has just been renamed';
  end if;
  execute format('alter role session_user in database %I reset holdfast.unlogged', current_database());
end $$

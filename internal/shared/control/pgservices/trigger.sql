-- Holdfast's event trigger: see "DDL on a direct connection" in its manual. Only a superuser can attach it, and nobody can call it.
declare
  class constant int := LOCK_CLASS;
  changed bytea;    -- each object's OID, its name and a zero byte, then its schema likewise under OID 1; NULL if that is more than can be named
  words int;        -- of four bytes in that
  held boolean;
  agent int;
  last_agent int;
  round bigint;
  first_round bigint;
  began timestamptz;
  secret text;      -- the agent's, which it gives only to proxies
  token text;       -- that shows that this transaction has been announced for everything
begin
  -- An apply worker that does not wait for the standbys confirms rows that a failover can lose.
  if tg_tag in ('CREATE SUBSCRIPTION', 'ALTER SUBSCRIPTION') then
    if tg_event = 'ddl_command_end' then
      update pg_subscription set subsynccommit = 'on' where subsynccommit not in ('on', 'remote_apply')
        and oid in (select objid from pg_event_trigger_ddl_commands() where classid = 'pg_subscription'::regclass);
    end if;
    return;
  end if;
  -- A proxy announces its own DDL. Any role can make these settings, so each must prove itself. A superuser could turn the trigger off anyway.
  secret := pg_read_file('SECRET_FILE', 0, SECRET_LENGTH, true);
  token := encode(sha256(convert_to(concat(secret, ' transaction ') || pg_current_xact_id_if_assigned(), 'UTF8')), 'hex');
  if current_setting('holdfast.node', true) <> '' and (secret is null or current_setting('is_superuser')::boolean)
    or current_setting('holdfast.announced', true) in (token, encode(sha256(convert_to(concat(secret, ' backend ', pg_backend_pid()), 'UTF8')), 'hex')) then
    return;
  end if;

  -- Each block ends by an error, which frees its locks: those on the catalogs, and those that tell the agent the names.
  begin
    if tg_event = 'sql_drop' then
      select coalesce(string_agg(distinct oidsend(objid) || decode('00', 'hex'), ''), '') into changed from pg_event_trigger_dropped_objects()
      where not is_temporary and (original or normal or object_type ~ 'table|view') and object_type !~ 'index|toast'
        and classid::regclass in ('pg_class', 'pg_proc', 'pg_type');
    elsif tg_tag = 'ALTER TABLE' and not exists (select from pg_locks where pid = pg_backend_pid() and locktype = 'relation'
      and mode in ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')) then
      changed := ''; -- what lets writes go on, such as VALIDATE CONSTRAINT, cannot change what they do
    else
      with recursive objects as (
        select case when classid::regclass in ('pg_trigger', 'pg_policy', 'pg_rewrite', 'pg_constraint') then 'pg_class' else classid::regclass end as catalog,
          case classid::regclass
            when 'pg_trigger'::regclass then (select tgrelid from pg_trigger where oid = objid)
            when 'pg_policy'::regclass then (select polrelid from pg_policy where oid = objid)
            when 'pg_rewrite'::regclass then (select ev_class from pg_rewrite where oid = objid)
            when 'pg_constraint'::regclass then (select conrelid from pg_constraint where oid = objid)
            else objid end as id, in_extension
        from pg_event_trigger_ddl_commands()
        where schema_name is distinct from 'pg_temp'
          and command_tag !~ '^(GRANT|REVOKE|COMMENT|SECURITY LABEL|CREATE SCHEMA|REFRESH|REINDEX)|(PRIVILEGES|STATISTICS|PUBLICATION|USER MAPPING|LARGE OBJECT)$'
      ), descendants (id) as ( -- a command on a table or a composite type is reported for that alone
        select coalesce((select typrelid from pg_type where oid = id and catalog = 'pg_type'::regclass), id) from objects
        where catalog in ('pg_class', 'pg_type') and tg_tag ~ '^ALTER' and (select relpersistence = 't' or relkind = 'I' from pg_class where oid = id) is not true
        union select child from descendants, lateral (
          select inhrelid from pg_inherits where inhparent = id
          union all select objid from pg_class c join pg_depend on refclassid = 'pg_type'::regclass and refobjid = c.reltype and classid = 'pg_class'::regclass
          where c.oid = id and c.relkind = 'c') children (child)
      ), named as (
        select id, ''::name as name, null::oid as schema from descendants where id <> 0 and id not in (select id from objects)
        union all
        select id, case when in_extension then null
          when catalog = 'pg_class'::regclass then (select relname from pg_class where oid = id)
          when catalog = 'pg_proc'::regclass then (select proname from pg_proc where oid = id)
          when catalog = 'pg_type'::regclass then (select typname from pg_type where oid = id) end as name,
          case catalog when 'pg_class'::regclass then (select relnamespace from pg_class where oid = id)
            when 'pg_proc'::regclass then (select pronamespace from pg_proc where oid = id)
            when 'pg_type'::regclass then (select typnamespace from pg_type where oid = id) end
        from objects
        where catalog <> 'pg_class'::regclass or (select relpersistence = 't' or relkind in ('i', 'I') from pg_class where oid = id) is not true
      )
      select case when count(*) = count(name) then
        coalesce(string_agg(distinct oidsend(id) || convert_to(name::text, getdatabaseencoding()) || decode('00', 'hex') || coalesce(
          (select oidsend(1) || convert_to(nspname::text, getdatabaseencoding()) || decode('00', 'hex') from pg_namespace where oid = schema), ''), ''), '') end
      into changed from named;
    end if;
    raise sqlstate 'HF000';
  exception when sqlstate 'HF000' then
  end;
  if changed = '' then
    return;
  end if;
  words := case when length(changed) <= 4 * MOST_WORDS then (length(changed) + 3) / 4 else 0 end;

  -- The announcement lasts for as long as this lock does.
  held := pg_try_advisory_xact_lock_shared(class, pg_current_xact_id()::text::bigint::bit(32)::int);
  begin
    for i in 0 .. words - 1 loop
      held := held and pg_try_advisory_xact_lock_shared(class + 2 + i, ('x' || encode(substr(changed, 4 * i + 1, 4), 'hex'))::bit(32)::int);
    end loop;
    if not (held and pg_try_advisory_xact_lock_shared(class + 1, words)) then
      raise lock_not_available using message = 'could not announce this command to Holdfast''s proxies',
        detail = 'Another session holds an advisory lock that Holdfast reserves.';
    end if;

    -- The agent numbers its rounds. The next one finds the locks, and is over when the one after it begins.
    began := clock_timestamp();
    loop
      perform pg_stat_clear_snapshot();
      select pid, split_part(application_name, ' ', 3)::bigint into agent, round from pg_stat_get_activity(null)
      where application_name ~ '^WATCHER_NAME [0-9]{1,18}$' and (select rolsuper from pg_authid where oid = usesysid) order by backend_start desc limit 1;
      if agent is distinct from last_agent then
        last_agent := agent;
        first_round := round;
      end if;
      exit when round >= first_round + 2;
      if agent is null and clock_timestamp() > began + interval '1 s' then
        -- No proxy has a lease without an agent, and the next one starts from the lock.
        raise warning 'no agent of Holdfast''s is watching this server for DDL' using
          hint = 'If Holdfast no longer serves it, run in each database: ALTER EXTENSION plpgsql DROP FUNCTION holdfast_ddl; '
            'ALTER EXTENSION plpgsql DROP EVENT TRIGGER holdfast_ddl_end; ALTER EXTENSION plpgsql DROP EVENT TRIGGER holdfast_ddl_drop; DROP FUNCTION holdfast_ddl CASCADE; '
            'DROP SCHEMA IF EXISTS CLOCK_SCHEMA CASCADE';
        words := 0;
        exit;
      elsif clock_timestamp() > began + interval '10 s' then
        raise object_not_in_prerequisite_state using message = 'could not announce this command to Holdfast''s proxies',
          detail = format('The agent, whose server process is %s, has not answered for 10 seconds.', agent),
          hint = 'Run the command again when the agent is back.';
      end if;
      perform pg_sleep(0.001);
    end loop;
    raise sqlstate 'HF000';
  exception when sqlstate 'HF000' then
  end;
  if words = 0 then
    perform set_config('holdfast.announced', token, true);
  end if;
end

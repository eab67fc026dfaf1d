-- Has every call of pg_notify write its channel and payload to the WAL. See journal/stored-notifications.md. It was not shipped.
--
-- The planner inlines the new body. The executor finds built-in functions by OID, so any call that is not inlined
-- still runs PostgreSQL's own code, and is not logged.
create function pg_catalog.holdfast_send(text, text) returns void language internal as 'pg_notify';
create function pg_catalog.holdfast_notify(channel text, payload text) returns void language plpgsql as $$
begin
  perform pg_catalog.holdfast_send(channel, payload);
  perform pg_catalog.pg_logical_emit_message(true, 'holdfast', pg_catalog.concat('notifies:', pg_catalog.length(channel), ' ', channel, payload));
end $$;
create or replace function pg_catalog.pg_notify(text, text) returns void language sql as 'select pg_catalog.holdfast_notify($1, $2)';

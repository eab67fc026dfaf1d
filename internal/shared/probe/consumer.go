package probe

// FailIfWritten fails in a transaction that has an xid, or a held cursor, which would run its query at the commit, after the answer.
const FailIfWritten = `select pg_catalog.int4div(1, pg_catalog.num_nulls(pg_catalog.min(name))) from pg_catalog.pg_cursors where is_holdable;
close all; select pg_catalog.int4div(1, pg_catalog.num_nulls(pg_catalog.pg_current_xact_id_if_assigned()))`

// FailBlock fails in any transaction.
const FailBlock = `select 'refused by the proxy'::pg_catalog.int4`

package probe

// Owner runs once on a new backend. It reads the OID of its role, and as text that of its
// database, which is the folder of pg_class's file. Unlike pg_database, anyone may read that.
const Owner = `select pg_catalog.to_regrole(pg_catalog.quote_ident(session_user)),
 pg_catalog.split_part(pg_catalog.pg_relation_filepath(1259), '/', -2)`

// DefaultRows gives the xmin of each row of defaults for the roles in $1 and the databases in $2, both oid[].
const DefaultRows = `select xmin from pg_catalog.pg_db_role_setting
 where setrole operator(pg_catalog.=) any ($1::pg_catalog.oid[]) and setdatabase operator(pg_catalog.=) any ($2::pg_catalog.oid[])`

// Peer gives the address and port that the server sees its client at, as binary inet and int4.
const Peer = `select pg_catalog.inet_client_addr(), pg_catalog.inet_client_port()`

package probe

// Assigned lists the settings that the session has changed, and those in the list $1 that exist, since the server lists no
// custom one. Spaces separate the entries of both lists. One of the result's is a name and a value in hex, the value's hash,
// and any type and unit, between colons.
var Assigned = Qualified(`select @string_agg(@concat(@encode(@convert_to(@lower(n), @getdatabaseencoding()), 'hex'), ':',
  @encode(@convert_to(v, @getdatabaseencoding()), 'hex'), ':', @hashtextextended(v, 0), ':', t, ':', u), ' ')
 from (select name, vartype, unit from @pg_show_all_settings() where source = 'session'
   union all select @unnest(@string_to_array($1, ' ')), null, null) names (n, t, u),
  @current_setting(n, true) v where v is not null`)

// AllHoldings is Holdings after a statement that may have done anything. Two more columns tell
// whether the backend listens, and list the names of what PREPARE has made, as Statements does.
var AllHoldings = Holdings + Qualified(`, exists (select from @pg_listening_channels()),
 (select @string_agg(@encode(@convert_to(name, @pg_client_encoding()), 'hex'), ' ') from @pg_prepared_statement() where from_sql)`)

// HoldingsSoFar is AllHoldings within the transaction, which it must not fail. So it converts no text, and tells a new temporary
// table by the lock on its schema, as some owners revoke pg_depend. It takes any advisory lock for the session's.
var HoldingsSoFar = Qualified(`select @bool_or(locktype = 'object' and classid = 2615::@oid and objid = @pg_my_temp_schema()),
 @bool_or(locktype = 'advisory'), exists (select from @pg_cursor() where is_holdable), exists (select from @pg_listening_channels()),
 (select @string_agg(@encode(@convert_to(name, @getdatabaseencoding()), 'hex'), ' ') from @pg_prepared_statement() where from_sql)
 from @pg_lock_status() where pid = @pg_backend_pid()`)

// Made lists those of the settings in $1 that have a value, and then those that are empty. Spaces separate the entries of each list.
var Made = Qualified(`select @string_agg(n, ' ') filter (where v operator(@<>) ''), @string_agg(n, ' ') filter (where v operator(@=) '')
 from @unnest(@string_to_array($1, ' ')) n, @current_setting(n, true) v`)

package probe

// Assigned lists the settings that the session has changed, and those in the list $1 that exist, since the server lists no
// custom one. Spaces separate the entries of both lists. One of the result's is a name and a value in hex, and the value's hash, between colons.
var Assigned = Qualified(`select @string_agg(@concat(@encode(@convert_to(@lower(n), @getdatabaseencoding()), 'hex'), ':',
  @encode(@convert_to(v, @getdatabaseencoding()), 'hex'), ':', @hashtextextended(v, 0)), ' ')
 from (select name from @pg_show_all_settings() where source = 'session' union all select @unnest(@string_to_array($1, ' '))) names (n),
  @current_setting(n, true) v where v is not null`)

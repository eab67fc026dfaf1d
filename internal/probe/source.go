package probe

// Source reads, for the setting named by the text $1, whether the backend has the value that RESET would give it,
// and whether the session's user could not set it. It gives no row for one that the server does not list.
var Source = Qualified(`select source <> 'session', case when context = 'superuser' then not @has_parameter_privilege(session_user, name, 'set') else false end
 from @pg_show_all_settings() where @lower(name) = $1`)

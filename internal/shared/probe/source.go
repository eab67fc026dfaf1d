package probe

// Source reads, for the setting named by the text $1, whether the session can do without a value of its own, and whether its user
// could not set one. The former also holds if such a value is the default's. It gives no row for a setting that the server does not list.
var Source = Qualified(`select (source <> 'session') or forbidden and (setting = reset_val), forbidden
 from (select *, case when context = 'superuser' then not @has_parameter_privilege(session_user, name, 'set') else false end as forbidden
  from @pg_show_all_settings() where @lower(name) = $1) s`)

// Visible is Get for one setting, but gives NULL and no error if the role may not read it.
var Visible = Qualified(`select (select @convert_to(setting, @getdatabaseencoding()) from @pg_show_all_settings() where name = $1)`)

// Swap gives the setting named by the text $1 the value $3 until the end of the transaction, if it has the value $2.
var Swap = Qualified(`select @set_config($1, $3, true) where @current_setting($1, true) = $2`)

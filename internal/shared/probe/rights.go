package probe

// TakeRights takes, until the end of the transaction, a role that the session's user may take and that may change the
// setting named by the text $1. That is the user if it will do, and the role named by the text $2 if none will.
var TakeRights = Qualified(`select @set_config('role', coalesce((select cast(rolname as @text) from @pg_roles
 where @pg_has_role(session_user, oid, case when @starts_with(@current_setting('server_version'), '15') then 'member' else 'set' end)
  and @has_parameter_privilege(oid, $1, 'set') order by rolname = session_user desc, oid limit 1), $2), true)`)

// Hidden tells whether some user may lack the right to list the locks, and the settings or libraries.
const Hidden = `select not has_function_privilege('public', 'pg_lock_status()', 'execute'), not has_function_privilege('public', 'pg_show_all_settings()', 'execute')
 or has_function_privilege('public', to_regprocedure('pg_get_loaded_modules()'), 'execute') is false`

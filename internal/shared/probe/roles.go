package probe

func roleOID(name string) string {
	return "pg_catalog.to_regrole(pg_catalog.quote_ident(" + name + "))::pg_catalog.oid"
}

// Roles gives the OIDs of the session's user and of its role, whatever they are called by now.
var Roles = "select " + roleOID("session_user") + ", " + roleOID("current_user")

// TakeRole gives the setting $2, locally if $1, the role whose name is the bytea $3, and returns its OID first.
// It fails if that is not $4, which may be NULL. No role's name can begin with pg_.
var TakeRole = func() string {
	name := textParameter(3, false)
	return "select " + roleOID(name) + ", pg_catalog.set_config($2, case when $4 operator(pg_catalog.<>) " + roleOID(name) +
		" then 'pg_renamed_or_dropped' else " + name + " end, $1) is null"
}()

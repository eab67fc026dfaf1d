package pgservices

import (
	"context"
	"fmt"
	"hash/fnv"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
)

// serverQuery gives the value of each setting in a session that has no defaults. Where
// our own session has one, or has chosen a value, only the files show the server's.
const serverQuery = `select lower(coalesce(s.name, f.name)), s.name is null, s.context <> 'user' is true,
  case when s.source in ('default', 'environment variable', 'configuration file', 'command line', 'override') then s.reset_val
    else coalesce(f.setting, s.boot_val) end
from pg_settings s full join
  (select distinct on (lower(name)) name, setting from pg_file_settings where error is null order by lower(name), seqno desc) f
  on lower(f.name) = lower(s.name)`

// serverSetting is what the server's configuration makes of one setting.
type serverSetting struct {
	custom, privileged bool
	value              *string
}

// serverSettings are by lower-case name.
type serverSettings map[string]serverSetting

func readServerSettings(ctx context.Context, conn *pgx.Conn) (serverSettings, error) {
	all := serverSettings{"role": {value: new("none")}} // pg_settings hides it
	var name string
	var one serverSetting
	rows, _ := conn.Query(ctx, serverQuery) // the rows carry the error
	_, err := pgx.ForEachRow(rows, []any{&name, &one.custom, &one.privileged, &one.value}, func() error {
		all[name], one = one, serverSetting{}
		return nil
	})
	return all, err
}

// found is a role as rolesQuery gives it.
type found struct {
	control.Role
	assignments []string // name=value, with the one that counts last
	life        *int64   // see passwordLife
	encoding    string   // of the database
	isolation   string   // the server's, unless it is read committed
}

// complete works out the parts of the role that depend on the server's settings.
func (all serverSettings) complete(f *found) control.Role {
	role, values := f.Role, map[string]string{}
	o := &role.Outset
	digest := fnv.New64a()
	for _, assignment := range f.assignments {
		fmt.Fprint(digest, assignment, "\x00") // one that is outranked counts if the server rejects the other
		name, value, _ := strings.Cut(assignment, "=")
		values[strings.ToLower(name)] = value
	}
	if taken, has := values["role"]; has {
		fmt.Fprint(digest, slices.Contains(role.MemberOf, taken)) // only a login checks that
	}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		server, known := all[name]
		d := control.Default{Name: name, Value: []byte(values[name]), Custom: server.custom || !known, Privileged: server.privileged && !role.Superuser}
		if d.HasWithout = server.value != nil; d.HasWithout {
			d.Without = []byte(*server.value)
		}
		if name == "client_encoding" && string(d.Without) == "SQL_ASCII" {
			d.Without = []byte(f.encoding) // a login starts with its database's
		}
		o.Defaults = append(o.Defaults, d)
	}
	for _, name := range [...]string{control.IdleSessionTimeout, control.IdleInBlockTimeout, control.TransactionTimeout, control.StatementTimeout, control.LockTimeout} {
		if value := all[name].value; value != nil && *value != "0" {
			if o.Timeouts == nil {
				o.Timeouts = map[string]string{}
			}
			o.Timeouts[name] = *value
		}
	}
	if value := all["scram_iterations"].value; value != nil {
		role.Iterations, _ = strconv.Atoi(*value) // digits
	}
	role.Warnings = all.passwordWarnings(f, values)
	// The module login_hook is a login trigger for servers that have none.
	libraries, has := values["session_preload_libraries"]
	if server := all["session_preload_libraries"].value; !has && server != nil {
		libraries = *server
	}
	hooked := strings.Contains(libraries, "login_hook")
	o.LoginTrigger, o.MaySkipTriggers = o.LoginTrigger || hooked, role.Superuser && !hooked
	role.Profile = fmt.Sprintf("%d/%t/%d/%s/%t/%x", o.RoleOID, role.Superuser, o.DatabaseOID, f.isolation, o.LoginTrigger, digest.Sum64())
	return role
}

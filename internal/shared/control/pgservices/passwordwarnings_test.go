package pgservices_test

import (
	"encoding/json"
	"testing"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/tools/testkit"
)

func TestALookupSaysWhatPostgreSQL19WarnsOf(t *testing.T) {
	ctx, conn := testkit.Context(t), testkit.Connect(t, testkit.StartPostgres(t, 18).DSN)
	testkit.Must(t, conn.PgConn().Exec(ctx, `create role soon; create role later; create role never valid until 'infinity'; create role past valid until '2001-01-01';
		create role old password 'md50123456789abcdef0123456789abcdef'; alter role old set md5_password_warnings = off;
		update pg_authid set rolvaliduntil = now() + case rolname when 'soon' then interval '3659 s' else '8 days' end where rolname in ('soon', 'later')`).Close())
	want := func(user, want string) {
		t.Helper()
		roles, err := pgservices.ReadRoles(ctx, conn, control.Login{User: user, Database: "postgres"})
		testkit.Must(t, err)
		if got, _ := json.Marshal(roles[0].Warnings); string(got) != want {
			t.Errorf("%s has %s, want %s", user, got, want)
		}
	}
	want("soon", "null")
	want("old", "null")
	testkit.Must(t, pgservices.GiveSetting(ctx, conn, "password_expiration_warning_threshold", "604800"))
	want("soon", `{"Expiry":60,"Settings":{"client_min_messages":"notice","md5_password_warnings":"on"}}`)
	want("old", `{"Settings":{"client_min_messages":"notice","md5_password_warnings":"off"}}`)
	for _, user := range []string{"later", "never", "past", "nobody"} {
		want(user, "null")
	}
}

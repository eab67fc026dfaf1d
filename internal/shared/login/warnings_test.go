package login_test

import (
	"context"
	"crypto/md5"
	"fmt"
	"slices"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
	"holdfast/internal/tools/testkit"
)

func TestAClientIsWarnedOfItsPassword(t *testing.T) {
	const soon, byMD5 = `The password for role "alice" will expire in `, "MD5 password support is deprecated and will be removed in a future release of PostgreSQL."
	hash := fmt.Sprintf("md5%x", md5.Sum([]byte("pwalice")))
	for _, c := range []struct {
		stored, login string
		warnings      *control.PasswordWarnings
		want          []string
	}{
		{hash, "pw@%s/", nil, nil},
		{verifier, "pw@%s/", &control.PasswordWarnings{Expiry: new(int64(3 * 24 * 60))}, []string{soon + "3 days."}},
		{verifier, "wrong@%s/", &control.PasswordWarnings{Expiry: new(int64(1))}, nil},
		{verifier, "pw@%s/?client_min_messages=error", &control.PasswordWarnings{Expiry: new(int64(1))}, nil},
		{hash, "pw@%s/", &control.PasswordWarnings{Expiry: new(int64(119))}, []string{soon + "1 hour.", byMD5}},
		{hash, "pw@%s/", &control.PasswordWarnings{Expiry: new(int64(0)), Settings: map[string]string{control.MD5PasswordWarnings: "off"}}, []string{soon + "less than 1 minute."}},
		{hash, "pw@%s/?md5_password_warnings=on", &control.PasswordWarnings{Settings: map[string]string{control.MD5PasswordWarnings: "off"}}, []string{byMD5}},
	} {
		addr, _ := greet(t, login.NewAcceptor(login.Config{Roles: func(ctx context.Context, user, database string) (control.Role, error) {
			role, err := roles(ctx, user, database)
			role.Password, role.Warnings = c.stored, c.warnings
			return role, err
		}}))
		config, err := pgconn.ParseConfig("postgres://alice:" + fmt.Sprintf(c.login, addr))
		testkit.Must(t, err)
		var got []string
		config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { got = append(got, n.Detail) }
		conn, err := pgconn.ConnectConfig(testkit.Context(t), config)
		if err == nil {
			conn.Conn().Close()
		}
		if !slices.Equal(got, c.want) || (err == nil) == (c.login == "wrong@%s/") {
			t.Errorf("%s with %+v gets %q and %v", c.login, c.warnings, got, err)
		}
	}
}

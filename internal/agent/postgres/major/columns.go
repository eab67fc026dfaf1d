package major

import (
	"bytes"
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/postgres/pgnode"
)

// Minor releases such as 15.20 give every column a version, as the option pg_attver. An older build of a later major release,
// such as 18.6, takes that for a user's option and refuses it. One that knows it needs it, since stored rows name their version.

const (
	hasVersion = "attoptions::text ~ '[{,]pg_attver='"
	// ALTER TABLE would reach no dropped column.
	dropVersions = `update pg_attribute set attoptions = nullif(array(select o from unnest(attoptions) o where not starts_with(o, 'pg_attver=')), '{}') where ` + hasVersion
)

// matchColumnVersions takes the columns' versions out of the running copy, unless the new database's own columns have them.
func (u *Upgrade) matchColumnVersions(ctx context.Context, login *pgx.ConnConfig, result string) error {
	ask := u.new.Command(ctx, "postgres", "--single", "-c", "exit_on_error=on", "-D", result, "template1")
	ask.Stdin = strings.NewReader("select exists (select from pg_attribute where " + hasVersion + ") as known\n")
	answer, err := u.output(ask)
	if err != nil || bytes.Contains(answer, []byte(`known = "t"`)) {
		return err
	}
	// Those that admit nobody are template0, or else pg_upgrade's to refuse.
	var databases []string
	if err := pgnode.Once(ctx, login, "select array_agg(datname::text) from pg_database where datallowconn and datconnlimit <> -2", &databases); err != nil {
		return err
	}
	login = login.Copy()
	for _, login.Database = range databases {
		if err := pgnode.Once(ctx, login, dropVersions); err != nil {
			return fmt.Errorf("database %q: %w", login.Database, err)
		}
	}
	return nil
}

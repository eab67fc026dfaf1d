package protocol

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// Copies of two contrib modules stand for extensions that Holdfast has never heard of.
func TestAnUnknownExtensionPinsOnlyWhoMayHaveLeftStateInIt(t *testing.T) {
	t.Parallel()
	cluster, _, dsn := startSmall(t, 18, 10)
	client, console := pgtest.Connect(t, dsn), pgtest.Connect(t, strings.Replace(dsn, "/app", "/holdfast", 1))
	libraries, copies := pgtest.Exec(t, dsn, "select setting from pg_config where name = 'PKGLIBDIR'")[0], testkit.Dir(t)
	for _, name := range []string{"insert_username.so", "uuid-ossp.so"} {
		library, err := os.ReadFile(filepath.Join(libraries, name))
		testkit.Must(t, err)
		testkit.Must(t, os.WriteFile(filepath.Join(copies, "my_"+name), library, 0o755))
	}
	pgtest.Exec(t, cluster.PrimaryNode(t).DSN, strings.ReplaceAll(`
		create function sign() returns trigger language c as '@/my_insert_username', 'insert_username';
		create function safe() returns uuid parallel safe language c as '@/my_uuid-ossp', 'uuid_generate_v4';
		create function unsafe() returns uuid language c as '@/my_uuid-ossp', 'uuid_generate_v4';
		create table t (who text); create trigger sign before insert on t for each row execute function sign(who)`, "@", copies))
	for _, c := range []struct {
		sql, want string
		pinned    int
	}{
		{"insert into t values (null) returning who", "postgres", 0},
		{"begin; insert into t values (null) returning who; commit", "postgres", 0},
		{"select safe() is not null", "t", 0},
		{"select unsafe() is not null", "t", 1},
	} {
		wantRows(t, client, "Query "+c.sql, c.want)
		if pinned := console.Exec(t, "show pinned"); len(pinned) != c.pinned {
			t.Fatalf("after %s, these are pinned: %v", c.sql, pinned)
		}
	}
}

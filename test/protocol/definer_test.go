package protocol

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func TestADefinerMayChangeASuperusersSetting(t *testing.T) {
	const set = "set session_replication_role = replica"
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		_, _, dsn := startSmall(t, version, 10)
		pgtest.Exec(t, dsn, "create role web login password 'secret'")
		for name, c := range map[string]struct{ body, want string }{
			"restores": {set + "; reset session_replication_role", "origin"},
			"repeats":  {set + "; set session_replication_role = origin", "origin"},
			"skips":    {"if false then " + set + "; end if", "origin"},
			"leaves":   {set, "replica"},
			"hides":    {"set dynamic_library_path = '$libdir:/opt'", "origin"}, // from its caller, and so from the proxy
		} {
			pgtest.Exec(t, dsn, "create function "+name+"() returns void language plpgsql security definer as $$ begin "+c.body+"; end $$")
			client, rival := pgtest.Connect(t, pgtest.As(t, dsn, "web")), pgtest.Connect(t, pgtest.As(t, dsn, "web"))
			client.Exec(t, "select "+name+"(), txid_current()")
			const read = "select current_setting('session_replication_role') where txid_current() > 0"
			pinned := pgtest.Exec(t, strings.Replace(dsn, "/app", "/holdfast", 1), "show pinned")
			if mine := fmt.Sprint(client.CancelRequest().ProcessID); slices.ContainsFunc(pinned, func(row string) bool { return strings.HasPrefix(row, mine) }) != (name == "leaves" || name == "hides") {
				t.Errorf("%s: the session is %s, and those pinned are %q", name, mine, pinned)
			}
			wantRows(t, rival, "Query begin; "+read, "origin") // on the backend that it has left, if it has
			wantRows(t, client, "Query "+read, c.want)
			rival.Exec(t, "rollback")
		}
	})
}

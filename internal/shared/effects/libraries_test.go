package effects_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	. "holdfast/internal/shared/effects"
	"holdfast/internal/tools/testkit"
)

func TestImmutableCodeIsTrustedByWhatItsLibraryImports(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		conn, _ := fixtureFor(t, version).newDatabase(t, "")
		got, err := conn.Exec(testkit.Context(t), "select setting from pg_config where name = 'PKGLIBDIR'").ReadAll()
		testkit.Must(t, err)
		libraries, copies := string(got[0].Rows[0][0]), testkit.Dir(t)
		for from, to := range map[string]string{"citext": "harmless", "pg_trgm": "setter", "refint": "runner", "uuid-ossp": "linked"} {
			library, err := os.ReadFile(filepath.Join(libraries, from+".so"))
			testkit.Must(t, err)
			testkit.Must(t, os.WriteFile(filepath.Join(copies, to+".so"), library, 0o755))
		}
		testkit.Must(t, os.WriteFile(filepath.Join(copies, "garbled.so"), []byte("no library"), 0o755))
		testkit.Must(t, os.WriteFile(filepath.Join(copies, "closed.so"), nil, 0))
		execute(t, conn, `create function f(int) returns int immutable language c as '$libdir/citext', 'citext_hash';
			create operator ### (rightarg = int, function = f)`)
		for file, doubted := range map[string]bool{
			"$libdir/pg_trgm": false, "$libdir/utf8_and_sjis": false, "utf8_and_sjis.so": false, "@/harmless": false, "@/harmless.so": false,
			"@/setter": true, "@/runner": true, "@/linked": true, "@/garbled": true, "@/closed": true, "@/missing": true, "@/garbled.so/below": true,
		} {
			execute(t, conn, "update pg_proc set probin = '"+strings.ReplaceAll(file, "@", copies)+"' where proname = 'f'")
			st := AnalyzerOf(t, load(t, conn)).Analyze([]byte("select ### 1"), Lexing{}).Statements[0]
			if (st.Traits&RunsStableC != 0) != doubted || (st.Flags&Writes != 0) != doubted {
				t.Errorf("%s: traits %b and flags %v, though doubted should be %t", file, st.Traits, st.Flags, doubted)
			}
		}
	})
}

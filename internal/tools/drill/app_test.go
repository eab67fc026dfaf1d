package drill_test

import (
	"regexp"
	"strings"
	"testing"

	"holdfast/internal/tools/drill/traffic"
	"holdfast/internal/tools/testkit"
)

// Each misdeed leaves a session with another's state, as a careless pool would.
// The cases are shards of one database.
func TestTheAppMixCatchesAnotherSessionsState(t *testing.T) {
	t.Parallel()
	pg := testkit.StartPostgres(t, 18, "max_connections=300")
	testkit.Must(t, (&traffic.Config{App: true}).CreateTables(testkit.Context(t), pg.DSN, 10_000, 0))
	always := func(set string) misdeed { return on("SET search_path", false, becomes("QUERY; SET "+set)) }
	inserts := func(set string) misdeed { return on("INSERT INTO ", false, becomes("SET LOCAL "+set+"; QUERY")) }
	// A session has any one feature of its own half the time, and being given that would change nothing.
	const everyFeature = "feature.beta = ''; SET feature.dark = ''; SET feature.export = ''; SET feature.maps = ''; SET feature.search = ''"
	cases := []struct {
		name   string
		writes float64
		deed   misdeed
		want   string // in an example of a violation
	}{
		{"honest relay", 0.6, becomes("QUERY"), ""},
		{"reads in another schema", 0, always("search_path = drill_tenant_5, drill_shared"), `P5: .*was shown "5-`},
		{"reads in another zone", 0, always("TimeZone = 'Asia/Tokyo'"), `P5: .*was shown "2024-.*\+09"`},
		{"reads in another role", 0, on("SET search_path", false, func(query string, _ []string) string {
			rest, _, _ := strings.Cut(query, "; SET ROLE")
			return rest
		}), `P5: .*was shown "drill_web"`},
		{"reads with another setting", 0, always("app.user_id = 'other'"), `P5: .*was shown "other"`},
		{"reads with another's feature", 0, always(everyFeature), `P5: .*was shown "beta dark export maps search"`},
		{"hides rows by another setting", 0, always("app.tenant = 9"), "P5: .*was hidden"},
		{"writes in another schema", 1, inserts("search_path = drill_tenant_5, drill_shared"), `P5: .*INSERT ran with the setting "5-`},
		{"writes in another zone", 1, inserts("TimeZone = 'Asia/Tokyo'"), "P5: .*INSERT ran .* 1705708800"},
		{"writes in another role", 1, inserts("ROLE NONE"), "P5: .*INSERT ran .* drill_web .*, not"},
		{"writes with another setting", 1, inserts("app.user_id = 'other'"), "P5: .*INSERT ran .* other "},
		{"doubles an insert", 1, on("INSERT INTO ", false, becomes("QUERY; QUERY")), "P3: "},
		{"loses an update", 1, on("UPDATE ", false, becomes("QUERY; ROLLBACK")), "P1: "},
	}
	for shard, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			load := smallLoad(strings.Replace(pg.DSN, pg.Addr, saboteur(t, pg.Addr, c.deed), 1))
			cfg := &load.Traffic
			cfg.App, cfg.Shard, cfg.Shards, load.AuditDSNs = true, shard, len(cases), []string{pg.DSN}
			if cfg.Sessions, cfg.Writes = 15, c.writes; c.writes == 0 {
				cfg.Rate = 1500 // few statements show a role or a setting
			}
			if c.want != "" {
				cfg.Drivers = []string{"pgx-simple"}
			}
			_, r := violated(t, load, true)
			var text strings.Builder
			testkit.Must(t, r.WriteText(&text))
			clean := r.Passed() && r.Dropped+len(r.Errors) == 0
			if clean != (c.want == "") || !regexp.MustCompile("(?m)^"+c.want).MatchString(text.String()) {
				t.Errorf("want a violation like %q:\n%s", c.want, &text)
			}
		})
	}
}

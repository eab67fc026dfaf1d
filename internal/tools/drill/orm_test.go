package drill_test

import (
	"regexp"
	"strings"
	"testing"

	"holdfast/internal/tools/drill/traffic"
	"holdfast/internal/tools/testkit"
)

// The cases are shards of one database. The misdeeds strike Django, whose statements are all simple queries.
func TestTheORMMixCatchesWrongAnswers(t *testing.T) {
	t.Parallel()
	pg := testkit.StartPostgres(t, 18, "max_connections=300")
	testkit.Must(t, (&traffic.Config{ORM: true}).CreateTables(testkit.Context(t), pg.DSN, 10_000, 0))
	cases := []struct {
		name   string
		writes float64
		deed   misdeed
		want   string // in an example of a violation
	}{
		{"honest relay", 0.5, becomes("QUERY"), ""},
		{"reads in another schema", 0, on("SET search_path", false, becomes("SET search_path = drill_orm_23, public")), `P5: .*was shown "23-`},
		{"loses a row", 0, on(`SELECT "orders"`, true, becomes("SELECT * FROM (QUERY) q OFFSET 1")), "P5: .*was shown"},
		{"doubles an insert", 1, on("INSERT INTO audits", true, becomes("QUERY; QUERY")), "P3: "},
		{"loses a commit", 1, on("COMMIT", true, becomes("ROLLBACK; BEGIN; COMMIT")), "P1: "},
	}
	for shard, c := range cases {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			load := smallLoad(strings.Replace(pg.DSN, pg.Addr, saboteur(t, pg.Addr, c.deed), 1))
			cfg := &load.Traffic
			cfg.ORM, cfg.Shard, cfg.Shards, load.AuditDSNs = true, shard, len(cases), []string{pg.DSN}
			if cfg.Sessions, cfg.Rate, cfg.Writes = 12, 150, c.writes; c.want != "" {
				cfg.Without = []string{"rails", "sqlalchemy", "hibernate", "prisma", "efcore", "temp", "analyze", "migrations"}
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

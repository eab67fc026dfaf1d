package observe

import (
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/tools/testkit"
)

func TestAPrimaryThatSortsOtherwiseIsRefusedUntilItsIndexesAreRebuilt(t *testing.T) {
	server, ctx := testkit.StartPostgres(t, 15), testkit.Context(t)
	config, err := pgx.ParseConfig(server.DSN)
	testkit.Must(t, err)
	a := &Agent{server: lookout{config: config}}
	a.settings.answers, err = a.settings.answers.Reread(ctx, config, nil)
	testkit.Must(t, err)
	conn := testkit.Connect(t, server.DSN)
	_, err = conn.Exec(ctx, "create collation old (provider = icu, locale = 'sv', version = '0'); create table t (name text collate old unique)")
	testkit.Must(t, err)

	last := watermark{Primary: "db1", Collations: a.settings.answers.Collations}
	testkit.Must(t, a.checkCollations(ctx, last))
	last.Collations.ICU = "0"
	if err := a.checkCollations(ctx, last); err == nil || !strings.Contains(err.Error(), "the collation old in") {
		t.Fatalf("with other collations, it got %v", err)
	}
	_, err = conn.Exec(ctx, "reindex table t; alter collation old refresh version")
	testkit.Must(t, err)
	testkit.Must(t, a.checkCollations(ctx, last))
}

package protocol

import (
	"fmt"
	"strings"
	"testing"

	"holdfast/internal/testkit"
	"holdfast/test/pgtest"
)

// The only backend has compiled the function for an earlier session. The database is new, and its template lacks the event trigger.
func TestAVariableHasTheTypeThatADirectConnectionHasJustGivenIt(t *testing.T) {
	t.Parallel()
	const call = "select price(1.111111111111)::text where pg_current_xact_id() is not null"
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, _, dsn := startSmall(t, version, 1)
		pgtest.Exec(t, cluster.PrimaryNode(t).DSN, "create database shop template template0")
		inShop := strings.NewReplacer("/app", "/shop").Replace
		pgtest.Exec(t, inShop(dsn), `create table prices (n numeric(20, 0));
			create function price(x numeric) returns numeric language plpgsql as $$ declare v prices.n%type := x; begin return v; end $$`)
		direct := pgtest.Connect(t, inShop(cluster.PrimaryNode(t).DSN))
		changes := []string{
			"alter table prices alter n type numeric(20, %d)",
			"create table next (n numeric(20, %d)); drop table prices; alter table next rename to prices",
			"alter table prices drop n; alter table prices add n numeric(20, %d)",
		}
		for places := 1; places < 10; places++ {
			pgtest.Exec(t, inShop(dsn), call)
			session := pgtest.Connect(t, inShop(dsn))
			direct.Exec(t, fmt.Sprintf(changes[places%len(changes)], places))
			wantRows(t, session, "Query "+call, "1."+strings.Repeat("1", places))
		}
	})
}

package protocol

import (
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// There is one backend, so each session meets what the other has left.
func TestAStatementsNameInAnotherEncodingFailsNobodyElse(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		_, _, dsn := startSmall(t, version, 1)
		latin, other := pgtest.Connect(t, dsn), pgtest.Connect(t, dsn)
		latin.Exec(t, "create table t (n int)", "set client_encoding = latin1", "prepare \"cr\xe9er\" as insert into t values (1)")
		other.Exec(t, "create table u (n int); insert into u values (1)", `prepare "créer" as insert into t values (2)`, `execute "créer"`)
		latin.Exec(t, "execute \"cr\xe9er\"")
		wantRows(t, other, "Query select sum(n) from t", "3")
	})
}

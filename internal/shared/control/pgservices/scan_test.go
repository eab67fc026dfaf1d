package pgservices_test

import (
	"testing"

	"holdfast/internal/shared/control/server"
	"holdfast/internal/shared/effects"
	"holdfast/internal/tools/testkit"
)

// Between its two parts, a look finds something newer than the scan has.
func TestAPassInTwoPartsFindsWhatAFirstReadingDoes(t *testing.T) {
	t.Parallel()
	r := startTrailed(t, 18)
	run := r.connect(t)
	testkit.Must(t, r.services.ReadCatalog(t.Context(), "app", &r.store, effects.Changes{All: true}))
	for _, change := range trailedChanges {
		testkit.Must(t, run(change))
		finish, err := r.services.ScanCatalog(t.Context(), "app", &r.store, true)
		testkit.Must(t, err)
		testkit.Must(t, run("drop table if exists public.meanwhile; create table public.meanwhile ()"))
		testkit.Must(t, r.services.ReadCatalog(t.Context(), "app", &r.store, effects.Changes{Names: []string{"meanwhile"}}))
		testkit.Must(t, finish(t.Context()))
		if differing := r.lacks(t); differing != nil {
			t.Fatalf("after %s: %q", change, differing)
		}
	}
}

func TestASurveyShowsASessionThatHasComeAndGone(t *testing.T) {
	testkit.EachVersion(t, func(t *testing.T, version int) {
		r := startTrailed(t, version)
		admin := testkit.Connect(t, r.URL("postgres"))
		survey := func() server.Activity {
			for left := 1; left > 0; {
				testkit.Must(t, admin.QueryRow(t.Context(), "select count(*) from pg_stat_activity where datname = 'app' and application_name <> 'holdfast control'").Scan(&left))
			}
			all, err := r.services.Survey(t.Context())
			testkit.Must(t, err)
			return all["app"]
		}
		before := survey()
		_, err := r.services.CatalogInvalidated(t.Context(), "app")
		testkit.Must(t, err)
		_, err = admin.Exec(t.Context(), "create table elsewhere ()")
		if testkit.Must(t, err); survey() != before || before.Busy {
			t.Errorf("the agent's own poll, or another database's work, has made %+v of %+v", survey(), before)
		}
		for _, change := range []string{"create type mood as enum ()", "update pg_type set typname = 'temper' where typname = 'mood'", "create role clerk"} {
			session := testkit.Connect(t, r.DSN)
			_, err := session.Exec(t.Context(), change)
			testkit.Must(t, err)
			testkit.Must(t, session.Close(t.Context()))
			after := survey()
			if after == before {
				t.Errorf("%s does not show", change)
			}
			before = after
		}
	})
}

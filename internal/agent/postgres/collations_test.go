package postgres_test

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/testkit"
)

func TestAStandbyKnowsWhetherItSortsAsThePrimaryDoes(t *testing.T) {
	eachVersion(t, func(t *testing.T, version int) {
		a, b := newPair(t, version)
		wantOtherwise := func(want bool) {
			t.Helper()
			if settled, err := b.Settle(b.ctx); err != nil || settled.SortsOtherwise != want {
				t.Fatalf("its vote says %t, %v", settled.SortsOtherwise, err)
			}
		}
		a.exec("create database old template template0 locale_provider icu icu_locale 'sv' collation_version '1.0'")
		a.awaitReplay(b)
		wantOtherwise(true) // it has heard from no primary

		beat := listen(b)
		beat.tell(a, b)
		if own := b.Sharing.Collations(); own.ICU == "" || own != a.Sharing.Collations() || len(b.Faults()) > 0 {
			t.Fatalf("it has %+v, the primary %+v, and its faults are %q", own, a.Sharing.Collations(), b.Faults())
		}
		wantOtherwise(false)

		var body map[string]any
		testkit.Must(t, json.Unmarshal(beat.Load().Bulletin.Body, &body))
		body["Collations"] = cluster.Collations{ICU: "1.0"}
		text, err := json.Marshal(body)
		testkit.Must(t, err)
		beat.Store(&cluster.Heartbeat{Bulletin: &cluster.Bulletin{ID: "another primary's", Body: text}})
		testkit.Eventually(t, "the standby reports the difference", func() error {
			status, err := b.Status(b.ctx)
			if !status.Settings.Differ || status.Settings.Collations != a.Sharing.Collations() || !strings.Contains(strings.Join(b.Faults(), ""), "of ICU have version") {
				return errors.Join(err, errors.New("not yet"))
			}
			return nil
		})
		wantOtherwise(true)
	})
}

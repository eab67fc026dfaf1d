package major

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
)

// The report has the form of PostgreSQL 18's for a database of 17, which the tests do not have.
func TestAWarningOfPgUpgradeStopsTheUpgradeUntilItIsAccepted(t *testing.T) {
	logs := t.TempDir()
	list := filepath.Join(logs, "20270110T000000.000", "unicode_dependent_rels.txt")
	if err := errors.Join(os.Mkdir(filepath.Dir(list), 0o700), os.WriteFile(list, []byte("In database: app\n  public.people_by_name\n"), 0o600)); err != nil {
		t.Fatal(err)
	}
	const before, after = "Checking cluster versions          ok\n", "Checking for prepared transactions   ok\n\n*Clusters are compatible*\n"
	if found := warnings([]byte(before+after), logs); found != nil {
		t.Fatalf("a plain report has the warnings %q", found)
	}
	found := warnings([]byte(before+"Checking for objects affected by Unicode update   warning\nSome relations may be affected.\nThey are listed in:\n    "+list+"\n"+after), logs)
	err := (&Upgrade{}).accept(found)
	if err == nil || !strings.Contains(err.Error(), "people_by_name") || !strings.Contains(err.Error(), `--accept "unicode_dependent_rels"`) {
		t.Fatalf("the warning gives %v", err)
	}
	if err := (&Upgrade{accepted: []string{"unicode_dependent_rels"}, progress: io.Discard}).accept(found); err != nil {
		t.Fatal(err)
	}
}

func TestSubscriptionsGetRoomForTheirOriginsFrom18On(t *testing.T) {
	data, result := t.TempDir(), t.TempDir()
	if err := os.WriteFile(filepath.Join(data, "postgresql.conf"), []byte("work_mem = 7MB\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	for release, want := range map[int]string{17: "", 18: "21"} {
		u := &Upgrade{node: engine.Options{DataDir: data}, old: pgnode.Tools{Version: 17}, new: pgnode.Tools{Version: release}}
		err := u.copySettings(t.Context(), result, origin{subscriptions: 11})
		text, _ := os.ReadFile(filepath.Join(result, "postgresql.conf"))
		if set := pgconf.Parse(text); err != nil || set["max_active_replication_origins"] != want || set["work_mem"] != "7MB" {
			t.Errorf("release %d gets %q (error: %v)", release, text, err)
		}
	}
}

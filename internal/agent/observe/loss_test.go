package observe

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/tools/testkit"
)

func TestWhichSuccessorsMeetAWatermark(t *testing.T) {
	served := cluster.Fork{Epoch: 2, Start: 100}
	w := watermark{Epoch: 7, Primary: "a", Timeline: served, Safe: 500, Rule: "b"}
	after := func(forks ...cluster.Fork) cluster.History {
		return append(cluster.History{{Epoch: 1}, served}, forks...)
	}
	for name, c := range map[string]struct {
		node    string
		history cluster.History
		end     cluster.LSN
		want    string
	}{
		"the same server":                     {"a", after(), 500, ""},
		"the same server on an old disk":      {"a", after(), 499, "only up to"},
		"the same server, promoted again":     {"a", after(cluster.Fork{Epoch: 3, Start: 500}), 900, ""},
		"the synchronous standby":             {"b", after(cluster.Fork{Epoch: 3, Start: 500}), 900, ""},
		"that standby on an old disk":         {"b", after(cluster.Fork{Epoch: 3, Start: 499}), 900, "only up to"},
		"another standby that was behind":     {"c", after(cluster.Fork{Epoch: 3, Start: 400}), 900, "only up to"},
		"another standby that may have been":  {"c", after(cluster.Fork{Epoch: 3, Start: 600}), 900, "waited for b"},
		"the successor's successor":           {"c", after(cluster.Fork{Epoch: 3, Start: 600}, cluster.Fork{Epoch: 4, Start: 700}), 900, "more than once"},
		"the synchronous standby, rewound":    {"b", after(cluster.Fork{Epoch: 3, Start: 600}, cluster.Fork{Epoch: 4, Start: 700}), 900, "more than once"},
		"the same server, rewound":            {"a", after(cluster.Fork{Epoch: 3, Start: 600}, cluster.Fork{Epoch: 4, Start: 700}), 900, "more than once"},
		"a successor that had lost commits":   {"b", after(cluster.Fork{Epoch: 3, Start: 400}, cluster.Fork{Epoch: 4, Start: 700}), 900, "only up to"},
		"a rival timeline of the same number": {"b", cluster.History{{Epoch: 1}, {Epoch: 2, Start: 90}}, 900, "not in the history"},
	} {
		if got := w.lossOn(c.node, c.history, c.end); !strings.Contains(got, c.want) || c.want == "" && got != "" {
			t.Errorf("%s: %q", name, got)
		}
	}
	if got := (watermark{}).lossOn("a", after(), 1); got != "" {
		t.Errorf("before any primary has served: %q", got)
	}
}

func TestRuleNamesNode(t *testing.T) {
	for rule, want := range map[string]bool{
		"db-1": true, `"DB-1"`: true, "*": true, `2 (a,"db-1")`: true, "ANY 1 (db-1, b)": true, "ANY 1 (*)": true,
		"__patroni_strict_sync_replica_placeholder__": true, "ANY 1 (__patroni_strict_sync_replica_placeholder__)": true,
		"": false, "db-10": false, `"x db-1"`: false, "ANY 1 (a,b)": false,
	} {
		if names(rule, "db-1") != want {
			t.Errorf("%q: want %t", rule, want)
		}
	}
}

func TestSafeRecord(t *testing.T) {
	standbys := []control.Standby{
		{Flushed: 9000, Replayed: 10},                 // asynchronous
		{Flushed: 8192, Replayed: 8000, Counts: true}, // perhaps inside a record
		{Flushed: 7000, Replayed: 10, Counts: true},
	}
	for rule, want := range map[string]cluster.LSN{"ANY 1 (a,b)": 7000, "2 (a,b)": 7000, "3 (a,b,c)": 0, "": 0} {
		if got := safeRecord(control.Positions{Flushed: 9000, Standbys: standbys, Rule: rule}); got != want {
			t.Errorf("%q: got %d, want %d", rule, got, want)
		}
	}
}

func TestStoredWatermark(t *testing.T) {
	path, kept := filepath.Join(t.TempDir(), "watermark.json"), watermark{Epoch: 7, Serial: 3, Safe: 500}
	testkit.Must(t, store(path, storedWatermark{formatVersion, kept}))
	for epoch, want := range map[uint64]watermark{7: kept, 0: {}} { // the second has had its epochs deleted
		w, err := loadWitness(path, epoch)
		if testkit.Must(t, err); w.hear(watermark{}) != want {
			t.Errorf("in epoch %d: %+v", epoch, w.latest)
		}
	}
	testkit.Must(t, os.WriteFile(path, []byte(`{"Version": 2}`), 0o600))
	if _, err := loadWitness(path, 7); err == nil || !strings.Contains(err.Error(), "version 2") {
		t.Errorf("a later format: %v", err)
	}
}

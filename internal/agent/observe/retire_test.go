package observe

import (
	"encoding/json"
	"slices"
	"testing"

	"holdfast/internal/tools/testkit"
)

func TestASlotIsRetiredUnderEveryKeyThatPatroniReads(t *testing.T) {
	var c dynamicConfig
	testkit.Must(t, json.Unmarshal([]byte(`{"permanent_replication_slots": {"a": {"plugin": "pgoutput"}},
		"permanent_slots": {"b": {"plugin": "pgoutput"}, "physical": null}, "slots": {"a": {"plugin": "wal2json"}, "c": {"plugin": "pgoutput"}}}`), &c))
	if got := c.permanentSlots(); !slices.Equal(got, []string{"a", "b", "c"}) {
		t.Errorf("the permanent logical slots are %v", got)
	}
	patch, _ := c.removal([]string{"a"})
	if got, err := json.Marshal(patch); err != nil || string(got) != `{"permanent_replication_slots":{"a":null},"slots":{"a":null}}` {
		t.Errorf("the patch is %s: %v", got, err)
	}
}

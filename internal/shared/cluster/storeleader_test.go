package cluster_test

import (
	"strings"
	"testing"

	"holdfast/internal/shared/cluster"
)

func TestTheStoreIsLedFromOutsideThePrimarysZone(t *testing.T) {
	record := cluster.Record{Primary: "a1"}
	for _, name := range []string{"a1", "a2", "a3", "b1", "c1"} {
		record.Members = append(record.Members, cluster.Member{Name: name, Placement: cluster.Placement{Zone: name[:1]}})
	}
	for _, c := range []struct{ self, admitted, successor, want string }{
		{"a1", "a2 b1 c1", "", "b1 c1"},
		{"a1", "a2", "", "a2"},
		{"a2", "", "b1", "b1"},
		{"a2", "", "a3", ""},
		{"c1", "", "b1", ""},
	} {
		s := cluster.Snapshot{Record: record, Admitted: strings.Fields(c.admitted)}
		if c.self != record.Primary {
			s.Leader = &cluster.Heartbeat{Successor: c.successor}
		}
		if got := strings.Join(s.StoreLeaders(c.self), " "); got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

func TestTheStoreIsNotLedFromASlowDisk(t *testing.T) {
	slow := cluster.Report{SlowDisk: true}
	for self, s := range map[string]cluster.Snapshot{
		"primary": {Admitted: []string{"slow", "quick"}, Reports: map[string]cluster.Report{"slow": slow}},
		"slow":    {Self: slow, Leader: &cluster.Heartbeat{Successor: "quick"}},
	} {
		if got := strings.Join(s.StoreLeaders(self), " "); got != "quick" {
			t.Errorf("the %s node passes it to %q", self, got)
		}
	}
}

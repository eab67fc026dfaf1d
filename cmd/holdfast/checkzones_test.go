package main

import (
	"strings"
	"testing"
)

func TestWhatTheLossOfAZoneWouldDo(t *testing.T) {
	for _, c := range []struct{ voters, etcds, want string }{
		{"aaabbcc", "aaabbcc", ""},
		{"abc", "", ""},
		{"aabc", "abc", "zone a has 2 of the 4 voters, so its loss would stop the cluster"},
		{"aab", "", "zone a has 2 of the 3 voters, so its loss would stop the cluster, and could lose commits, which need not have left it"},
		{"aabbc", "aab", "zone a has 2 of the 3 etcd members, so no failover would be possible after its loss"},
	} {
		if got := strings.Join(zoneRisks(strings.Split(c.voters, ""), strings.Split(c.etcds, "")), "; "); got != c.want {
			t.Errorf("voters in %s and etcd in %s: %q", c.voters, c.etcds, got)
		}
	}
	if risks := zoneRisks(make([]string, 3), make([]string, 3)); risks != nil {
		t.Errorf("without zones: %q", risks)
	}
}

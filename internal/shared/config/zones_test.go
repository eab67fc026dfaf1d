package config

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"holdfast/internal/shared/cluster"
)

// nodesWith has a node for each of the texts.
func nodesWith(keys ...string) string {
	var text strings.Builder
	for i, more := range keys {
		fmt.Fprintf(&text, "[[node]]\nname = 'db%d'\nsql = 'h%[1]d:1'\nagent = 'h%[1]d:2'\n%s\n", i+1, more)
	}
	return head + text.String()
}

func TestABadZoneOrDutyIsNamed(t *testing.T) {
	for text, want := range map[string]string{
		nodesWith("zone = 'eu west'"):                     `node[1].zone: "eu west" must start`,
		nodesWith("zone = 1"):                             "node.zone: the value must be a string",
		nodesWith("zone = 'a'", ""):                       "node[2].zone: is missing",
		nodesWith("") + "[proxy]\nzone = ' a'":            `proxy.zone: " a" must start`,
		nodesWith("priority = -1"):                        "node[1].priority: must be from 0 to 1000",
		nodesWith("priority = '2'"):                       "node.priority: the value must be a whole number",
		nodesWith("voter = 'no'"):                         "node.voter: the value must be true or false",
		nodesWith("", "", "voter = false"):                "node[3].voter: a failover needs 3 voters, and the file leaves 2",
		nodesWith("", "", "", "reads = false"):            "node[4].reads: can be false only with voter = false",
		nodesWith("patroni = 'http://h:1'\npriority = 2"): "node[1].priority: has no effect under Patroni",
	} {
		if _, err := load(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s\ngave %v, and not %s", text, err, want)
		}
	}
}

func TestZonesAndDutiesAreWrittenOnlyIfSet(t *testing.T) {
	plain, _ := mustLoad(t, nodesWith("")).Marshal()
	if key := regexp.MustCompile(`(?m)^\s*(zone|priority|voter|reads) =`).Find(plain); key != nil {
		t.Errorf("an earlier release would refuse %s", key)
	}
	text, _ := mustLoad(t, nodesWith("zone = 'a'\npriority = 1\nvoter = true", "zone = 'b'", "zone = 'c'", "zone = 'a'\npriority = 0\nvoter = false\nreads = false")).Marshal()
	nodes := mustLoad(t, string(text)).Nodes
	if nodes[0].Placement() != (cluster.Placement{Zone: "a"}) || nodes[3].Placement() != (cluster.Placement{Zone: "a", Preference: -1, NonVoter: true, NoReads: true}) {
		t.Errorf("%s\nwas read as %+v and %+v", text, nodes[0].Placement(), nodes[3].Placement())
	}
}

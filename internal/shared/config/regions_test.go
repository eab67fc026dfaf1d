package config

import (
	"strings"
	"testing"
)

func TestABadRegionIsNamed(t *testing.T) {
	const a, b, etcd = "region = 'a'\n", "region = 'b'\n", "etcd_peer = 'h:3'\netcd_client = 'h:4'"
	for text, want := range map[string]string{
		nodesWith("region = 'eu west'"):         `node[1].region: "eu west" must start`,
		nodesWith(a, ""):                        "node[2].region: is missing",
		nodesWith(a, b, "region = 'c'"):         `node[3].region: "c" is a third region`,
		nodesWith(a+etcd, b):                    "node[2].region: each region has an etcd of its own",
		nodesWith(a, a, a, b, b+"voter=false"):  "node[5].voter: a failover needs 3 voters, and the file leaves 1",
		nodesWith(a + "patroni = 'http://h:1'"): "node[1].region: has no effect under Patroni",
	} {
		if _, err := load(t, text); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s\ngave %v, and not %s", text, err, want)
		}
	}
	if plain, _ := mustLoad(t, nodesWith("")).Marshal(); strings.Contains(string(plain), "region") {
		t.Errorf("an earlier release would refuse\n%s", plain)
	}
}

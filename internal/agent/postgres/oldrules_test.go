package postgres

import (
	"strings"
	"testing"
)

func TestOnlyRulesThatKeepSomebodyOutStopAnAdoption(t *testing.T) {
	const debian = "local all postgres peer\nlocal\tall  all peer\nhost all all 127.0.0.1/32 scram-sha-256 # IPv4\nhost replication all ::1/128 md5\n"
	const open, reject, narrow = "host all all 0.0.0.0/0 md5\n", "host all bob all reject", "host app all 10.0.0.0/8 md5"
	const standby, network = "host replication copier 10.0.0.7/32 md5", "host all bob 10.0.0.0/8 reject"
	for _, c := range []struct{ old, proxys, agents, want string }{
		{old: debian},
		{old: debian + open},
		{old: narrow + "\n" + open},
		{old: debian + narrow, want: narrow},
		{old: reject + "\n" + open, want: reject},
		{old: "host all bob \\\n all reject", want: reject},
		{old: reject + " # given up"},
		{old: reject, proxys: "host  all bob all reject # left\n"},
		{old: reject, proxys: "#" + reject, want: reject},
		{old: reject, agents: reject},
		{old: network, agents: network, want: network},
		{old: "hostnossl all bob all reject", agents: "hostnossl all bob all reject", want: "hostnossl all bob all reject"},
		{old: open + standby, want: standby},
		{old: standby, proxys: standby, want: standby},
		{old: standby, agents: standby, want: standby},
		{old: standby, agents: standby + "\n" + noReplication},
		{old: standby + "\nhost replication all all md5"},
		{old: narrow, agents: narrow, want: narrow},
		{old: "hostssl all all all md5", want: "hostssl all all all md5"},
		{old: "hostssl all all all md5 clientcert=verify-ca\n" + open, want: "hostssl all all all md5 clientcert=verify-ca"},
		{old: "host all all all ldap ldapserver=x\n" + open, want: "host all all all ldap ldapserver=x"},
		{old: "include more.conf\n" + open, want: "include more.conf"},
	} {
		if got := strings.Join(droppedRules(c.old, c.proxys, []string{c.agents}), "\n"); got != c.want {
			t.Errorf("%+v drops %q", c, got)
		}
	}
}

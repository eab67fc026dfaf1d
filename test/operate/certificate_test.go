package operate

import (
	"testing"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// The servers want a certificate of each member of holdfast_certificate, whichever way its client came in.
func TestAMembersPasswordWorksWhereTheServersRulesAdmitIt(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Proxies: 1, Replicas: testkit.None, Configure: func(_ string, f *config.File) {
		f.Proxy.BackendTLS.Mode = "cluster"
		f.Agent.HBA = []string{"host all barred all reject", "hostssl all outsider all cert"}
	}})
	run(t, testkit.Connect(t, c.DSN(0)), "create role holdfast_certificate", "create user outsider password 'secret'",
		"create user robot password 'secret' in role holdfast_certificate", "create user barred password 'secret' in role holdfast_certificate")
	if got := value(t, testkit.Connect(t, dsn(t, c.DSN(0), "robot", "")), "select session_user from pg_current_xact_id()"); got != "robot" {
		t.Errorf("the session is of %s", got)
	}
	refused(t, dsn(t, c.DSN(0), "barred", ""), "28000")
	refused(t, dsn(t, c.DSN(0), "outsider", ""), "28000")
}

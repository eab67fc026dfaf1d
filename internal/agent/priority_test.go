package agent_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/prometheus/procfs"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// niceness is that of the process's most favoured thread, of its least favoured, and of its session.
func niceness(t *testing.T, pid int) (least, most, session, parent int) {
	t.Helper()
	threads, err := procfs.AllThreads(pid)
	testkit.Must(t, err)
	least, most = 19, -20
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil {
			least, most, parent = min(least, stat.Nice), max(most, stat.Nice), stat.PPID
		}
	}
	session = least // on a kernel without autogroups
	if text, err := os.ReadFile(fmt.Sprintf("/proc/%d/autogroup", pid)); err == nil {
		_, err = fmt.Sscanf(string(text), "%s nice %d", new(string), &session)
		testkit.Must(t, err)
	}
	return least, most, session, parent
}

func TestAgentsAndReplicationOutrankClients(t *testing.T) {
	for _, version := range []int{15, 18} {
		t.Run(fmt.Sprint(version), func(t *testing.T) {
			r := newRig(t, version, local.Options{Replicas: 1, Configure: patient})
			r.Healthy(t)
			for _, node := range r.Info().Nodes {
				conn := testkit.Connect(t, node.DSN)
				client := int(conn.PgConn().PID())
				var replication, own int
				testkit.Must(t, conn.QueryRow(r.ctx(), `select coalesce((select pid from pg_stat_wal_receiver), (select pid from pg_stat_replication where sync_priority > 0)),
					(select pid from pg_stat_activity where application_name = 'holdfast agent' and backend_type = 'client backend' order by backend_start limit 1)`).Scan(&replication, &own))
				_, _, _, postmaster := niceness(t, client)
				_, _, _, gate := niceness(t, postmaster)
				for name, pid := range map[string]int{"agent": node.AgentPID, "gate": gate, "postmaster": postmaster, "replication": replication, "agent's backend": own} {
					testkit.Eventually(t, node.Name+"'s "+name+" outranks a client's backend", func() error {
						theirs, _, theirSession, _ := niceness(t, client)
						if _, ours, ourSession, _ := niceness(t, pid); min(ours+10, 19) > theirs || ourSession+10 > theirSession {
							return fmt.Errorf("nice is %d against %d, and for their sessions %d against %d", ours, theirs, ourSession, theirSession)
						}
						return nil
					})
				}
			}
		})
	}
}

package testkit

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdfast/internal/tools/local"
)

func TestAStandbyFollowsItsPrimary(t *testing.T) {
	EachVersion(t, func(t *testing.T, version int) {
		primary := StartPostgres(t, version)
		standby := Connect(t, primary.StartStandby(t, "s1").DSN)
		_, err := Connect(t, primary.DSN).Exec(Context(t), "create table t as select current_setting('server_version_num')::int / 10000 v")
		Must(t, err)
		Eventually(t, "the row arrives", func() error {
			var got int
			if err := standby.QueryRow(Context(t), "select v from t").Scan(&got); err != nil || got == version {
				return err
			}
			return fmt.Errorf("the server is of release %d", got)
		})
	})
}

func TestPortsAreNotGivenTwice(t *testing.T) {
	given := map[int]bool{}
	for range 20 {
		port := Ports(t, 1)
		if given[port] {
			t.Fatalf("port %d was given twice", port)
		}
		given[port] = true
	}
}

// Each leftover counts against a limit for the whole machine.
func TestAKilledServerLeavesNoSharedMemory(t *testing.T) {
	var segment string
	t.Run("cluster", func(t *testing.T) {
		c := StartCluster(t, local.Options{Proxies: 1, Replicas: None, NoRestart: true})
		node := c.PrimaryNode(t)
		text, err := os.ReadFile(filepath.Join(node.DataDir, "postmaster.pid"))
		Must(t, err)
		if segment = strings.Fields(strings.Split(string(text), "\n")[6])[1]; !segmentExists(t, segment) {
			t.Fatalf("the running server has no segment %s", segment)
		}
		Must(t, c.Kill(node.Name))
	})
	if segmentExists(t, segment) {
		t.Error("its segment outlived the cluster")
	}
}

func segmentExists(t *testing.T, id string) bool {
	table, err := os.ReadFile("/proc/sysvipc/shm")
	Must(t, err)
	for line := range strings.Lines(string(table)) {
		if strings.Fields(line)[1] == id {
			return true
		}
	}
	return false
}

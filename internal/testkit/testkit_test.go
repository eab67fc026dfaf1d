package testkit

import (
	"fmt"
	"testing"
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

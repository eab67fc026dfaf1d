package protocol

import (
	"path/filepath"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func TestNodesOnOneHostGetNoTablespace(t *testing.T) {
	t.Parallel()
	cluster, _, dsn := startSmall(t, testkit.Versions[0], 20)
	client := pgtest.Connect(t, dsn)
	replies, err := client.Do("Query create tablespace space location '/nowhere'")
	if testkit.Must(t, err); !strings.Contains(replies.Failure(), "0A000") {
		t.Errorf("CREATE TABLESPACE gives %q", replies.Failure())
	}
	client.Exec(t, "select 1")

	direct := testkit.Connect(t, cluster.PrimaryNode(t).DSN)
	space := filepath.Join(filepath.Dir(cluster.PrimaryNode(t).DataDir), "server", "space")
	_, err = direct.Exec(testkit.Context(t), "copy (select where false) to program 'mkdir "+space+"'")
	testkit.Must(t, err)
	if _, err := direct.Exec(testkit.Context(t), "create tablespace space location '"+space+"'"); err == nil || !strings.Contains(err.Error(), "symbolic link") {
		t.Errorf("on a direct connection it gives %v", err)
	}
}

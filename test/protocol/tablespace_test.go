package protocol

import (
	"strings"
	"testing"

	"holdfast/internal/testkit"
	"holdfast/test/pgtest"
)

func TestNodesOnOneHostGetNoTablespace(t *testing.T) {
	t.Parallel()
	_, _, dsn := startSmall(t, testkit.Versions[0], 20)
	client := pgtest.Connect(t, dsn)
	replies, err := client.Do("Query create tablespace space location '/nowhere'")
	if testkit.Must(t, err); !strings.Contains(replies.Failure(), "0A000") {
		t.Errorf("CREATE TABLESPACE gives %q", replies.Failure())
	}
	client.Exec(t, "select 1")
}

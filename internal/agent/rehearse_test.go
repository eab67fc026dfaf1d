package agent_test

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdfast/internal/shared/control"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

func TestStatusSaysWhyAStandbyCouldNotBePromoted(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		dir := testkit.Dir(t)
		r := slotRig(t, version, local.Options{Dir: dir, Replicas: 2})
		status, err := r.Control().Status(r.ctx())
		testkit.Must(t, err)
		standby := r.Info().Nodes[0]
		if standby.Name == status.Primary {
			standby = r.Info().Nodes[1]
		}
		promotable := func(n control.NodeStatus) bool { return n.Promotable != nil && *n.Promotable && n.Obstacle == "" }
		r.awaitNode(standby.Name, "is promotable", promotable)

		file := filepath.Join(standby.DataDir, "postgresql.auto.conf")
		sound, err := os.ReadFile(file)
		testkit.Must(t, err)
		testkit.Must(t, os.WriteFile(file, append([]byte("no_such_setting = '1MB'\n"), sound...), 0o600))
		r.awaitNode(standby.Name, "is not promotable", func(n control.NodeStatus) bool {
			return n.Promotable != nil && !*n.Promotable && strings.Contains(n.Obstacle, "line 1")
		})
		text, err := testkit.Command(t, testkit.Binary(t), "status", "--dir", dir).Output()
		if err != nil || !strings.Contains(string(text), standby.Name+" cannot be promoted: its settings files have an error") {
			t.Errorf("holdfast status prints %s (%v)", text, err)
		}
		testkit.Must(t, os.WriteFile(file, sound, 0o600))
		r.awaitNode(standby.Name, "is promotable again", promotable)
	})
}

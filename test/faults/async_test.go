package faults_test

import (
	"fmt"
	"testing"
)

// tailFaults is the group that TestPromisesHoldUnderAsynchronousCommits alone plays.
const tailFaults = "tail"

// While commits are asynchronous the primary shows what a failover can lose, so
// P1, P6 and P7 rest on the proxies. The traffic turns that mode on and off every
// two seconds, and faults strike in both modes and between them.
func TestPromisesHoldUnderAsynchronousCommits(t *testing.T) {
	t.Parallel()
	const others = "lose-tail,cancel-commits,depose-primary,strand-unattended-primary,orphan-unreplicated-commits,crash-winner,switchover"
	for _, c := range []struct {
		name    string
		version int
		faults  string
	}{
		{"tail", 18, tailFaults + ",cut-replication"},
		{"others", 15, others},
		{"builtin", builtin, tailFaults + ",lose-tail"},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			r := runDrill(t, c.version, "--faults", c.faults, "--duration", "1s", "--calm", "300ms", "--mix", "tides",
				fmt.Sprint("--varied=", c.version != builtin), "--sessions", "160", "--backends", "24", "--rate", "1000")
			for _, f := range r.Faults {
				checkImpact(t, f)
			}
			if r.AsyncFaults() == 0 {
				t.Errorf("none of %d faults struck while commits were asynchronous", len(r.Faults))
			}
		})
	}
}

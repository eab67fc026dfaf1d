package cluster_test

import (
	"testing"

	"holdfast/internal/shared/cluster"
)

func FuzzParseHistory(f *testing.F) {
	f.Add([]byte("1\t0/5026F40\tno recovery target specified\n\n# a comment\n3\t1A/0\tbefore 2000-01-01\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		const timeline = 1 << 40
		history, err := cluster.ParseHistory(text, timeline)
		if err != nil {
			return
		}
		if history[0].Start != 0 || !history.Contains(cluster.Position{Epoch: timeline}) {
			t.Fatalf("read %v", history)
		}
		for _, fork := range history {
			if again, err := cluster.ParseLSN(fork.Start.String()); err != nil || again != fork.Start {
				t.Fatalf("%s was read back as %s: %v", fork.Start, again, err)
			}
		}
	})
}

// Package races runs whole clusters under the race detector.
package races

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// The drill starts its own program as the proxies, the agents and the built-in servers.
func TestNoProcessRacesUnderFaults(t *testing.T) {
	const common = "crash-primary,kill-primary-host,lose-tail,cancel-commits,switchover"
	binary := testkit.RaceBinary(t)
	for name, flags := range map[string][]string{
		"postgres": {"--engine", "postgres", "--pg-bin", testkit.PGBin(t, 18), "--varied", "--faults", common + ",kill-proxy"},
		"builtin":  {"--engine", "builtin", "--faults", common + ",empty-replica-disk"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := testkit.Dir(t)
			cluster, prefix := filepath.Join(dir, "cluster"), filepath.Join(dir, "race")
			drill := testkit.Command(t, binary, slices.Concat([]string{
				"drill", "--dir", cluster, "--port", fmt.Sprint(testkit.Ports(t, local.PortSpan)),
				"--duration", "1s", "--calm", "500ms", "--mix", "busy", "--think", "3ms", "--sessions", "40", "--rate", "60",
			}, flags)...)
			// A report is written at once, so a process that is then killed leaves it too.
			drill.Env = append(os.Environ(), "GORACE=log_path="+prefix)
			if output, err := drill.CombinedOutput(); err != nil {
				t.Errorf("%v\n%s\n%s", err, output, local.LogTails(cluster, 40))
			}
			reports, err := filepath.Glob(prefix + ".*")
			testkit.Must(t, err)
			for _, path := range reports {
				report, _ := os.ReadFile(path)
				t.Errorf("%s", report)
			}
		})
	}
}

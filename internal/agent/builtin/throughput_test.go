package builtin_test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"testing"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

const singleUpdate = `\set aid random(1, 100000 * :scale)
update pgbench_accounts set abalance = abalance + 1 where aid = :aid
`

// BenchmarkEngines runs the same pgbench loads straight on the primary of each
// engine, with its quorum commit. Each iteration is one run, so use -benchtime 1x.
func BenchmarkEngines(b *testing.B) {
	const scale = "20"
	script := filepath.Join(b.TempDir(), "update.sql")
	testkit.Must(b, os.WriteFile(script, []byte(singleUpdate), 0o600))
	for _, replicas := range []int{2, 6} {
		for _, engine := range []string{"builtin", "postgres"} {
			b.Run(fmt.Sprintf("1+%d/%s", replicas, engine), func(b *testing.B) {
				c := testkit.StartCluster(b, local.Options{Engine: engine, Replicas: replicas, Proxies: testkit.None, Backends: 400})
				dsn := c.PrimaryNode(b).DSN
				runPgbench(b, "-i", "-s", scale, dsn)
				c.Healthy(b)
				for _, load := range [][]string{
					{"reads", "-c", "64", "-S"}, {"updates", "-c", "384", "-s", scale, "-f", script}, {"tpcb", "-c", "64"},
				} {
					b.Run(load[0], func(b *testing.B) {
						for b.Loop() {
							output := runPgbench(b, append(load[1:], "-n", "-M", "prepared", "-j", "8", "-T", "6", dsn)...)
							tps, err := strconv.ParseFloat(regexp.MustCompile(`tps = ([\d.]+)`).FindStringSubmatch(output)[1], 64)
							testkit.Must(b, err)
							b.ReportMetric(tps, "tps")
						}
					})
				}
			})
		}
	}
}

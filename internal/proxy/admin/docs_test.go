package admin

import (
	"log/slog"
	"os"
	"regexp"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
)

func read(t *testing.T, path string) string {
	text, err := os.ReadFile("../../../" + path)
	testkit.Must(t, err)
	return string(text)
}

func metricNames() map[string]bool {
	names := map[string]bool{latencyName: true, metricPrefix + "build_info": true, metricPrefix + "login_failures_total": true}
	for _, m := range proxyMetrics {
		names[metricPrefix+m.name] = true
	}
	for _, m := range clusterMetrics {
		names[metricPrefix+m.name] = true
	}
	for _, m := range retentionMetrics {
		names[metricPrefix+m.name] = true
	}
	for _, m := range fileMetrics {
		names[metricPrefix+m.name] = true
	}
	return names
}

func TestManualExplainsEveryCommandColumnAndMetric(t *testing.T) {
	metrics, manual := read(t, "docs/metrics.md"), read(t, "docs/console.md")
	for name := range metricNames() {
		if !strings.Contains(metrics, "`"+name+"`") {
			t.Errorf("the metric %s is missing", name)
		}
	}
	for _, c := range new(Admin).commands(slog.Default()) {
		section := manual
		if c.Columns != nil {
			_, section, _ = strings.Cut(manual, "### "+c.Name+"\n")
			section, _, _ = strings.Cut(section, "\n#")
		} else if !strings.Contains(manual, "`"+strings.TrimSpace(c.Name+" "+c.Argument)+"`") {
			t.Errorf("the command %s is missing", c.Name)
		}
		for _, column := range c.Columns {
			if !strings.Contains(section, "`"+column.Name+"`") && !strings.Contains(section, "The columns are those of") {
				t.Errorf("the column %s of %s is missing", column.Name, c.Name)
			}
		}
	}
}

func TestManualAndAlertsNameOnlyRealMetrics(t *testing.T) {
	names := metricNames()
	names[ConsoleUser] = true
	for _, path := range []string{"docs/monitoring.md", "docs/console.md", "docs/metrics.md", "packaging/alerts.yml"} {
		for _, name := range regexp.MustCompile(metricPrefix+`\w+`).FindAllString(read(t, path), -1) {
			if !names[name] {
				t.Errorf("%s names %s", path, name)
			}
		}
	}
}

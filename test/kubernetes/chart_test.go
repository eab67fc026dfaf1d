// Package kubernetes tests the chart, and what a container asks of the programs. scripts/pods runs the long test, which has the build tag pods.
package kubernetes

import (
	"cmp"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sigs.k8s.io/yaml"

	"holdfast/internal/config"
	"holdfast/internal/testkit"
)

const chart = "../../packaging/chart"

var helm = filepath.Join(cmp.Or(os.Getenv("HOLDFAST_HELM"), "/opt/holdfast/helm"), "bin", "helm")

func run(t *testing.T, program string, args ...string) string {
	t.Helper()
	output, err := testkit.Command(t, program, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %s: %v\n%s", program, args, err, output)
	}
	return string(output)
}

func TestTheChartWritesFilesThatLoad(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	files := map[string]string{"secret": strings.Repeat("s", 32), "password": "p", "proxy": "c"}
	rendered := run(t, helm, "template", "shop", chart, "--set", "image=holdfast,agents.replicas=5", "--set-json",
		`agents.settings={"a.b": "say \"<hi>\"", "temp_file_limit": 10000000, "jit": false, "random_page_cost": 1.1}`)
	for document := range strings.SplitSeq(rendered, "\n---") {
		var object struct {
			Kind string
			Data map[string]string
		}
		testkit.Must(t, yaml.Unmarshal([]byte(document), &object))
		for name, text := range object.Data {
			if object.Kind == "ConfigMap" {
				files[name] = strings.NewReplacer("/run/holdfast/secret", dir, "/run/holdfast/credential", dir).Replace(text)
			}
		}
	}
	for name, text := range files {
		testkit.Must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600))
	}
	agents, err := config.Load(filepath.Join(dir, "holdfast.toml"))
	testkit.Must(t, err)
	if s := agents.Agent.ServerSettings(); len(agents.Nodes) != 5 || s["a.b"] != `say "<hi>"` || s["temp_file_limit"] != "10000000" || s["random_page_cost"] != "1.1" {
		t.Errorf("the agents get %d nodes and %q", len(agents.Nodes), s)
	}
	proxies, err := config.Load(filepath.Join(dir, "proxy.toml"))
	testkit.Must(t, err)
	if got := proxies.Nodes[4].SQL; proxies.Secret != "" || got != "shop-db-4.shop-db.default.svc.cluster.local:5432" {
		t.Errorf("the proxies get the secret, or the address %s", got)
	}
}

func TestABadValueIsNamed(t *testing.T) {
	t.Parallel()
	for value, key := range map[string]string{
		"image=": "image", "agents.replicas=2": "replicas", "agents.replica=3": "replica", "proxies.memory=1GB": "memory", "agents.spread=yes": "spread",
	} {
		if output, err := testkit.Command(t, helm, "template", "shop", chart, "--set", "image=holdfast", "--set", value).CombinedOutput(); err == nil || !strings.Contains(string(output), key) {
			t.Errorf("%s gives %v: %.200s", value, err, output)
		}
	}
}

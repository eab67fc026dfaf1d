// Package kubernetes tests the chart, and what a container asks of the programs. scripts/pods runs the long test, which has the build tag pods.
package kubernetes

import (
	"cmp"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sigs.k8s.io/yaml"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/testkit"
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

type selection struct {
	PodSelector struct{ MatchLabels map[string]string }
}

func (s selection) String() string {
	return s.PodSelector.MatchLabels["app.kubernetes.io/instance"] + "/" + s.PodSelector.MatchLabels["app.kubernetes.io/component"]
}

type manifest struct {
	Kind, Type string
	Data       map[string]string
	Spec       struct {
		selection
		Ingress []struct {
			From  []selection
			Ports []struct{ Port int }
		}
	}
}

func render(t *testing.T, args ...string) (all []manifest) {
	t.Helper()
	for document := range strings.SplitSeq(run(t, helm, append([]string{"template", "shop", chart, "--set", "image=holdfast"}, args...)...), "\n---") {
		var object manifest
		testkit.Must(t, yaml.Unmarshal([]byte(document), &object))
		all = append(all, object)
	}
	return all
}

func TestTheChartWritesFilesThatLoad(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	files := map[string]string{"secret": strings.Repeat("s", 32), "password": "p", "proxy": "c"}
	rendered := render(t, "--set", "agents.replicas=5", "--set-json", `agents.hba=["host app \"a b\" all md5"]`, "--set-json",
		`agents.settings={"a.b": "say \"<hi>\"", "temp_file_limit": 10000000, "jit": false, "random_page_cost": 1.1}`)
	for _, object := range rendered {
		for name, text := range object.Data {
			if object.Kind == "ConfigMap" {
				files[name] = strings.NewReplacer("/run/holdfast/secret", dir, "/run/holdfast/credential", dir, "/run/holdfast/tls", dir).Replace(text)
			} else if object.Type == "kubernetes.io/tls" {
				plain, err := base64.StdEncoding.DecodeString(text)
				testkit.Must(t, err)
				files[name] = string(plain)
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
	if got := fmt.Sprint(agents.Agent.HBA); got != `[host app "a b" all md5]` {
		t.Errorf("the agents get the rules %s", got)
	}
	proxies, err := config.Load(filepath.Join(dir, "proxy.toml"))
	testkit.Must(t, err)
	if got := proxies.Nodes[4].SQL; proxies.Secret != "" || got != "shop-db-4.shop-db.default.svc.cluster.local:5432" {
		t.Errorf("the proxies get the secret, or the address %s", got)
	}
	pair, err := tls.LoadX509KeyPair(proxies.Proxy.TLS.Cert, proxies.Proxy.TLS.Key)
	testkit.Must(t, err)
	testkit.Must(t, pair.Leaf.VerifyHostname("shop.default.svc"))
}

func TestOnlyTheClientsPortIsOpenToStrangers(t *testing.T) {
	t.Parallel()
	const peer = `=[{"podSelector": {"matchLabels": {"app.kubernetes.io/instance": "my", "app.kubernetes.io/component": "tool"}}}]`
	const own = "shop/agent[] from [shop/agent]; shop/agent[{5432} {7432}] from [shop/proxy]; "
	for value, want := range map[string]string{
		"backends=100":               own + "shop/proxy[{6432}] from []; ",
		"proxies.clientsFrom" + peer: own + "shop/proxy[{6432}] from [my/tool]; ",
		"proxies.statusFrom" + peer:  own + "shop/proxy[{6432}] from []; shop/proxy[{6480}] from [my/tool]; ",
		"agents.directFrom" + peer:   own + "shop/agent[{5432}] from [my/tool]; shop/proxy[{6432}] from []; ",
	} {
		var got strings.Builder
		for _, object := range render(t, "--set-json", value) {
			for _, rule := range object.Spec.Ingress {
				fmt.Fprintf(&got, "%v%v from %v; ", object.Spec.selection, rule.Ports, rule.From)
			}
		}
		if got.String() != want {
			t.Errorf("with %s the rules are %s", value, &got)
		}
	}
}

func TestABadValueIsNamed(t *testing.T) {
	t.Parallel()
	for value, key := range map[string]string{
		"image=": "image", "agents.replicas=2": "replicas", "agents.replica=3": "replica", "proxies.memory=1GB": "memory", "agents.spread=yes": "spread",
		"proxies.statusFrom[0].pods=all": "statusFrom",
	} {
		if output, err := testkit.Command(t, helm, "template", "shop", chart, "--set", "image=holdfast", "--set", value).CombinedOutput(); err == nil || !strings.Contains(string(output), key) {
			t.Errorf("%s gives %v: %.200s", value, err, output)
		}
	}
}

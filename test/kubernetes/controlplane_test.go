//go:build pods

package kubernetes

import (
	"crypto/rand"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"holdfast/internal/tools/testkit"
)

// The addresses are within the test's own network.
const (
	bridge    = "10.99.0.1"
	apiServer = "https://127.0.0.1:12443"
	namespace = "/api/v1/namespaces/default"
)

// controlPlane is a real API server, scheduler and controllers.
type controlPlane struct {
	*testing.T
	dir, token string
	client     http.Client
}

func startControlPlane(t *testing.T) *controlPlane {
	c := &controlPlane{T: t, dir: testkit.Dir(t), token: rand.Text()}
	c.client.Transport = &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}
	t.Setenv("KUBECONFIG", c.write("kubeconfig", `{apiVersion: v1, kind: Config, current-context: test,
clusters: [{name: test, cluster: {server: "`+apiServer+`", insecure-skip-tls-verify: true}}],
users: [{name: test, user: {token: "`+c.token+`"}}], contexts: [{name: test, context: {cluster: test, user: test}}]}`))
	program := func(name string) string { return filepath.Join(os.Getenv("HOLDFAST_KUBERNETES"), "bin", name) }
	c.serve("etcd", "--listen-client-urls=http://127.0.0.1:12379", "--advertise-client-urls=http://127.0.0.1:12379", "--listen-peer-urls=http://127.0.0.1:12380")
	run(t, "openssl", "genrsa", "-out", filepath.Join(c.dir, "key"))
	c.serve(program("kube-apiserver"), "--etcd-servers=http://127.0.0.1:12379", "--bind-address=127.0.0.1", "--secure-port=12443", "--advertise-address="+bridge,
		"--cert-dir=.", "--token-auth-file="+c.write("tokens", c.token+",test,test,system:masters\n"), "--service-cluster-ip-range=10.98.0.0/24",
		"--service-account-key-file=key", "--service-account-signing-key-file=key", "--service-account-issuer=test", "--disable-admission-plugins=TaintNodesByCondition")
	testkit.Eventually(t, "the API server enforces the restricted standard", func() error {
		return c.call("PATCH", namespace, `{"metadata": {"labels": {"pod-security.kubernetes.io/enforce": "restricted"}}}`, nil)
	})
	common := []string{"--kubeconfig=kubeconfig", "--leader-elect=false", "--secure-port=0"}
	c.serve(program("kube-scheduler"), common...)
	c.serve(program("kube-controller-manager"), append(common, "--controllers=statefulset,deployment,replicaset,disruption,serviceaccount,persistentvolume-binder")...)
	for i := range 5 {
		testkit.Must(t, c.call("POST", "/api/v1/nodes", fmt.Sprintf(`{"metadata": {"name": "host%d", "labels": {"kubernetes.io/hostname": "host%[1]d", "topology.kubernetes.io/zone": "zone%d"}},
			"status": {"capacity": {"cpu": "8", "memory": "32Gi", "pods": "10"}}}`, i, i/2), nil))
		testkit.Must(t, c.call("POST", "/api/v1/persistentvolumes", fmt.Sprintf(`{"metadata": {"name": "disk%d"},
			"spec": {"capacity": {"storage": "20Gi"}, "accessModes": ["ReadWriteOnce"], "hostPath": {"path": "/unused"}}}`, i), nil))
	}
	return c
}

func (c *controlPlane) write(name, text string) (path string) {
	path = filepath.Join(c.dir, name)
	testkit.Must(c, os.WriteFile(path, []byte(text), 0o644))
	return path
}

// logTo appends a program's output to a file, whose end is shown if the test fails.
func (c *controlPlane) logTo(cmd *exec.Cmd, name string) {
	path := filepath.Join(c.dir, name+".log")
	if _, err := os.Stat(path); err != nil {
		testkit.LogOnFailure(c, func() string {
			text, _ := os.ReadFile(path)
			return fmt.Sprintf("--- %s\n%s", name, text[max(0, len(text)-4000):])
		})
	}
	log, _ := os.OpenFile(path, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644) // the start fails without it
	cmd.Stdout, cmd.Stderr = log, log
}

func (c *controlPlane) serve(program string, args ...string) {
	cmd := exec.CommandContext(c.Context(), program, args...)
	cmd.Dir = c.dir
	c.logTo(cmd, filepath.Base(program))
	testkit.Must(c, cmd.Start())
	c.Cleanup(func() { _ = cmd.Wait() })
}

func (c *controlPlane) call(method, path, body string, reply any) error {
	request, err := http.NewRequestWithContext(c.Context(), method, apiServer+path, strings.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	if method == "PATCH" {
		request.Header.Set("Content-Type", "application/strategic-merge-patch+json")
	}
	response, err := c.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if response.StatusCode >= 300 {
		return fmt.Errorf("%s %s: %s", method, path, text)
	} else if err != nil || reply == nil {
		return err
	}
	return json.Unmarshal(text, reply)
}

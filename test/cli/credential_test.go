package cli

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

func TestOneFileServesHostsWithTheSecretAndWithout(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Engine: "builtin", Proxies: testkit.None})
	agents, err := config.Load(c.ConfigPath("db1"))
	testkit.Must(t, err)
	dir := t.TempDir()
	path := filepath.Join(dir, "holdfast.toml")
	rewrite(t, c.ConfigPath("db1"), path, func(f *config.File) { f.Secret, f.Agent.Name = "file:secret", "" })
	write := func(name, text string) { testkit.Must(t, os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600)) }
	says := func(status int, want string, args ...string) {
		t.Helper()
		expect(t, status, want, append(args, "--config", path)...)
	}

	write("secret", agents.Secret.Reveal())
	says(1, "run 'holdfast credential' on a database host", "proxy", "--dry-run")
	says(1, "run 'holdfast credential' on a database host", "check")
	credential, _ := run(t, "credential", "--config", path)
	write(config.CredentialFile, agents.Secret.Reveal())
	says(1, "the cluster's secret will not do", "proxy", "--dry-run")
	write(config.CredentialFile, credential[:len(credential)/2])
	says(1, "cut short or altered", "proxy", "--dry-run")
	write(config.CredentialFile, credential)
	says(0, "keep the secret from the proxy's user", "proxy", "--dry-run")
	write("secret", agents.Secret.Reveal()+"x")
	says(1, "is not that of this secret", "check", "--offline")
	write("secret", credential)
	says(1, "belongs in proxy.credential", "check", "--offline")

	testkit.Must(t, os.Remove(filepath.Join(dir, "secret")))
	if output, status := run(t, "proxy", "--dry-run", "--config", path); status != 0 || strings.TrimSpace(output) != "" {
		t.Errorf("a proxy's host: %d, %s", status, output)
	}
	says(0, "is the primary", "status")
	says(0, "only a database host can check the servers", "check")
	for _, command := range [][]string{{"credential"}, {"agent", "--dry-run"}, {"switchover"}, {"member", "remove", "db3"}, {"accept-loss"}} {
		says(1, "a proxy's credential will not do", command...)
	}
}

func TestACredentialNamesItsCluster(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Engine: "builtin", Proxies: testkit.None})
	var credential *control.Credential
	testkit.Eventually(t, "the node has stored an opened epoch", func() error {
		text, _ := run(t, "credential", "--config", c.ConfigPath("db1"))
		var err error
		if credential, err = control.ParseCredential(strings.TrimSpace(text)); err == nil && credential.Binding.Cluster == "" {
			err = errors.New("the credential names no cluster")
		}
		return err
	})
	if voters := credential.Binding.Voters; len(voters) != 3 {
		t.Errorf("the credential names the voters %v", voters)
	}
	path := filepath.Join(t.TempDir(), "holdfast.toml")
	holding := func(b control.Binding) []string {
		rewrite(t, c.ConfigPath("db1"), path, func(f *config.File) { f.Proxy.Credential = config.Secret(credential.Bound(b).Text()) })
		return []string{"check", "--offline", "--config", path}
	}
	expect(t, 0, "ok: ", holding(credential.Binding)...)
	expect(t, 0, "does not name this cluster", holding(control.Binding{})...)
	expect(t, 1, "names another cluster", holding(control.Binding{Cluster: "another"})...)
}

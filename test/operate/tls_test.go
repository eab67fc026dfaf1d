package operate

import (
	"bufio"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"net/url"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// converse starts a program that answers each query with a line, and returns a check of its session.
func converse(t *testing.T, name string, args ...string) (check func(when string)) {
	cmd := testkit.Command(t, name, args...)
	in, errIn := cmd.StdinPipe()
	out, errOut := cmd.StdoutPipe()
	cmd.Stderr = cmd.Stdout
	testkit.Must(t, errors.Join(errIn, errOut, cmd.Start()))
	t.Cleanup(func() { _, _ = in.Close(), cmd.Wait() })
	lines := bufio.NewReader(out)
	ask := func(sql, want, when string) {
		fmt.Fprintln(in, sql)
		if got, err := lines.ReadString('\n'); got != want+"\n" {
			t.Fatalf("%s, %s %v said %.200q, %v", when, name, args[len(args)-1:], got, err)
		}
	}
	ask("select set_config('app.mark', 'mine:', false);", "mine:", "at first")
	return func(when string) {
		for _, copies := range []int{1, 2000, 1} { // the second takes several records
			text := strings.Repeat(rand.Text(), copies)
			ask("select current_setting('app.mark') || '"+text+"';", "mine:"+text, when)
		}
	}
}

func TestOpenSSLAndJavaKeepTheirTLSAcrossWorkers(t *testing.T) {
	t.Parallel()
	in := startInstallation(t, local.Options{Proxies: 1, Replicas: testkit.None})
	address, err := url.Parse(in.DSN(0))
	testkit.Must(t, err)
	password, _ := address.User.Password()
	psql := filepath.Join(testkit.PGBin(t, 18), "psql")
	checks := []func(string){
		converse(t, "java", "-cp", "/usr/share/java/postgresql.jar", "testdata/Ask.java", "jdbc:postgresql://"+address.Host+address.Path+"?sslmode=require", address.User.Username(), password),
		converse(t, psql, "-XAt", in.url(0, "require", "sslnegotiation=direct")),
		converse(t, psql, "-XAt", in.url(0, "require", "ssl_max_protocol_version=TLSv1.2")),
	}
	after := func(when string) {
		for _, check := range checks {
			check(when)
		}
	}
	for range 2 {
		in.killWorker()
		after("after a worker's death")
	}
	old := in.only(local.WorkerPIDs, 0)
	in.upgradeFully(0)
	ends(t, old) // so it relays nothing
	after("after an upgrade")
	in.killWorker()
	after("after the death of the upgraded worker")
}

func TestASuiteThatOnlyTheLibraryTakesIsRelayedInAnUpgrade(t *testing.T) {
	t.Parallel()
	in := startInstallation(t, local.Options{Proxies: 1, Replicas: testkit.None})
	config, err := pgx.ParseConfig(in.url(0, "require"))
	testkit.Must(t, err)
	config.TLSConfig.MaxVersion, config.TLSConfig.CipherSuites = tls.VersionTLS12, []uint16{tls.TLS_ECDHE_ECDSA_WITH_AES_128_CBC_SHA}
	conn, err := pgx.ConnectConfig(testkit.Context(t), config)
	testkit.Must(t, err)
	run(t, conn, "set app.mark = 'mine'")
	old := in.only(local.WorkerPIDs, 0)
	in.upgradeFully(0)
	if got := value(t, conn, "select current_setting('app.mark')"); got != "mine" {
		t.Errorf("the setting is %q", got)
	}
	testkit.Must(t, conn.Close(testkit.Context(t)))
	ends(t, old)
}

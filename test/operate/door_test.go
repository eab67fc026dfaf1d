package operate

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// tryLogin returns nil if the server lets the client in.
func tryLogin(t *testing.T, dsn string) error {
	conn, err := pgconn.Connect(testkit.Context(t), dsn)
	if err != nil {
		return err
	}
	return conn.Close(testkit.Context(t))
}

func awaitRefusal(t *testing.T, dsn string) {
	t.Helper()
	testkit.Eventually(t, "a direct login to be refused", func() error {
		if err := tryLogin(t, dsn); sqlState(err) != "28000" {
			return fmt.Errorf("it gave %w", err)
		}
		return nil
	})
}

// The name localhost counts as remote, so there the proxy shows its certificate.
func TestAServerAdmitsOnlyProxiesBackupsAndMonitoring(t *testing.T) {
	t.Parallel()
	for host, version := range map[string]int{"127.0.0.1": 15, "localhost": 18} {
		t.Run(host, func(t *testing.T) {
			t.Parallel()
			c := testkit.StartCluster(t, local.Options{
				Proxies: 1, Replicas: testkit.None, PGBin: testkit.PGBin(t, version),
				Configure: func(_ string, f *config.File) {
					f.Nodes[0].SQL = strings.Replace(f.Nodes[0].SQL, "127.0.0.1", host, 1)
					f.Nodes[0].Agent = strings.Replace(f.Nodes[0].Agent, "127.0.0.1", host, 1)
					f.Agent.HBA, f.Agent.Settings = []string{"host all shop,guest 127.0.0.1/32 md5"}, map[string]any{"wal_level": "logical"}
				},
			})
			node := c.PrimaryNode(t)
			run(t, testkit.Connect(t, c.DSN(0)), "create role holdfast_monitor", "create user watcher password 'secret' in role holdfast_monitor",
				"create user shop replication password 'secret'", "create user guest password 'secret'")
			direct := func(user, database string, options ...string) string {
				return dsn(t, node.DSN, user, database, options...)
			}
			pinned, watcher, guest := testkit.Connect(t, dsn(t, c.DSN(0), "shop", "")), testkit.Connect(t, direct("watcher", "postgres")), testkit.Connect(t, direct("guest", ""))
			run(t, pinned, "create temporary table kept (n int)")
			old, oldStream := testkit.Connect(t, direct("shop", "", "application_name=nightly")), testkit.Connect(t, direct("shop", "", "replication=database"))

			f, err := config.Load(c.ConfigPath(node.Name))
			testkit.Must(t, err)
			f.Agent.HBA = []string{"host all guest 127.0.0.1/32 md5"}
			text, err := f.Marshal()
			testkit.Must(t, errors.Join(err, os.WriteFile(c.ConfigPath(node.Name), text, 0o600)))
			said, _ := testkit.Command(t, testkit.Binary(t), "check", "--config", c.ConfigPath(node.Name)).CombinedOutput() // the text tells
			if text := string(said); strings.Count(text, "would be shut out") != 2 || !strings.Contains(text, `shut out: 1 of the role "shop" to the database "app" from 127.0.0.1 (application "nightly")`) {
				t.Errorf("holdfast check says:\n%s", said)
			}

			testkit.Must(t, syscall.Kill(node.AgentPID, syscall.SIGUSR2))
			testkit.Eventually(t, "the old direct sessions to end", func() error {
				for _, session := range []*pgx.Conn{old, oldStream} {
					if session.Ping(testkit.Context(t)) == nil {
						return errors.New("one goes on")
					}
				}
				return nil
			})
			run(t, pinned, "insert into kept values (1)")
			run(t, watcher, "select")
			run(t, guest, "select")
			for _, security := range []string{"sslmode=disable", "sslmode=require"} {
				for _, shut := range []string{direct("shop", "", security), direct("shop", "postgres", security),
					direct("shop", "", security, "replication=database"), direct("watcher", "", security)} {
					refused(t, shut, "28000")
				}
				testkit.Must(t, errors.Join(tryLogin(t, direct("", "", security)), tryLogin(t, direct("watcher", "postgres", security)),
					tryLogin(t, direct("shop", "", security, "replication=true"))))
			}
			testkit.Must(t, errors.Join(tryLogin(t, dsn(t, c.DSN(0), "watcher", "")), tryLogin(t, dsn(t, c.DSN(0), "shop", "", "replication=database"))))
			if host == "localhost" {
				admitsTheHostOfAProxyWithoutTLS(t, c, direct("shop", ""))
			}
		})
	}
}

func admitsTheHostOfAProxyWithoutTLS(t *testing.T, c *testkit.Cluster, direct string) {
	use := func(mode string) {
		reconfigure(t, c, func(f *config.File) { f.Proxy.BackendTLS.Mode = mode })
		signalProxy(t, c, 0, syscall.SIGHUP)
	}
	use("disable")
	testkit.Eventually(t, "the proxy's host to be admitted", func() error {
		testkit.Must(t, tryLogin(t, dsn(t, c.DSN(0), "shop", "", "replication=database"))) // each takes a new server connection
		return tryLogin(t, direct)
	})
	use("auto")
	awaitRefusal(t, direct)
}

// The relay hides the proxy's source address, so the server must admit the relay's.
func TestAProxyWithARouteThroughARelayIsAdmitted(t *testing.T) {
	t.Parallel()
	c, _ := pgtest.StartTapped(t, local.Options{Proxies: 1, Replicas: testkit.None, Configure: func(_ string, f *config.File) { f.Agent.HBA = []string{} }})
	run(t, testkit.Connect(t, c.DSN(0)), "create user shop password 'secret'")
	run(t, testkit.Connect(t, dsn(t, c.DSN(0), "shop", "")), "select txid_current()")
}

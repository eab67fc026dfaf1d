package pgtest

import (
	"fmt"
	"net/url"
	"os"
	"regexp"
	"slices"
	"strings"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// StartTapped starts a cluster whose proxies reach every server through one Tap.
func StartTapped(t testkit.T, options local.Options) (*testkit.Cluster, *Tap) {
	tap := &Tap{}
	t.Cleanup(tap.Close)
	configure := options.Configure
	options.Configure = func(member string, f *config.File) {
		if configure != nil {
			configure(member, f)
		}
		if !strings.HasPrefix(member, "proxy") {
			return
		}
		f.Routes = map[string]string{}
		for _, node := range f.Nodes {
			addr, err := tap.Listen(node.SQL)
			testkit.Must(t, err)
			f.Routes[node.SQL] = addr
		}
	}
	cluster := testkit.StartCluster(t, options)
	t.Cleanup(func() { checkNoPanic(t, cluster) })
	return cluster, tap
}

// checkNoPanic shows a proxy's crash, which its restart would otherwise push out of sight.
func checkNoPanic(t testkit.T, cluster *testkit.Cluster) {
	for _, proxy := range cluster.Info().Proxies {
		log, err := os.ReadFile(cluster.LogPath(proxy.Name))
		testkit.Must(t, err)
		if at := crash.FindIndex(log); at != nil {
			t.Fatalf("%s crashed:\n%.3000s", proxy.Name, log[at[0]:])
		}
	}
}

var crash = regexp.MustCompile(`panic|fatal error:`)

// Password is that of every role that the tests create.
const Password = "secret"

// As returns the DSN for another user.
func As(t testkit.T, dsn, user string) string {
	address, err := url.Parse(dsn)
	testkit.Must(t, err)
	address.User = url.UserPassword(user, Password)
	return address.String()
}

// Connect logs in, and disconnects when the test ends.
func Connect(t testkit.T, dsn string) *Client {
	t.Helper()
	client, err := Dial(dsn, nil)
	testkit.Must(t, err)
	t.Cleanup(client.Close)
	return client
}

// Exec runs each text as a simple Query that has to succeed, and returns the rows of the last.
func (c *Client) Exec(t testkit.T, texts ...string) (rows []string) {
	t.Helper()
	for _, text := range texts {
		replies, err := c.Must("Query " + text)
		testkit.Must(t, err)
		rows = replies.Of("DataRow")
	}
	return rows
}

// Exec is Client.Exec on a connection of its own.
func Exec(t testkit.T, dsn string, texts ...string) []string {
	t.Helper()
	client, err := Dial(dsn, nil)
	testkit.Must(t, err)
	defer client.Close()
	return client.Exec(t, texts...)
}

// Terminate ends the backends that a FROM clause finds, and waits until they are gone, and no proxy lists them.
// The server's own wait goes by a process number, which another user's process may have by then.
func (c *Client) Terminate(t testkit.T, cluster *testkit.Cluster, from string) {
	t.Helper()
	ended := c.Exec(t, "with found as materialized (select pid "+from+") select pid from found where pg_terminate_backend(pid)")
	pids := strings.Join(ended, ",")
	testkit.Eventually(t, "the backends have ended", func() error {
		if left := c.Exec(t, "select pid from pg_stat_activity where pid = any ('{"+pids+"}')"); len(left) > 0 {
			return fmt.Errorf("%s are left", left)
		}
		return nil
	})
	for _, proxy := range cluster.Info().Proxies {
		console, err := Dial(strings.Replace(proxy.DSN, "/app", "/holdfast", 1), nil)
		testkit.Must(t, err)
		testkit.Eventually(t, proxy.Name+" has noticed", func() error {
			for _, row := range console.Exec(t, "show servers") {
				if slices.Contains(ended, strings.Fields(row)[1]) {
					return fmt.Errorf("it lists %s", row)
				}
			}
			return nil
		})
		console.Close()
	}
}

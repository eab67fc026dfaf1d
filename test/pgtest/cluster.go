package pgtest

import (
	"net/url"
	"strings"

	"holdfast/internal/config"
	"holdfast/internal/local"
	"holdfast/internal/testkit"
)

// StartTapped starts a cluster whose proxies reach every server through one Tap.
func StartTapped(t testkit.T, options local.Options) (*testkit.Cluster, *Tap) {
	tap := &Tap{}
	t.Cleanup(tap.Close)
	options.Configure = func(member string, f *config.File) {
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
	return testkit.StartCluster(t, options), tap
}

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

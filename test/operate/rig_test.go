// Package operate tests what an operator does to a running cluster: the
// console, monitoring, logins, reloads and restarts of proxies.
package operate

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/shared/config"
	"holdfast/internal/tools/testkit"
)

// password is that of every user whom the tests create.
const password = "secret"

// dsn changes the user, the database and options of a URL. An empty user or database is kept.
func dsn(t *testing.T, base, user, database string, options ...string) string {
	u, err := url.Parse(base)
	testkit.Must(t, err)
	if user != "" {
		u.User = url.UserPassword(user, password)
	}
	if database != "" {
		u.Path = "/" + database
	}
	query := u.Query()
	for _, option := range options {
		name, value, _ := strings.Cut(option, "=")
		query.Set(name, value)
	}
	u.RawQuery = query.Encode()
	return u.String()
}

func console(t *testing.T, c *testkit.Cluster) *pgx.Conn {
	return testkit.Connect(t, dsn(t, c.DSN(0), "", "holdfast"))
}

func run(t *testing.T, conn *pgx.Conn, statements ...string) {
	t.Helper()
	for _, sql := range statements {
		if _, err := conn.Exec(testkit.Context(t), sql); err != nil {
			t.Fatalf("%s: %v", sql, err)
		}
	}
}

// value returns the first column of the first row, as text.
func value(t *testing.T, conn *pgx.Conn, sql string) string {
	t.Helper()
	results, err := conn.PgConn().Exec(testkit.Context(t), sql).ReadAll()
	testkit.Must(t, err)
	return string(results[0].Rows[0][0])
}

// shows waits for a row of a console view that has all the given "column=value" cells.
func shows(t *testing.T, conn *pgx.Conn, view string, cells ...string) {
	t.Helper()
	testkit.Eventually(t, fmt.Sprint(view, " to show ", cells), func() error {
		rows, _ := conn.Query(testkit.Context(t), view)
		all, err := pgx.CollectRows(rows, pgx.RowToMap)
		for _, row := range all {
			matches := true
			for _, cell := range cells {
				column, want, _ := strings.Cut(cell, "=")
				matches = matches && fmt.Sprint(row[column]) == want
			}
			if matches {
				return nil
			}
		}
		return errors.Join(err, fmt.Errorf("it has %v", all))
	})
}

func sqlState(err error) string {
	if e, ok := errors.AsType[*pgconn.PgError](err); ok {
		return e.Code
	}
	return fmt.Sprint(err)
}

// refused checks that a login fails with a SQLSTATE.
func refused(t *testing.T, dsn, code string) {
	t.Helper()
	conn, err := pgconn.Connect(testkit.Context(t), dsn)
	if err == nil {
		conn.Close(testkit.Context(t))
	}
	if sqlState(err) != code {
		t.Errorf("%s: %v, want %s", dsn, err, code)
	}
}

// get fetches a path from the first proxy.
func get(c *testkit.Cluster, path string) (status int, body string, err error) {
	return fetch(c.Info().Proxies[0].HTTP + path)
}

func fetch(page string) (status int, body string, err error) {
	response, err := http.Get(page)
	if err != nil {
		return 0, "", err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	return response.StatusCode, string(text), err
}

// serves waits until a path of the first proxy gives that status and holds that text.
func serves(t *testing.T, c *testkit.Cluster, path string, want int, text string) {
	t.Helper()
	testkit.Eventually(t, fmt.Sprintf("%s to give %d and %q", path, want, text), func() error {
		status, body, err := get(c, path)
		if err == nil && (status != want || !strings.Contains(body, text)) {
			err = fmt.Errorf("status %d: %s", status, body)
		}
		return err
	})
}

// reconfigure edits the first proxy's file.
func reconfigure(t *testing.T, c *testkit.Cluster, change func(*config.File)) {
	f, err := config.Load(c.ConfigPath("proxy1"))
	testkit.Must(t, err)
	change(f)
	text, err := f.Marshal()
	testkit.Must(t, err)
	testkit.Must(t, os.WriteFile(c.ConfigPath("proxy1"), text, 0o600))
}

func signalProxy(t *testing.T, c *testkit.Cluster, i int, signal syscall.Signal) {
	pid := c.Info().Proxies[i].PID
	if pid == 0 {
		t.Fatalf("proxy %d is not running", i)
	}
	testkit.Must(t, syscall.Kill(pid, signal))
}

// load repeats a step in several goroutines, and fails the test on any error.
type load struct {
	t    *testing.T
	done atomic.Int64
	stop func()
}

func startLoad(t *testing.T, workers int, step func(ctx context.Context, worker int) error) *load {
	l := &load{t: t}
	var stopping atomic.Bool
	var group sync.WaitGroup
	for worker := range workers {
		group.Go(func() {
			for !stopping.Load() {
				ctx, cancel := context.WithTimeout(context.Background(), testkit.Patience)
				err := step(ctx, worker)
				if cancel(); err != nil {
					t.Errorf("worker %d: %v", worker, err)
					return
				}
				l.done.Add(1)
			}
		})
	}
	l.stop = func() { stopping.Store(true); group.Wait() }
	t.Cleanup(l.stop)
	return l
}

// advance waits for n more steps.
func (l *load) advance(n int64) {
	l.t.Helper()
	target := l.done.Load() + n
	testkit.Eventually(l.t, "the load to advance", func() error {
		if l.t.Failed() {
			l.t.FailNow()
		}
		if done := l.done.Load(); done < target {
			return fmt.Errorf("%d steps of %d", done, target)
		}
		return nil
	})
}

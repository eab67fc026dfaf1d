// Package cli runs the holdfast command as a person would.
package cli

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// run returns the command's output, both streams together, and its exit status.
func run(t *testing.T, args ...string) (string, int) {
	t.Helper()
	cmd := exec.CommandContext(testkit.Context(t), testkit.Binary(t), args...)
	output, err := cmd.CombinedOutput()
	if _, exited := errors.AsType[*exec.ExitError](err); err != nil && !exited {
		t.Fatal(err)
	}
	return string(output), cmd.ProcessState.ExitCode()
}

func expect(t *testing.T, status int, want string, args ...string) {
	t.Helper()
	if output, got := run(t, args...); got != status || !strings.Contains(output, want) {
		t.Errorf("holdfast %s exited with %d and said\n%s\nwant %d and %q", strings.Join(args, " "), got, output, status, want)
	}
}

// process is a command that runs until it is stopped, at the latest when the test ends.
type process struct {
	*exec.Cmd
	log    string
	exited chan struct{}
}

func start(t *testing.T, args ...string) *process {
	t.Helper()
	p := &process{Cmd: exec.Command(testkit.Binary(t), args...), log: filepath.Join(t.TempDir(), "log"), exited: make(chan struct{})}
	log, err := os.Create(p.log)
	testkit.Must(t, err)
	defer log.Close()
	p.Stdout, p.Stderr, p.SysProcAttr = log, log, engine.ChildAttributes(syscall.SIGINT)
	testkit.Must(t, p.Start())
	go func() {
		_ = p.Wait() // ProcessState says it all
		close(p.exited)
	}()
	t.Cleanup(func() {
		if p.stop(syscall.SIGINT); t.Failed() {
			t.Logf("holdfast %s said:\n%s", args[0], p.output())
		}
	})
	return p
}

func (p *process) stop(signal syscall.Signal) int {
	_ = p.Process.Signal(signal) // it may have ended
	_ = p.Process.Signal(syscall.SIGCONT)
	<-p.exited
	return p.ProcessState.ExitCode()
}

func (p *process) output() string {
	text, _ := os.ReadFile(p.log) // start has made it
	return string(text)
}

// up runs "holdfast up" until cluster.json appears.
func up(t *testing.T, dir string, port int, flags ...string) (*process, local.Info) {
	t.Helper()
	os.Remove(filepath.Join(dir, "cluster.json")) // left by one that was killed
	p := start(t, append([]string{"up", "--dir", dir, "--port", strconv.Itoa(port)}, flags...)...)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(local.LogTails(dir, 15))
		}
	})
	return p, awaitInfo(t, dir, "the cluster is up", func(local.Info) bool { return true })
}

func awaitInfo(t *testing.T, dir, what string, ok func(local.Info) bool) (info local.Info) {
	t.Helper()
	testkit.Eventually(t, what, func() (err error) {
		if info, err = local.ReadInfo(dir); err == nil && !ok(info) {
			err = fmt.Errorf("cluster.json has %+v", info)
		}
		return err
	})
	return info
}

func execute(t *testing.T, dsn, sql string) {
	t.Helper()
	conn := testkit.Connect(t, dsn)
	defer conn.Close(testkit.Context(t))
	_, err := conn.Exec(testkit.Context(t), sql)
	testkit.Must(t, err)
}

func number(t *testing.T, dsn, sql string) (n int64) {
	t.Helper()
	conn := testkit.Connect(t, dsn)
	defer conn.Close(testkit.Context(t))
	testkit.Must(t, conn.QueryRow(testkit.Context(t), sql).Scan(&n))
	return n
}

func TestHelpAndMistakes(t *testing.T) {
	t.Parallel()
	overview, _ := run(t, "--help")
	for _, command := range []string{"up", "proxy", "agent", "status", "check", "demo", "drill", "switchover", "member", "db", "credential", "commits"} {
		if !strings.Contains(overview, "\n  "+command+" ") {
			t.Errorf("--help does not list %s", command)
		}
		expect(t, 0, "Usage:\n  holdfast "+command, command, "--help")
		expect(t, 2, "not defined: -bogus", command, "--bogus")
	}
	dir := t.TempDir()
	expect(t, 0, "holdfast ", "--version")
	expect(t, 2, `no command "start"`, "start")
	expect(t, 2, "--dir is required", "up")
	expect(t, 2, `unexpected argument "here"`, "up", "here")
	expect(t, 1, "builtin or postgres", "up", "--dir", dir, "--engine", "mysql")
	expect(t, 1, "does not hold PostgreSQL's programs", "up", "--dir", dir, "--engine", "postgres", "--pg-bin", dir)
	expect(t, 1, "no cluster is running", "status", "--dir", dir)
	expect(t, 1, "no such file", "proxy", "--config", filepath.Join(dir, "absent.toml"))

	testkit.Must(t, os.WriteFile(filepath.Join(dir, "local.json"), []byte(`{"version": 2}`), 0o600))
	expect(t, 1, "needs a newer holdfast", "up", "--dir", dir)
}

// Package loggate runs a PostgreSQL server below a parent process, the gate, for which each write to its standard error waits.
//
// The server logs a line just before each of two steps that break the quorum's promise, and the gate holds the process there:
//
//   - A commit whose wait for the standbys is cancelled goes on only once they have it. See waits.go.
//   - A standby's new WAL sender starts only once its former one cannot be counted any more. See senders.go.
//
// It also holds the call by which ALTER SYSTEM takes effect on a primary, until the agent has decided. See altersystem.go.
// It holds a logical slot's consumer likewise, before it begins. See consumers.go.
// It ends any other sender that has a standby's name. See namesakes.go.
// It renews the stamps of a primary's tablespaces. See restamp.go.
// And it notes each truncation of a table's file before it happens. See truncation.go.
//
// The gate goes by the process's title and variables, and never by the line, so the log's format, its language and what clients
// put in it do not matter. It needs no agent and no login. It ends with the server's last process. If it is killed, so is the
// postmaster, and whatever it held stays held. journal/log-gate.md has the reasons and the cost.
package loggate

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"syscall"

	"github.com/prometheus/procfs"
)

// The gate's process has one of these names. It takes the second if this host does not let it do its job.
const (
	name     = "holdfast-gate"
	idleName = "holdfast-nogate"
)

// The gate is whichever program has started the server, so that it is always there and of the same release.
func init() {
	if os.Args[0] == name {
		if err := run(os.Args[1], os.Args[2], os.Args[3:]); err != nil {
			say(err)
			os.Exit(1)
		}
		os.Exit(0)
	}
}

// say writes to the server's log.
func say(news any) { fmt.Fprintf(os.Stderr, "%s: %v\n", name, news) }

// Launch is a gate that is about to be started.
type Launch struct {
	Cmd *exec.Cmd
	// The postmaster's id comes on the gate's standard output. Any other descriptor may be one that the server must inherit.
	report, reporter *os.File
}

// Prepare puts a gate around the server's command. The caller starts Cmd, and closes the Launch.
func Prepare(server *exec.Cmd) (*Launch, error) {
	report, reporter, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	// The gate takes on the server's user by itself, since that user need not be allowed to run this program.
	uid, gid := os.Geteuid(), os.Getegid()
	if owner := server.SysProcAttr.Credential; owner != nil {
		uid, gid = int(owner.Uid), int(owner.Gid)
	}
	args := append([]string{name, strconv.Itoa(uid), strconv.Itoa(gid), server.Path}, server.Args[1:]...)
	return &Launch{&exec.Cmd{Path: "/proc/self/exe", Args: args, Env: server.Env, Dir: server.Dir, Stdout: reporter}, report, reporter}, nil
}

// Postmaster returns the id of the process that the running gate has started.
func (l *Launch) Postmaster(ctx context.Context) (pid int, err error) {
	l.reporter.Close()
	defer context.AfterFunc(ctx, l.Close)()
	if _, err := fmt.Fscanln(l.report, &pid); err != nil {
		return 0, fmt.Errorf("%s did not start the server; see the server's log: %w", name, err)
	}
	return pid, nil
}

// Close leaves the gate running.
func (l *Launch) Close() {
	l.reporter.Close()
	l.report.Close()
}

// Tend wakes that postmaster's gate if a signal has stopped it, since no process could log.
// It says why the server has no working gate, or returns "".
func Tend(postmaster int) (lack string) {
	child, err := statOf(postmaster)
	if err != nil {
		return ""
	}
	gate, _ := statOf(child.PPID) // it may be hidden from this user, and then is no gate
	if gate.State == "T" && (gate.Comm == name || gate.Comm == idleName) {
		_ = syscall.Kill(gate.PID, syscall.SIGCONT) // it may have ended
	}
	const risk = "a cancelled commit can be shown before the standbys have it, since "
	switch gate.Comm {
	case name:
		return ""
	case idleName:
		return risk + name + " cannot work on this host; server.log says why"
	}
	return risk + "the server was started without " + name + "; restart it"
}

// Above returns the id of that postmaster's gate, or zero.
func Above(postmaster int) int {
	child, _ := statOf(postmaster) // one that has gone has no parent
	if gate, _ := statOf(child.PPID); gate.Comm == name || gate.Comm == idleName {
		return gate.PID
	}
	return 0
}

func statOf(pid int) (procfs.ProcStat, error) {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return procfs.ProcStat{}, err
	}
	return process.Stat()
}

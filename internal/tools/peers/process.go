// Package peers runs other people's programs on loopback, for the tests and
// benchmarks that set Holdfast beside them: PgBouncer, HAProxy, etcd and Patroni.
package peers

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"holdfast/internal/agent/engine"
)

// startLimit bounds each wait for a program to become ready.
const startLimit = 90 * time.Second

// Process is a running program, in a process group of its own.
type Process struct {
	Log    string // the file that holds its output
	cmd    *exec.Cmd
	exited chan struct{}
}

// Start runs a program as the current user, with its output appended to log.
func Start(log string, argv ...string) (*Process, error) {
	return start(log, nil, argv)
}

// startIn writes files into dir and runs a program that owns dir. Root's
// programs run as nobody, since PostgreSQL and PgBouncer refuse root.
func startIn(dir string, files map[string]string, argv ...string) (*Process, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	owned := []string{dir}
	for name, text := range files {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			return nil, err
		}
		owned = append(owned, path)
	}
	var credential *syscall.Credential
	if os.Geteuid() == 0 {
		nobody, err := user.Lookup("nobody")
		if err != nil {
			return nil, err
		}
		uid, _ := strconv.Atoi(nobody.Uid)
		gid, _ := strconv.Atoi(nobody.Gid)
		credential = &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
		for _, path := range owned {
			if err := os.Chown(path, uid, gid); err != nil {
				return nil, err
			}
		}
	}
	return start(filepath.Join(dir, "log"), credential, argv)
}

func start(log string, credential *syscall.Credential, argv []string) (*Process, error) {
	output, err := os.OpenFile(log, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o644)
	if err != nil {
		return nil, err
	}
	defer output.Close()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Dir = filepath.Dir(log)
	cmd.Stdout, cmd.Stderr = output, output
	cmd.SysProcAttr = engine.ChildAttributes(syscall.SIGKILL)
	cmd.SysProcAttr.Credential = credential
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	p := &Process{Log: log, cmd: cmd, exited: make(chan struct{})}
	go func() {
		_ = cmd.Wait() // Await reports an early exit, with the log
		close(p.exited)
	}()
	return p, nil
}

// PID returns the process's id.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Signal sends sig to the process, unless it has exited.
func (p *Process) Signal(sig syscall.Signal) { _ = p.cmd.Process.Signal(sig) }

// Stop interrupts the process, kills it if it lingers, and waits for it.
func (p *Process) Stop() {
	p.Signal(syscall.SIGINT)
	select {
	case <-p.exited:
	case <-time.After(20 * time.Second):
		p.Kill()
	}
}

// Kill ends the process at once and waits for it.
func (p *Process) Kill() {
	p.Signal(syscall.SIGKILL)
	<-p.exited
}

// Await polls ready until it succeeds. It gives up, quoting the end of the log,
// when the process exits or takes too long.
func (p *Process) Await(ctx context.Context, ready func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, startLimit)
	defer cancel()
	for {
		err := ready(ctx)
		if err == nil {
			return nil
		}
		select {
		case <-time.After(50 * time.Millisecond):
			continue
		case <-p.exited:
		case <-ctx.Done():
		}
		log, _ := os.ReadFile(p.Log)
		return fmt.Errorf("%s is not ready: %w\n%s", p.cmd.Path, err, log[max(0, len(log)-2000):])
	}
}

// startServer is startIn for a program that is ready once it listens on port.
func startServer(ctx context.Context, port int, dir string, files map[string]string, argv ...string) (*Process, error) {
	p, err := startIn(dir, files, argv...)
	if err != nil {
		return nil, err
	}
	err = p.Await(ctx, func(ctx context.Context) error {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", loopback(port))
		if err != nil {
			return err
		}
		return conn.Close()
	})
	if err != nil {
		p.Kill()
		return nil, err
	}
	return p, nil
}

func loopback(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

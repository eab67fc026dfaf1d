package main

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/wait"
)

// A program is one application, with the traffic of its users.
type program struct {
	name, title string
	// start installs and starts it, and returns a function that logs user n in.
	start func(context.Context, *site) (login, error)
	// stored is a query for each key that its users put in the ledger, and the value that the database has.
	stored string
	// broken is a query that describes each row at odds with another, such as a wrong counter.
	broken string
}

type login func(n int) (user, error)

// A user makes one request each time it is called.
type user func() error

// A site is one installation of a program.
type site struct {
	bench *bench
	program
	name, dir, password string
	db                  url.URL
	listen              string   // the address of its web server
	env                 []string // of its processes
	runAs               *syscall.Credential
	log                 *os.File
	users               []user
	ledger              *ledger
	requests            requests
	recorder            *recorder // nil in rate mode
}

// install starts the program and logs its users in.
func (s *site) install(ctx context.Context) error {
	login, err := s.start(ctx, s)
	for n := 0; err == nil && n < s.bench.users; n++ {
		var u user
		u, err = login(n)
		s.users = append(s.users, u)
	}
	if err != nil {
		return fmt.Errorf("%s: %w; see %s", s.title, err, s.log.Name())
	}
	return nil
}

func (s *site) source(name string) string { return filepath.Join(s.bench.sources, name) }
func (s *site) tool(name string) string   { return filepath.Join(s.bench.tools, name) }
func (s *site) path(name string) string   { return filepath.Join(s.dir, name) }

func (s *site) write(name, text string) error { return os.WriteFile(s.path(name), []byte(text), 0o644) }

// at returns the URL of its database on another server.
func (s *site) at(server url.URL) *url.URL {
	db := s.db
	db.Host = server.Host
	return &db
}

// command prepares one of the program's processes, which ends with ctx, children included.
// It yields the processor to the cluster, which in production has hosts of its own.
func (s *site) command(ctx context.Context, argv ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, "nice", argv...)
	cmd.Dir, cmd.Stderr = s.dir, s.log
	cmd.Env = slices.Concat([]string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + s.dir, "LANG=C.UTF-8", "DATABASE_URL=" + s.db.String(),
		"PGHOST=" + s.db.Hostname(), "PGPORT=" + s.db.Port(), "PGDATABASE=" + s.name, "PGUSER=" + s.name, "PGPASSWORD=" + s.password,
		"PYTHONPATH=" + s.bench.sources, "DJANGO_SETTINGS_MODULE=shop.settings",
	}, s.env)
	cmd.SysProcAttr = engine.ChildAttributes(syscall.SIGKILL)
	cmd.SysProcAttr.Credential = s.runAs
	cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
	return cmd
}

// run waits for a command, and returns its output.
func (s *site) run(ctx context.Context, argv ...string) (string, error) {
	output, err := s.command(ctx, argv...).Output()
	if err != nil {
		return "", fmt.Errorf("%s: %w\n%s", argv[0], err, output)
	}
	return string(output), nil
}

func (s *site) spawn(cmd *exec.Cmd) error {
	if cmd.Stdout == nil {
		cmd.Stdout = s.log
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	s.bench.children.Go(func() { _ = cmd.Wait() }) // its users notice an early end
	return nil
}

// serve starts the web server, and waits until it listens.
func (s *site) serve(ctx context.Context, argv ...string) error {
	if err := s.spawn(s.command(ctx, argv...)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, 3*time.Minute)
	defer cancel()
	for {
		conn, err := net.Dial("tcp", s.listen)
		if err == nil {
			return conn.Close()
		}
		if wait.Sleep(ctx, 100*time.Millisecond) != nil {
			return err
		}
	}
}

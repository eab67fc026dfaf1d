package testkit

import (
	"errors"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
)

// Postgres is a bare server, with no agent or proxy.
type Postgres struct {
	Addr     string
	Password string // of the superuser postgres
	DSN      string // for that user, in the database app
	DataDir  string
	Bin      string
}

// StartPostgres runs a new server until the test ends. It takes SCRAM logins,
// and settings of the form "name=value". The test must not depend on fsync.
func StartPostgres(t T, version int, settings ...string) *Postgres {
	t.Helper()
	p := newPostgres(t, PGBin(t, version))
	passwordFile := filepath.Join(filepath.Dir(p.DataDir), "password")
	Must(t, os.WriteFile(passwordFile, []byte(p.Password), 0o644))
	Must(t, os.Chmod(passwordFile, 0o644))
	p.run(t, "initdb", "-D", p.DataDir, "-U", "postgres", "--pwfile", passwordFile, "-A", "scram-sha-256",
		"-E", "UTF8", "--no-locale", "--no-sync", "--wal-segsize=1")
	p.start(t, settings)
	conn := Connect(t, p.URL("postgres"))
	_, err := conn.Exec(Context(t), "set synchronous_commit = local")
	Must(t, err)
	_, err = conn.Exec(Context(t), "create database app")
	Must(t, err)
	Must(t, conn.Close(Context(t)))
	return p
}

// StartStandby clones the server and streams from it, under that application_name.
func (p *Postgres) StartStandby(t T, name string, settings ...string) *Postgres {
	t.Helper()
	standby := newPostgres(t, p.Bin)
	standby.run(t, "pg_basebackup", "-D", standby.DataDir, "-d", p.DSN+"?application_name="+name, "-R", "-c", "fast", "--no-sync")
	standby.start(t, settings)
	return standby
}

// URL is DSN for another database.
func (p *Postgres) URL(database string) string {
	return "postgres://postgres:" + p.Password + "@" + p.Addr + "/" + database
}

// Kill ends the server as a crash would.
func (p *Postgres) Kill() { local.KillServer(p.DataDir) }

func newPostgres(t T, bin string) *Postgres {
	t.Helper()
	dir := Dir(t)
	if owner := serverUser(t); owner != nil {
		Must(t, os.Chown(dir, int(owner.Uid), int(owner.Gid)))
	}
	p := &Postgres{Addr: Addr(Ports(t, 1)), Password: "test-password", DataDir: filepath.Join(dir, "data"), Bin: bin}
	p.DSN = p.URL("app")
	return p
}

// serverUser returns nil unless we are root, whom PostgreSQL refuses.
func serverUser(t T) *syscall.Credential {
	t.Helper()
	if os.Geteuid() != 0 {
		return nil
	}
	u, err := user.Lookup("postgres")
	Must(t, err)
	uid, err := strconv.Atoi(u.Uid)
	Must(t, err)
	gid, err := strconv.Atoi(u.Gid)
	Must(t, err)
	return &syscall.Credential{Uid: uint32(uid), Gid: uint32(gid)}
}

// asServer makes cmd run as the server's user.
func asServer(t T, cmd *exec.Cmd) *exec.Cmd {
	cmd.Dir, cmd.SysProcAttr = "/", engine.ChildAttributes(syscall.SIGQUIT)
	cmd.SysProcAttr.Credential = serverUser(t)
	return cmd
}

func (p *Postgres) run(t T, program string, args ...string) {
	t.Helper()
	if output, err := asServer(t, Command(t, filepath.Join(p.Bin, program), args...)).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", program, err, output)
	}
}

func (p *Postgres) start(t T, settings []string) {
	t.Helper()
	args := []string{"-D", p.DataDir, "-h", "127.0.0.1", "-p", p.Addr[len("127.0.0.1:"):], "-k", "", "-F", "-c", "shared_buffers=32MB"}
	for _, s := range settings {
		args = append(args, "-c", s)
	}
	log, err := os.Create(filepath.Join(filepath.Dir(p.DataDir), "server.log"))
	Must(t, err)
	defer log.Close()
	cmd := asServer(t, exec.Command(filepath.Join(p.Bin, "postgres"), args...))
	cmd.Stdout, cmd.Stderr = log, log
	Must(t, cmd.Start())
	exited := make(chan struct{})
	go func() {
		_ = cmd.Wait() // its log says why
		close(exited)
	}()
	t.Cleanup(func() {
		// SIGQUIT lets it give back its shared memory.
		_ = cmd.Process.Signal(syscall.SIGQUIT)
		_ = cmd.Process.Signal(syscall.SIGCONT)
		<-exited
		local.FreeSegment(p.DataDir) // if it was killed
	})
	ctx := Context(t)
	Eventually(t, "PostgreSQL takes connections", func() error {
		select {
		case <-exited:
			text, _ := os.ReadFile(log.Name())
			t.Fatalf("PostgreSQL ended:\n%s", text)
		default:
		}
		conn, err := pgconn.Connect(ctx, p.URL("postgres"))
		if err != nil {
			return err
		}
		return conn.Close(ctx)
	})
}

// Patient configures a cluster not to replace its primary over a pause that a busy machine makes longer, such as an agent's restart.
func Patient(_ string, f *config.File) { f.Agent.FailureTimeout.Duration = 5 * time.Second }

// AwaitSenders configures a cluster to wait for stopped senders of WAL for longer than a proxy holds
// a statement. Otherwise a test that is slow to resume them meets a failover, or a new sender.
func AwaitSenders(member string, f *config.File) {
	Patient(member, f) // the log may stand still for three times as long
	if f.Agent.Settings == nil {
		f.Agent.Settings = map[string]any{}
	}
	f.Agent.Settings["wal_receiver_timeout"] = 0
}

// StopSenders stops the senders of WAL that match a condition on the
// pg_stat_replication of the server at dsn, until resume. See AwaitSenders.
func StopSenders(t T, dsn, condition string) (resume func()) {
	t.Helper()
	conn := Connect(t, dsn)
	defer conn.Close(Context(t))
	var senders []int
	Must(t, conn.QueryRow(Context(t), "select array_agg(pid) from pg_stat_replication where "+condition).Scan(&senders))
	if len(senders) == 0 {
		t.Fatalf("no sender of WAL has %s", condition)
	}
	// A sender may be on its way out, as after a restart of the agent. The one that replaces it must stop too.
	for i, pid := range senders {
		if err := stopAtRest(pid); errors.Is(err, syscall.ESRCH) {
			resumeAll(senders[:i])
			Eventually(t, "the sender is replaced", func() error {
				var n int
				err := conn.QueryRow(Context(t), "select count(*) from pg_stat_replication where pid <> $1 and ("+condition+")", pid).Scan(&n)
				if err == nil && n < len(senders) {
					err = errors.New("it is not")
				}
				return err
			})
			return StopSenders(t, dsn, condition)
		} else {
			Must(t, err)
		}
	}
	return func() { resumeAll(senders) }
}

func resumeAll(pids []int) {
	for _, pid := range pids {
		_ = syscall.Kill(pid, syscall.SIGCONT) // one that was killed meanwhile needs none
	}
}

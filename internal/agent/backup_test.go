package agent_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent"
	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// vault is a folder of PostgreSQL's user, for an archive, a backup and what is restored from them.
type vault struct {
	t        *testing.T
	dir, bin string
	port     int
}

func newVault(t *testing.T, version int) *vault {
	v := &vault{t: t, dir: testkit.Dir(t), bin: testkit.PGBin(t, version), port: testkit.Ports(t, 1)}
	if os.Geteuid() == 0 {
		run(t, "chown", "postgres", v.dir)
	}
	v.shell("mkdir archive")
	return v
}

func (v *vault) path(name string) string { return filepath.Join(v.dir, name) }

// shell runs a script as the server's user, with the variables that the manual's have.
func (v *vault) shell(script string) {
	v.t.Helper()
	args := []string{
		"env", "-C", v.dir, "PATH=" + v.bin + ":" + os.Getenv("PATH"), "ARCHIVE=" + v.path("archive"), "BACKUP=" + v.path("backup"),
		"DATA=" + v.path("restored"), "PGPORT=" + strconv.Itoa(v.port), "sh", "-ec", script,
	}
	if os.Geteuid() == 0 {
		args = append([]string{"runuser", "-u", "postgres", "--"}, args...)
	}
	run(v.t, args[0], args[1:]...)
}

// found starts a cluster of one on what has been restored.
func (v *vault) found() (addr string, stop func()) {
	port := testkit.Ports(v.t, 4)
	self := agent.Member{
		Name: "seed", SQLAddr: testkit.Addr(port), AgentAddr: testkit.Addr(port + 1), EtcdPeerAddr: testkit.Addr(port + 2), EtcdClientAddr: testkit.Addr(port + 3),
	}
	return self.SQLAddr, runAgent(v.t, agent.Config{
		Secret: "another cluster's secret", Name: "seed", Members: []agent.Member{self}, Dir: testkit.Dir(v.t), DataDir: v.path("restored"), Adopt: true, PGBin: v.bin,
	})
}

// scripts returns the first few under a heading of a page of the manual.
func scripts(t *testing.T, page, heading string, n int) (found []string) {
	text, err := os.ReadFile("../../docs/" + page)
	testkit.Must(t, err)
	_, section, _ := strings.Cut(string(text), heading)
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllStringSubmatch(section, n) {
		found = append(found, match[1])
	}
	if len(found) != n {
		t.Fatalf("the section has the scripts %q", found)
	}
	return found
}

// manual returns the scripts of the manual's section on restoring a backup.
func manual(t *testing.T) (prepare, start string) {
	found := scripts(t, "backups.md", "## Restoring a backup", 2)
	return found[0], found[1]
}

// ask is for a server that may be down.
func ask(t *testing.T, dsn, sql string) (answer string, err error) {
	conn, err := pgx.Connect(testkit.Context(t), dsn)
	if err != nil {
		return "", err
	}
	defer conn.Close(testkit.Context(t))
	err = conn.QueryRow(testkit.Context(t), "select coalesce(("+sql+")::text, '')", pgx.QueryExecModeSimpleProtocol).Scan(&answer)
	return answer, err
}

func awaitAnswer(t *testing.T, dsn, sql, want string) {
	t.Helper()
	testkit.Eventually(t, sql+" gives "+want, func() error {
		got, err := ask(t, dsn, sql)
		if err == nil && got != want {
			err = errors.New("it gives " + got)
		}
		return err
	})
}

func direct(t *testing.T, dsn string, statements ...string) {
	t.Helper()
	conn := testkit.Connect(t, dsn)
	defer conn.Close(testkit.Context(t))
	for _, sql := range statements {
		_, err := conn.Exec(testkit.Context(t), sql)
		testkit.Must(t, err)
	}
}

// at is the URL with another address.
func at(dsn, addr string) string { return regexp.MustCompile(`@[^/]*`).ReplaceAllString(dsn, "@"+addr) }

func withSettings(settings map[string]string) func(string, *config.File) {
	return func(member string, f *config.File) {
		patient(member, f)
		if f.Agent.Settings == nil {
			f.Agent.Settings = map[string]any{}
		}
		for name, value := range settings {
			f.Agent.Settings[name] = value
		}
	}
}

// failOverWithBacklog loses the primary for good while the archive is far behind, just
// after it has taken files that nobody else knows of. It returns once the archive has caught up.
func (r *rig) failOverWithBacklog(v *vault, push string) {
	t, old := r.t, r.PrimaryNode(r.t)
	v.shell("touch closed")
	r.exec("create table bulk as select repeat('x', 1000) from generate_series(1, 6000)")
	r.write()
	r.powerOff(old.Name)
	owed, err := filepath.Glob(filepath.Join(old.DataDir, "pg_wal/archive_status/0000000200*.ready"))
	if err != nil || len(owed) < 4 {
		t.Fatalf("the old primary owed the archive only %v (error: %v)", owed, err)
	}
	for _, path := range owed[:2] {
		name := strings.TrimSuffix(filepath.Base(path), ".ready")
		v.shell("cd " + old.DataDir + "; " + strings.NewReplacer("%f", name, "%p", "pg_wal/"+name).Replace(push))
	}
	v.shell("rm closed")
	r.awaitEpochAfter(2)
	r.write()
	primary := r.PrimaryNode(t)
	last, err := ask(t, primary.DSN, "pg_walfile_name(pg_switch_wal())")
	testkit.Must(t, err)
	awaitAnswer(t, primary.DSN, "select bool_or(name = '"+last+".done') from pg_ls_archive_statusdir()", "true")
	// A command that refuses what it has leaves it to the operator to look, and to say so.
	testkit.Eventually(t, "the files that were there already are marked", func() error {
		if strings.Contains(push, "test ! -f") {
			v.shell("cd " + primary.DataDir + "/pg_wal; for f in 00000002*; do if cmp -s $f $ARCHIVE/$f; then touch archive_status/$f.done; fi; done")
		}
		kept, err := ask(t, primary.DSN, "select pg_walfile_name(restart_lsn + 1) from pg_replication_slots where slot_name = 'holdfast_archive'")
		if err == nil && kept <= last {
			err = fmt.Errorf("the log is kept from %s", kept)
		}
		return err
	})
	awaitAnswer(t, primary.DSN, "select bool_and(name like '%.done') and bool_or(name = '"+last+".done') from pg_ls_archive_statusdir()", "true")
}

func TestABackupIsRestoredToTheLastRowAfterAFailover(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		v := newVault(t, version)
		push := fmt.Sprintf("test ! -f %[1]s/%%f && cp %%p %[1]s/%%f", v.path("archive"))
		r := slotRig(t, version, local.Options{Configure: withSettings(map[string]string{
			"archive_mode": "on", "archive_command": "test ! -e " + v.path("closed") + " && " + push,
		})})
		source := r.Standbys(t)[0]
		if version == 15 {
			source = r.PrimaryNode(t)
		}
		r.Healthy(t)
		v.shell("pg_basebackup -d '" + source.DSN + "' -D backup -c fast --no-sync")
		r.failOverWithBacklog(v, push)
		r.Stop()
		rows := strconv.Itoa(len(r.acknowledged))
		prepare, start := manual(t)

		found := func() {
			addr, stop := v.found()
			awaitAnswer(t, at(source.DSN, addr), "select count(*) from t where not pg_is_in_recovery()", rows)
			direct(t, at(source.DSN, addr), "insert into t values (-1)")
			stop()
			v.shell("rm -r restored")
		}
		v.shell(prepare)
		found()

		t.Cleanup(func() { local.KillServer(v.path("restored")) })
		v.shell(prepare + "echo \"unix_socket_directories = ''\" >>restored/postgresql.conf\n" + start)
		awaitAnswer(t, at(source.DSN, testkit.Addr(v.port)), "select count(*) from t where not pg_is_in_recovery()", rows)
		v.shell("pg_ctl stop -D restored")
		found()
	})
}

func TestADumpIsRestoredIntoAClusterThatThenFailsOver(t *testing.T) {
	r := newRig(t, 15, local.Options{})
	old := startRig(t, 15, local.Options{Replicas: testkit.None})
	r.exec("drop table t")
	password := func(r *rig) string {
		cfg, err := pgx.ParseConfig(r.DSN(0))
		testkit.Must(t, err)
		return cfg.Password
	}
	old.write()
	dsn := strings.Replace(old.DSN(0), password(old), password(r), 1)
	old.exec("alter role postgres password '" + password(r) + "'")
	script := scripts(t, "backups.md", "## Restoring a dump", 1)[0]
	newVault(t, 15).shell("export PGPASSWORD='" + password(r) + "'; OLD='" + dsn + "'; NEW='" + r.DSN(0) + "'\n" + script)
	r.acknowledged = old.acknowledged
	r.next.Store(old.next.Load())
	old.Stop()

	epoch, primary := r.epoch(), r.PrimaryNode(t).Name
	r.powerOff(primary)
	r.awaitEpochAfter(epoch)
	r.powerOn(primary)
	r.audit()
}

func TestAMajorUpgradeGoesAsTheManualSays(t *testing.T) {
	r := newRig(t, 15, local.Options{Replicas: testkit.None, Configure: withSettings(map[string]string{"wal_level": "logical"})})
	r.write()
	r.exec("select pg_create_logical_replication_slot('feed', 'pgoutput')")
	// PostgreSQL 15.20 gives each column the option pg_attver, which 18.6 refuses, and the tests do not choose their minor releases.
	r.exec("update pg_attribute set attoptions = null where attrelid = 't'::regclass")
	r.exec("alter system set work_mem = '7MB'")
	old, v := r.PrimaryNode(t), newVault(t, 18)
	r.Stop()
	t.Cleanup(func() { local.KillServer(old.DataDir) })
	if os.Geteuid() != 0 { // the rule for the socket is peer, and the tests' user is not called postgres
		testkit.Must(t, os.WriteFile(filepath.Join(old.DataDir, "pg_hba.conf"), []byte("local all all trust\n"), 0o600))
	}
	v.shell(fmt.Sprintf("OLD_BIN=%s OLD_DATA=%s NEW_BIN=%s; export TZ=Asia/Tokyo PGPORTOLD=$PGPORT PGPORTNEW=$PGPORT\n", testkit.PGBin(t, 15), old.DataDir, v.bin) +
		scripts(t, "major-upgrade.md", "## By hand", 1)[0])
	addr, _ := v.found()
	awaitAnswer(t, at(old.DSN, addr), "select count(*) from t where not pg_is_in_recovery()", "5")
	awaitAnswer(t, at(old.DSN, addr), "current_setting('timezone') || current_setting('work_mem')", "UTC7MB")
}

func TestAPlannedStopLeavesEveryCommitInTheArchive(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGINT, syscall.SIGTERM} {
		t.Run(signal.String(), func(t *testing.T) {
			v := newVault(t, 18)
			r := newRig(t, 18, local.Options{Configure: withSettings(map[string]string{"archive_mode": "on", "archive_command": "cp %p " + v.path("archive/%f")})})
			r.Healthy(t)
			primary := r.PrimaryNode(t)
			v.shell("pg_basebackup -d '" + primary.DSN + "' -D backup -c fast --no-sync")
			r.write()
			nodes := r.Info().Nodes
			for _, n := range nodes {
				testkit.Must(t, errors.Join(r.Hold(n.Name), syscall.Kill(n.AgentPID, signal)))
			}
			testkit.Eventually(t, "the agents have ended", func() error {
				if slices.ContainsFunc(nodes, func(n local.NodeInfo) bool { return syscall.Kill(n.AgentPID, 0) == nil }) {
					return errors.New("not all")
				}
				return nil
			})
			prepare, start := manual(t)
			t.Cleanup(func() { local.KillServer(v.path("restored")) })
			v.shell(prepare + "echo \"unix_socket_directories = ''\" >>restored/postgresql.conf\n" + start)
			awaitAnswer(t, at(primary.DSN, testkit.Addr(v.port)), "select count(*) from t where not pg_is_in_recovery()", "5")
			v.shell("pg_ctl stop -D restored -m immediate")
		})
	}
}

// Debian's pgBackRest knows no later release than 15.
func TestPgBackRestRestoresToTheLastRowAfterAFailover(t *testing.T) {
	t.Parallel()
	v := newVault(t, 15)
	tool := fmt.Sprintf("pgbackrest --no-config --stanza=app --repo1-path=%s --log-level-file=off --lock-path=%s", v.path("archive"), v.path("locks"))
	push := tool + " --pg1-path=$PWD archive-push %p"
	r := slotRig(t, 15, local.Options{Configure: withSettings(map[string]string{
		"archive_mode": "on", "archive_command": "test ! -e " + v.path("closed") + " && " + push, "unix_socket_directories": v.dir,
	})})
	primary := r.PrimaryNode(t)
	cfg, err := pgx.ParseConfig(primary.DSN)
	testkit.Must(t, err)
	server := fmt.Sprintf("PGPASSWORD=%s %s --pg1-path=%s --pg1-socket-path=%s --pg1-port=%d --pg1-user=postgres", cfg.Password, tool, primary.DataDir, v.dir, cfg.Port)
	if os.Geteuid() != 0 { // the agent's rule for the socket is peer
		r.exec("do $$begin execute format('create role %I superuser login', " + "'" + os.Getenv("USER") + "'); end$$")
		server = strings.Replace(server, " --pg1-user=postgres", "", 1)
	}
	v.shell(server + " stanza-create; " + server + " backup --start-fast --compress-type=none")
	r.failOverWithBacklog(v, push)
	r.Stop()
	_, start := manual(t)
	t.Cleanup(func() { local.KillServer(v.path("restored")) })
	v.shell(tool + " --pg1-path=$DATA restore; echo \"unix_socket_directories = ''\" >>restored/postgresql.conf\n" + start)
	awaitAnswer(t, at(primary.DSN, testkit.Addr(v.port)), "select count(*) from t where not pg_is_in_recovery()", strconv.Itoa(len(r.acknowledged)))
	v.shell("pg_ctl stop -D restored -m immediate")
}

func TestAServerThatWasCopiedLateArchivesTheBacklogOfTheOthers(t *testing.T) {
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		v := newVault(t, version)
		r := slotRig(t, version, local.Options{Configure: withSettings(map[string]string{
			"archive_mode": "on", "archive_library": "basic_archive", "basic_archive.archive_directory": v.path("archive"),
			"wal_keep_size": "2MB", "min_wal_size": "2MB",
		})})
		r.Healthy(t)
		old, standbys := r.PrimaryNode(t), r.Standbys(t)
		v.shell("pg_basebackup -d '" + old.DSN + "' -D backup -c fast --no-sync")
		v.shell("chmod 0 archive")
		r.exec("create table bulk as select repeat('x', 1000) from generate_series(1, 10000)")
		direct(t, old.DSN, "checkpoint", "select pg_switch_wal()", "checkpoint")
		r.write()
		awaitAnswer(t, standbys[1].DSN, "select count(*) from t", "5")
		direct(t, standbys[1].DSN, "checkpoint") // which would remove that log

		late := standbys[0]
		r.powerOff(late.Name)
		testkit.Must(t, os.RemoveAll(late.DataDir))
		r.powerOn(late.Name)
		r.awaitLog(late.Name, "caught up", 2)
		r.Healthy(t)
		testkit.Must(t, r.Switchover(r.ctx(), late.Name))
		r.powerOff(old.Name)
		v.shell("chmod 700 archive")
		r.write()
		last, err := ask(t, late.DSN, "pg_walfile_name(pg_switch_wal())")
		testkit.Must(t, err)
		testkit.Eventually(t, "the archive has caught up", func() error {
			pid, _ := ask(t, late.DSN, "select pid from pg_stat_activity where backend_type = 'archiver'")
			if archiver, err := strconv.Atoi(pid); err == nil {
				_ = syscall.Kill(archiver, syscall.SIGUSR1) // it would sleep for a minute after a failure
			}
			if at, err := ask(t, late.DSN, "select pg_walfile_name(restart_lsn + 1) from pg_replication_slots where slot_name = 'holdfast_archive'"); at <= last {
				return errors.Join(err, errors.New("it lacks "+at))
			}
			return nil
		})
		prepare, start := manual(t)
		t.Cleanup(func() { local.KillServer(v.path("restored")) })
		v.shell(prepare + "echo \"unix_socket_directories = ''\" >>restored/postgresql.conf\n" + start)
		awaitAnswer(t, at(old.DSN, testkit.Addr(v.port)), "select count(*) from t where not pg_is_in_recovery()", "10")
		v.shell("pg_ctl stop -D restored -m immediate")
	})
}

// slotRig is newRig for a test that is parallel already.
func slotRig(t *testing.T, version int, o local.Options) *rig {
	t.Helper()
	slots <- struct{}{}
	t.Cleanup(func() { <-slots })
	return startRig(t, version, o)
}

// Between one node's copy and its rename, another begins the same file and loses power.
func TestTheManualsArchiveCommandIsNotSpoiltByAnotherNodes(t *testing.T) {
	text, err := os.ReadFile("../../docs/backups.md")
	testkit.Must(t, err)
	command := regexp.MustCompile(`(?m)^archive_command = "(.*)"$`).FindSubmatch(text)[1]
	command = []byte(strings.NewReplacer("/archive", "archive", "%p", "segment", "%f", "segment").Replace(string(command)))
	newVault(t, 18).shell(fmt.Sprintf(`echo whole >segment
		sync() { (cp() { echo half >"$2"; exit; }; %[1]s); }
		%[1]s
		cmp segment archive/segment`, command))
}

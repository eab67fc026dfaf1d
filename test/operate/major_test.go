package operate

import (
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/config"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// contentOf hashes the names and contents of a folder's files.
func contentOf(t *testing.T, dir string) string {
	sum := sha256.New()
	testkit.Must(t, filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if err != nil || !e.Type().IsRegular() {
			return err
		}
		text, err := os.ReadFile(path)
		fmt.Fprint(sum, path, sha256.Sum256(text))
		return err
	}))
	return fmt.Sprintf("%x", sum.Sum(nil))
}

func TestAMajorUpgradeIsRehearsedDoneAndUndone(t *testing.T) {
	t.Parallel()
	newBin := testkit.PGBin(t, 18)
	c := testkit.StartCluster(t, local.Options{Proxies: 1, Configure: func(member string, f *config.File) {
		testkit.Patient(member, f)
		f.Agent.Settings = map[string]any{"shared_preload_libraries": "pg_stat_statements"}
	}})
	upgrade := func(node, want string, flags ...string) string {
		t.Helper()
		output, err := testkit.Command(t, testkit.Binary(t), append([]string{"pg-upgrade", "--config", c.ConfigPath(node)}, flags...)...).CombinedOutput()
		if want, fails := strings.CutPrefix(want, "!"); fails != (err != nil) || !strings.Contains(string(output), want) {
			t.Fatalf("%s %v: %v\n%s", node, flags, err, output)
		}
		return string(output)
	}
	restart := func(bin string) {
		c.Stop()
		c.Options.PGBin = bin
		c = testkit.StartCluster(t, c.Options)
	}
	const state = `select concat_ws(' ', current_setting('server_version_num')::int / 10000, (select count(*) from orders), (select count(*) from cache),
		(select relpersistence from pg_class where relname = 'cache'), current_setting('work_mem'), current_setting('timezone'), current_setting('lock_timeout'),
		(select p from pairs), (select string_agg(o, ' ' order by o) from pg_attribute, unnest(attoptions) o where o !~ '^pg_attver'))`
	has := func(want string) {
		t.Helper()
		if got := value(t, testkit.Connect(t, dsn(t, c.DSN(0), "clerk", "")), state); got != want {
			t.Fatalf("the cluster has %q, and not %q", got, want)
		}
	}
	owner := testkit.Connect(t, c.DSN(0))
	run(t, owner, "create table orders as select generate_series(1, 1000) as id", "create unlogged table cache as select 1 as k", "create table old (p regproc)",
		"create user clerk password 'secret' in role pg_read_all_data", "alter role clerk set lock_timeout = '3s'",
		"alter system set work_mem = '7MB'", "alter system set timezone = 'Asia/Tokyo'", "alter system set vacuum_defer_cleanup_age = 0", "select pg_reload_conf()",
		"create type pair as (a int, b text)", "create table pairs as select (1, 'x')::pair as p, ''::tsvector as words", "alter type pair drop attribute a, add attribute c int",
		"alter table pairs alter p set (n_distinct = 5)", "create index on pairs using gist (words tsvector_ops (siglen = 100))", `create database "other's"`)
	primary := c.PrimaryNode(t)
	other, err := pgx.ParseConfig(c.DSN(0))
	testkit.Must(t, err)
	other.Database = "other's"
	testkit.Must(t, pgnode.Once(t.Context(), other, "create table elsewhere (n int)"))

	upgrade(primary.Name, "!stop the agents first", "--new-bin", newBin)
	upgrade(primary.Name, "!vacuum_defer_cleanup_age", "--new-bin", newBin, "--rehearse")
	run(t, owner, "alter system reset vacuum_defer_cleanup_age")

	// A failure changes nothing.
	c.Stop()
	before := contentOf(t, primary.DataDir)
	upgrade(primary.Name, "!reg* data types", "--new-bin", newBin)
	if contentOf(t, primary.DataDir) != before {
		t.Fatal("the old database has changed")
	}
	restart(c.Options.PGBin)
	run(t, testkit.Connect(t, c.DSN(0)), "drop table old")
	primary, standbys := c.PrimaryNode(t), c.Standbys(t)
	upgrade(primary.Name, "The rehearsal succeeded", "--new-bin", newBin, "--rehearse")
	has("15 1000 1 u 7MB Asia/Tokyo 3s (x,) n_distinct=5 siglen=100")

	c.Stop()
	upgrade(standbys[0].Name, "!was a standby", "--new-bin", newBin)
	// A run that is killed leaves a server on its copy.
	before = contentOf(t, primary.DataDir)
	killed := testkit.Command(t, testkit.Binary(t), "pg-upgrade", "--config", c.ConfigPath(primary.Name), "--new-bin", newBin)
	progress, err := killed.StderrPipe()
	testkit.Must(t, errors.Join(err, killed.Start()))
	for lines := bufio.NewScanner(progress); lines.Scan() && !strings.HasPrefix(lines.Text(), "checking"); {
	}
	if err := errors.Join(killed.Process.Kill(), killed.Wait()); !strings.Contains(fmt.Sprint(err), "killed") || contentOf(t, primary.DataDir) != before {
		t.Fatalf("the old database has changed, or the run was not killed: %v", err)
	}
	said := upgrade(primary.Name, "The database is upgraded", "--new-bin", newBin)
	if again := upgrade(primary.Name, "The database is upgraded", "--new-bin", newBin); !strings.HasSuffix(said, again) {
		t.Fatalf("it said\n%s\nand then\n%s", said, again)
	}
	timeline := regexp.MustCompile(`--standby-of (\d+)`).FindStringSubmatch(said)[1]
	upgrade(standbys[0].Name, "!was not the last primary", "--new-bin", newBin, "--standby-of", "1")
	for _, n := range standbys {
		upgrade(n.Name, "will copy", "--new-bin", newBin, "--standby-of", timeline)
	}
	oldBin := c.Options.PGBin
	restart(newBin)
	has("18 1000 1 u 7MB Asia/Tokyo 3s (x,) n_distinct=5 siglen=100")
	run(t, testkit.Connect(t, c.DSN(0)), "insert into orders values (0)")

	c.Stop()
	for _, n := range append(standbys, primary) {
		upgrade(n.Name, "The old files are back", "--undo")
	}
	restart(oldBin)
	has("15 1000 1 u 7MB Asia/Tokyo 3s (x,) n_distinct=5 siglen=100")
}

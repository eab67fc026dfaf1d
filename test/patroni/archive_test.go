package patroni

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/peers"
	"holdfast/internal/tools/testkit"
)

func (r *rig) fillSegment(app *pgx.Conn, primary *peers.PatroniMember) string {
	r.run(app, "insert into t values (1)")
	name := answer(testkit.Context(r), testkit.Connect(r, primary.URL.String()), "select pg_walfile_name(pg_switch_wal())")
	r.run(app, "insert into t values (2)")
	return name
}

func TestANewPrimaryArchivesWhatTheLastHadNot(t *testing.T) {
	archive := testkit.Dir(t)
	testkit.Must(t, os.Chmod(archive, 0o777))
	full := filepath.Join(archive, "full")
	r := startWith(t, peers.Object{
		"archive_mode": "on", "archive_command": strings.ReplaceAll("test ! -e DIR/full && test ! -e DIR/%f && cp %p DIR/%f.new && mv DIR/%f.new DIR/%f", "DIR", archive),
	})
	app := testkit.Connect(t, r.dsns[0])
	r.run(app, "create table t (id int)")

	old, epoch := r.primary(), r.healthy().Epoch
	first := r.fillSegment(app, old)
	position, err := cluster.ParseLSN(answer(testkit.Context(t), testkit.Connect(t, old.URL.String()), "select pg_current_wal_lsn()::text"))
	testkit.Must(t, err)
	for _, m := range r.patroni.Members {
		testkit.Eventually(t, m.Name+" to know that the archive has "+first, func() error {
			var stored struct {
				Watermark struct{ Unarchived struct{ From cluster.LSN } }
			}
			text, err := os.ReadFile(filepath.Join(r.dir, "agent-"+m.Name, "watermark.json"))
			if err = errors.Join(err, json.Unmarshal(text, &stored)); err == nil && stored.Watermark.Unarchived.From>>24 < position>>24 {
				return errors.New(string(text))
			}
			return err
		})
	}
	testkit.Must(t, os.WriteFile(full, nil, 0o644))
	left := []string{r.fillSegment(app, old), r.fillSegment(app, old)}
	local.KillServer(old.DataDir)
	r.awaitEpochAfter(epoch)
	heir := r.primary()
	testkit.Eventually(t, "holdfast check to name the backlog", func() error {
		output, err := testkit.Command(t, r.binary, "check", "--config", r.path(heir.Name, ".toml")).CombinedOutput()
		if heir != old && !strings.Contains(string(output), "an earlier primary may not have archived") {
			return errors.Join(err, errors.New(string(output)))
		}
		return nil
	})

	if heir != old { // its slot would end with its agent
		r.await(testkit.Connect(t, heir.URL.String()), "select count(*)::text from pg_ls_dir('pg_wal/holdfast_backlog', true, false) name where name = '"+left[0]+"'", "1")
	}

	// The debt outlives a second change of primary, to one that takes an archived file for its own debt, as a former primary can.
	for _, m := range r.patroni.Members {
		if m != heir {
			testkit.Must(t, os.WriteFile(filepath.Join(m.DataDir, "pg_wal", "archive_status", first+".ready"), nil, 0o644))
		}
	}
	left, epoch = append(left, r.fillSegment(app, heir)), r.healthy().Epoch
	testkit.Must(t, r.rest(heir, http.MethodPost, "/switchover", fmt.Sprintf(`{"leader": %q}`, heir.Name)))
	r.awaitEpochAfter(epoch)
	testkit.Must(t, os.Remove(full))
	for _, name := range append(left, r.fillSegment(app, r.primary()), "00000002.history") {
		testkit.Eventually(t, "the archive to have "+name, func() error {
			_, err := os.Stat(filepath.Join(archive, name))
			return err
		})
	}
}

func TestALibraryArchivesABacklogBeyondWalKeepSize(t *testing.T) {
	archive := testkit.Dir(t)
	testkit.Must(t, os.Chmod(archive, 0o777))
	r := startWith(t, peers.Object{"archive_mode": "on", "archive_library": "basic_archive", "basic_archive.archive_directory": archive, "wal_keep_size": "16MB"})
	old, epoch := r.primary(), r.healthy().Epoch
	app := testkit.Connect(t, r.dsns[0])
	r.run(app, "create table t (id int)")
	servers := map[*peers.PatroniMember]*pgx.Conn{}
	for _, m := range r.patroni.Members {
		servers[m] = testkit.Connect(t, m.URL.String())
		r.await(servers[m], "select count(*)::text from pg_replication_slots where slot_name = 'holdfast_archive'", "1")
	}

	// The archive refuses the next segment for good, which stops this archiver and must not stop its successor.
	r.run(app, "insert into t values (0)")
	refused := answer(testkit.Context(t), servers[old], "select pg_walfile_name(pg_current_wal_lsn())")
	testkit.Must(t, os.WriteFile(filepath.Join(archive, refused), nil, 0o644))
	var left []string
	for range 4 {
		left = append(left, r.fillSegment(app, old))
	}
	r.run(servers[old], "checkpoint")
	end := answer(testkit.Context(t), servers[old], "select pg_current_wal_flush_lsn()::text")
	r.run(app, "insert into t values (3)")
	for m, conn := range servers {
		if m != old {
			r.await(conn, "select (pg_last_wal_replay_lsn() >= '"+end+"')::text", "true")
			r.run(conn, "checkpoint")
		}
	}
	testkit.Must(t, r.rest(old, http.MethodPost, "/switchover", fmt.Sprintf(`{"leader": %q}`, old.Name)))
	r.awaitEpochAfter(epoch)

	heir := r.primary()
	admin := testkit.Connect(t, heir.URL.String())
	for _, name := range append(left, r.fillSegment(app, heir)) {
		testkit.Eventually(t, "the archive to have "+name, func() error {
			_, err := os.Stat(filepath.Join(archive, name))
			if err != nil {
				r.run(admin, "select pg_reload_conf()") // or else the archiver looks only once a minute
			}
			return err
		})
	}
}

func TestABacklogOutlivesTheStandbysAgents(t *testing.T) {
	archive := testkit.Dir(t)
	testkit.Must(t, os.Chmod(archive, 0o777))
	full := filepath.Join(archive, "full")
	r := startWith(t, peers.Object{
		"archive_mode": "on", "wal_keep_size": "16MB",
		"archive_command": strings.ReplaceAll("test ! -e DIR/full && cp pg_wal/%f DIR/%f.new && mv DIR/%f.new DIR/%f", "DIR", archive),
	})
	old, epoch := r.primary(), r.healthy().Epoch
	app, admin := testkit.Connect(t, r.dsns[0]), testkit.Connect(t, old.URL.String())
	r.run(app, "create table t (id int)")
	standbys := map[*peers.PatroniMember]*pgx.Conn{}
	for _, m := range r.patroni.Members {
		if m != old {
			standbys[m] = testkit.Connect(t, m.URL.String())
			r.await(standbys[m], "select count(*)::text from pg_replication_slots where slot_name = 'holdfast_archive'", "1")
		}
	}

	testkit.Must(t, os.WriteFile(full, nil, 0o644))
	left := []string{r.fillSegment(app, old), r.fillSegment(app, old), r.fillSegment(app, old)}
	first, err := os.ReadFile(filepath.Join(old.DataDir, "pg_wal", left[0]))
	testkit.Must(t, err)
	r.run(admin, "checkpoint")
	end := answer(testkit.Context(t), admin, "select pg_current_wal_flush_lsn()::text")
	r.run(app, "insert into t values (3)")
	for m, conn := range standbys {
		r.await(conn, "select (pg_last_wal_replay_lsn() >= '"+end+"')::text", "true")
		r.await(conn, "select count(*)::text from pg_ls_dir('pg_wal/holdfast_backlog', true, false) name where name in ('"+left[0]+"', '"+left[1]+"')", "2")
		r.processes[m.Name].Kill()
		r.await(conn, "select count(*)::text from pg_replication_slots where slot_name = 'holdfast_archive'", "0")
		r.await(conn, "select count(*)::text from pg_replication_slots, pg_stat_activity where slot_name = 'holdfast_archive_by_primary' and pid = active_pid and state = 'idle'", "1")
		r.run(conn, "checkpoint")
		r.await(conn, "select count(*)::text from pg_ls_waldir() where name = '"+left[0]+"'", "0")
		r.launch(m.Name)
		r.await(conn, "select count(*)::text from pg_replication_slots where slot_name = 'holdfast_archive'", "1")
	}
	r.healthy()
	local.KillServer(old.DataDir)
	r.awaitEpochAfter(epoch)
	testkit.Must(t, os.Remove(full))

	for _, name := range left {
		testkit.Eventually(t, "the archive to have "+name, func() error {
			text, err := os.ReadFile(filepath.Join(archive, name))
			if err == nil && name == left[0] && !bytes.Equal(text, first) {
				t.Fatal("its content differs")
			}
			return err
		})
	}
	for m := range standbys {
		testkit.Eventually(t, m.Name+" to remove its copy", func() error {
			if _, err := os.Stat(filepath.Join(m.DataDir, "pg_wal", "holdfast_backlog", left[0])); !errors.Is(err, os.ErrNotExist) {
				return errors.Join(err, errors.New("it is there"))
			}
			return nil
		})
	}
}

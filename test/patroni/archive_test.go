package patroni

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"holdfast/internal/cluster"
	"holdfast/internal/local"
	"holdfast/internal/peers"
	"holdfast/internal/testkit"
)

func TestANewPrimaryArchivesWhatTheLastHadNot(t *testing.T) {
	archive := testkit.Dir(t)
	testkit.Must(t, os.Chmod(archive, 0o777))
	full := filepath.Join(archive, "full")
	r := startWith(t, peers.Object{
		"archive_mode": "on", "archive_command": strings.ReplaceAll("test ! -e DIR/full && test ! -e DIR/%f && cp %p DIR/%f.new && mv DIR/%f.new DIR/%f", "DIR", archive),
	})
	app := testkit.Connect(t, r.dsns[0])
	r.run(app, "create table t (id int)")
	fillSegment := func(primary *peers.PatroniMember) string {
		r.run(app, "insert into t values (1)")
		name := answer(testkit.Context(t), testkit.Connect(t, primary.URL.String()), "select pg_walfile_name(pg_switch_wal())")
		r.run(app, "insert into t values (2)")
		return name
	}
	awaitArchived := func(name string) {
		testkit.Eventually(t, "the archive to have "+name, func() error {
			_, err := os.Stat(filepath.Join(archive, name))
			return err
		})
	}

	old, epoch := r.primary(), r.healthy().Epoch
	first := fillSegment(old)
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
	left := []string{fillSegment(old), fillSegment(old)}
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

	// The debt outlives a second change of primary, to one that takes an archived file for its own debt, as a former primary can.
	for _, m := range r.patroni.Members {
		if m != heir {
			testkit.Must(t, os.WriteFile(filepath.Join(m.DataDir, "pg_wal", "archive_status", first+".ready"), nil, 0o644))
		}
	}
	left, epoch = append(left, fillSegment(heir)), r.healthy().Epoch
	testkit.Must(t, r.rest(heir, http.MethodPost, "/switchover", fmt.Sprintf(`{"leader": %q}`, heir.Name)))
	r.awaitEpochAfter(epoch)
	testkit.Must(t, os.Remove(full))
	for _, name := range append(left, fillSegment(r.primary()), "00000002.history") {
		awaitArchived(name)
	}
}

package patroni

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/tools/peers"
	"holdfast/internal/tools/testkit"
)

// The primary and its synchronous standby die with a commit that the third node
// lacks, and an operator promotes that one.
func TestForcedFailoverServesNobodyUntilTheLossIsAccepted(t *testing.T) {
	r := start(t)
	primary, epoch := r.primary(), r.healthy().Epoch
	standby, err := r.synchronous()
	testkit.Must(t, err)
	behind := r.patroni.Members[slices.IndexFunc(r.patroni.Members, func(m *peers.PatroniMember) bool { return m != primary && m != standby })]
	holdfast := func(command string) (string, error) {
		output, err := testkit.Command(t, r.binary, command, "--config", r.path(primary.Name, ".toml")).CombinedOutput()
		return string(output), err
	}
	if output, err := holdfast("accept-loss"); err == nil || !strings.Contains(output, "no primary is being refused") {
		t.Errorf("with nothing lost, accept-loss gives %v: %s", err, output)
	}

	const read = "select text from note"
	app := testkit.Connect(t, r.dsns[0])
	r.run(app, "create table note as select 'old' as text")
	direct := testkit.Connect(t, behind.URL.String())
	testkit.Eventually(t, "the third node to have the table", func() error {
		if got := answer(testkit.Context(t), direct, read); got != "old" {
			return errors.New(got)
		}
		return nil
	})
	testkit.StopSenders(t, primary.URL.String(), "application_name = '"+behind.Name+"'")
	r.run(app, "update note set text = 'acknowledged'")
	// Patroni 3.0 may judge by a stopped standby's control file alone whether to rewind it. A restartpoint takes that past the fork.
	admin, ahead := testkit.Connect(t, primary.URL.String()), testkit.Connect(t, standby.URL.String())
	r.run(admin, "checkpoint")
	r.await(ahead, "select (pg_last_wal_replay_lsn() >= '"+answer(testkit.Context(t), admin, "select pg_current_wal_flush_lsn()::text")+"')::text", "true")
	r.run(ahead, "checkpoint")
	standby.Kill()
	primary.Kill()
	r.expireLock()
	testkit.Eventually(t, "Patroni to promote the third node", func() error {
		if r.rest(behind, http.MethodGet, "/primary", "") == nil {
			return nil
		}
		return r.rest(behind, http.MethodPost, "/failover", fmt.Sprintf(`{"candidate": %q}`, behind.Name))
	})
	testkit.Must(t, standby.Start())
	testkit.Eventually(t, "it to have a synchronous standby", func() error {
		_, err := r.synchronous()
		return err
	})

	// Neither does a restart of every agent make them forget.
	for _, m := range r.patroni.Members {
		r.processes[m.Name].Stop()
		r.launch(m.Name)
	}
	testkit.Eventually(t, "holdfast status to tell of the loss", func() error {
		if output, _ := holdfast("status"); !strings.Contains(output, "acknowledged commits may be lost") {
			return errors.New(output)
		}
		return nil
	})
	if got := answer(testkit.Context(t), app, read); got != "57P03" {
		t.Errorf("after the forced failover, a read got %s", got)
	}

	if output, err := holdfast("accept-loss"); err != nil {
		t.Fatalf("accept-loss: %v: %s", err, output)
	}
	r.awaitEpochAfter(epoch)
	if got := answer(testkit.Context(t), app, read); got != "old" {
		t.Errorf("once the loss was accepted, a read got %s", got)
	}
	if output, _ := holdfast("status"); !strings.Contains(output, "accepted the loss") {
		t.Errorf("the failover is not listed as forced:\n%s", output)
	}
}

package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"holdfast/internal/control"
	"holdfast/internal/local"
	"holdfast/internal/testkit"
)

func TestCommitsKeepsUnsignedLinesApart(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Engine: "postgres", PGBin: testkit.PGBin(t, 18), Replicas: testkit.None, Proxies: 1})
	ctx, direct, client := testkit.Context(t), testkit.Connect(t, c.PrimaryNode(t).DSN), testkit.Connect(t, c.DSN(0))
	_, err := direct.Exec(ctx, "create table t (n int); select pg_create_physical_replication_slot('keep', true)")
	testkit.Must(t, err)
	command := []string{"commits", "proxy1", "--config", c.ConfigPath("db1"), "--span", "1ns"}
	forgeAndList := func() (commits control.Commits) {
		token := control.Author{Proxy: control.ProxyNumber("proxy1"), PID: 1}.Append([]byte(strings.Repeat("A", control.SecretDigits)))
		_, err := direct.Exec(ctx, fmt.Sprintf("select pg_logical_emit_message(true, 'holdfast', '%s ' || pg_current_xact_id())", token))
		testkit.Must(t, err)
		expect(t, 0, "are not signed", command...)
		output, _ := run(t, append(command, "--json")...)
		testkit.Must(t, json.Unmarshal([]byte(output), &commits))
		return commits
	}
	if got := forgeAndList(); !got.NoneSigned || len(got.Last) != 1 || got.Last[0].PID != 1 {
		t.Errorf("for a proxy that has signed nothing, it said %+v", got)
	}
	_, err = client.Exec(ctx, "insert into t values (1)")
	testkit.Must(t, err)
	got := forgeAndList()
	if got.NoneSigned || len(got.Last) != 1 || got.Last[0].PID != client.PgConn().PID() || len(got.Unsigned) != 1 || got.Unsigned[0].PID != 1 {
		t.Errorf("with a forged line after the client's commit, it said %+v", got)
	}

	// The client goes on committing between the command's two readings of the log.
	ctx = testkit.LongContext(t)
	listed, written := make(chan struct{}), make(chan error, 1)
	go func() {
		for {
			select {
			case <-listed:
				written <- nil
				return
			default:
			}
			if _, err := client.Exec(ctx, "insert into t values (2)"); err != nil {
				written <- err
				return
			}
		}
	}()
	output, _ := run(t, "commits", "proxy1", "--config", c.ConfigPath("db1"), "--span", "1h", "--json")
	close(listed)
	got = control.Commits{}
	testkit.Must(t, errors.Join(<-written, json.Unmarshal([]byte(output), &got)))
	if len(got.Unsigned) != 1 || got.Unsigned[0].PID != 1 {
		t.Errorf("beside a client that commits, it said %+v", got)
	}
}

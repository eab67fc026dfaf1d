package agent_test

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// A second connection under a standby's name stands for its old sender, which has freed the slot and not yet ended.
func TestACommitThatTheServerMiscountsIsNotAcknowledged(t *testing.T) {
	r := newRig(t, 15, local.Options{Replicas: 3, Configure: func(_ string, f *config.File) { f.Agent.FailureTimeout.Duration = time.Minute }})
	r.Healthy(t)
	r.write()
	dsn := r.PrimaryNode(t).DSN
	name, err := ask(t, dsn, "select min(application_name) from pg_stat_replication")
	testkit.Must(t, err)
	position, err := ask(t, dsn, "select pg_current_wal_flush_lsn()::text")
	testkit.Must(t, err)
	login, err := pgconn.ParseConfig(dsn)
	testkit.Must(t, err)
	file, err := config.Load(r.ConfigPath(r.PrimaryNode(t).Name))
	testkit.Must(t, err)
	identity, err := control.NewIdentity(file.Secret.Reveal())
	testkit.Must(t, err)
	login.User, login.Password = engine.AgentRole, identity.Password(engine.AgentRole) // as a standby's; the agent ends any other role's
	login.RuntimeParams = map[string]string{"replication": "true", "application_name": name, "wal_sender_timeout": "0"}
	login.RuntimeParams["log_replication_commands"] = "off" // or the gate would see it, and turn it away
	twin, err := pgconn.ConnectConfig(r.ctx(), login)
	testkit.Must(t, err)
	defer twin.Conn().Close()
	report := []byte{'r'}
	for _, field := range []uint64{1 << 50, 1 << 50, 1, 0} { // written, flushed, replayed, the time
		report = binary.BigEndian.AppendUint64(report, field)
	}
	twin.Frontend().Send(&pgproto3.Query{String: "START_REPLICATION " + position})
	twin.Frontend().Send(&pgproto3.CopyData{Data: append(report, 0)})
	testkit.Must(t, twin.Frontend().Flush())
	awaitAnswer(t, dsn, "select count(*) from pg_stat_replication where sync_state = 'quorum' and state = 'streaming'", "4")

	client := testkit.Connect(t, r.DSN(0))
	_, err = client.Exec(r.ctx(), "begin; insert into t values (-1)")
	testkit.Must(t, err)
	resume := testkit.StopSenders(t, dsn, "application_name <> '"+name+"'")
	if _, err := client.Exec(r.ctx(), "commit"); err == nil {
		t.Error("one standby made a quorum of two")
	}
	resume()
	r.write()
}

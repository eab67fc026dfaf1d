package faults_test

import (
	"bytes"
	"errors"
	"net/http"
	"testing"

	"holdfast/internal/shared/config"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/httpjson"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// The last change comes between two of the standby's polls.
func TestANewPrimaryHasItsWholeCatalogAtOnce(t *testing.T) {
	const watched = `select from pg_stat_activity
		where application_name = 'holdfast control' and datname = current_database() and state_change > backend_start + '0.5 s'`
	t.Parallel()
	testkit.EachVersion(t, func(t *testing.T, version int) {
		cluster, dsn := startWorker(t, local.Options{PGBin: testkit.PGBin(t, version)})
		status, err := cluster.Control().Status(testkit.Context(t))
		testkit.Must(t, err)
		agents := map[string]string{}
		for _, n := range status.Nodes {
			agents[n.Name] = n.AgentAddr
		}
		client, winner := pgtest.Connect(t, dsn), ""
		testkit.Eventually(t, "a standby's agent follows the catalog", func() error {
			client.Exec(t, "insert into t values (1)", "select count(*) from t")
			for _, n := range cluster.Standbys(t) {
				if len(pgtest.Exec(t, n.DSN, watched)) > 0 {
					winner = n.Name
					return nil
				}
			}
			return errors.New("none does")
		})
		ask := func(node string, have effects.Digest) (reply control.Catalog) {
			file, err := config.Load(cluster.ConfigPath(node))
			testkit.Must(t, err)
			secure, err := file.Control(nil).TLS()
			testkit.Must(t, err)
			caller := &http.Client{Transport: &http.Transport{TLSClientConfig: secure, DisableKeepAlives: true}}
			testkit.Must(t, httpjson.Call(testkit.Context(t), caller, http.MethodPost, "https://"+agents[node]+control.VersionPath+control.PathCatalog,
				control.CatalogRequest{Database: "app", Have: have}, &reply))
			return reply
		}
		primary := cluster.PrimaryNode(t)
		known, err := effects.NewAnalyzer(ask(primary.Name, nil).Snapshot)
		testkit.Must(t, err)

		pgtest.Exec(t, primary.DSN, "set holdfast.node = test; create table unannounced ()")
		testkit.Must(t, cluster.Switchover(testkit.Context(t), winner))
		after := ask(winner, known.Digest())
		if has := bytes.Contains(after.Snapshot, []byte("unannounced")); !after.Whole || !has {
			t.Errorf("its first answer is whole: %t, and has the new table: %t", after.Whole, has)
		}
	})
}

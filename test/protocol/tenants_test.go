package protocol

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

func TestATenantsInsertReadsOnlyItsOwnSequence(t *testing.T) {
	t.Parallel()
	cluster, _, dsn := startSmall(t, 18, 8)
	pgtest.Exec(t, dsn, "do $$ begin perform txid_current(); raise log 'this is the log'; end $$")
	for i := range 5 {
		pgtest.Exec(t, dsn, fmt.Sprintf("create schema s%d; create table s%[1]d.t (id int generated always as identity (start %[1]d01))", i+1))
	}
	pgtest.Exec(t, dsn, "set search_path = s1; create function draw() returns void language sql as 'insert into t default values; insert into s4.t default values'")
	client := pgtest.Connect(t, dsn)
	client.Exec(t, "set search_path = s2, public")
	const inserts = 40
	for range inserts {
		client.Exec(t, "insert into t default values")
	}
	wantRows(t, client, "Query select currval('t_id_seq'), lastval()", "240 240")
	log, err := os.ReadFile(filepath.Join(filepath.Dir(cluster.PrimaryNode(t).DataDir), "server.log"))
	testkit.Must(t, err)
	if failed := bytes.Count(log, []byte("is not yet defined in this session")); failed != 0 || !bytes.Contains(log, []byte("this is the log")) {
		t.Errorf("%d readings failed for %d inserts, by a log of %d bytes", failed, inserts, len(log))
	}

	client.Exec(t, "begin; set local search_path = s3; insert into t default values; commit")
	client.Exec(t, "with other as (insert into s4.t default values) insert into t default values", "select s1.draw()")
	wantRows(t, client, "Query select currval('s2.t_id_seq'), currval('s3.t_id_seq'), currval('s4.t_id_seq'), lastval()", "242 301 402 402")
}

package traffic

import (
	"context"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5"
)

// pingFunction hides a write behind a SELECT, and behind a label that denies it.
var pingFunction = []string{
	`CREATE OR REPLACE FUNCTION drill_insert(op bigint, truck int, tenant text, expected text) RETURNS int
		LANGUAGE plpgsql AS 'BEGIN INSERT INTO drill_pings VALUES (op, truck, tenant, expected); RETURN 1; END'`,
	`CREATE OR REPLACE FUNCTION drill_ping(op bigint, truck int, tenant text, expected text) RETURNS int
		STABLE LANGUAGE sql AS 'SELECT drill_insert($1, $2, $3, $4)'`,
}

// A form is another way in which applications insert one row. Each commits at a
// different point of the protocol, or hides that it writes.
type form struct {
	// text is sent as one simple query. ROW stands for the row's values, and
	// WRITE for its INSERT. Without it, send does the work.
	text string
	send func(*session, *pgx.Conn) error
	// unjudgeable says that the statement commits by itself, so that an
	// interruption is allowed to leave its outcome unknown.
	unjudgeable bool
}

var forms = []form{
	{text: "BEGIN; WRITE; COMMIT"},
	{text: "SELECT 1; WRITE; SELECT 2 -- the end"},
	{text: "BEGIN; SAVEPOINT a; WRITE; ROLLBACK TO a; WRITE; COMMIT"},
	{text: "BEGIN; WRITE; ROLLBACK; WRITE"},
	{text: "BEGIN; SET LOCAL synchronous_commit = off; WRITE; COMMIT"},
	{text: "WITH written AS (WRITE RETURNING 1) SELECT * FROM written"},
	{text: "SELECT drill_ping(ROW)"},
	{text: "DO $$ BEGIN WRITE; END $$"},
	{text: "DO $$ BEGIN WRITE; SET LOCAL synchronous_commit = off; COMMIT; END $$", unjudgeable: true},
	{send: copyPing},
	{send: pipelinePing},
}

// pingInSomeForm inserts a ping in a form picked at random.
func (s *session) pingInSomeForm(c *pgxConn) error {
	f := forms[s.random.IntN(len(forms))]
	if s.op.Unjudgeable = f.unjudgeable; f.send != nil {
		return f.send(s, c.db)
	}
	row := fmt.Sprintf("%d, %d, %s, '%s'", s.op.ID, s.op.Truck, s.state.tenantSQL, s.state.want)
	return c.exec(strings.NewReplacer("WRITE", "INSERT INTO drill_pings VALUES ("+row+")", "ROW", row).Replace(f.text))
}

func copyPing(s *session, db *pgx.Conn) error {
	row := fmt.Sprintf("%d\t%d\t%s\t%[3]s\n", s.op.ID, s.op.Truck, s.state.want)
	_, err := db.PgConn().CopyFrom(context.Background(), strings.NewReader(row), "COPY drill_pings FROM STDIN")
	return err
}

// pipelinePing puts the write between two reads, under one Sync.
func pipelinePing(s *session, db *pgx.Conn) error {
	var batch pgx.Batch
	batch.Queue("SELECT 1")
	batch.Queue(s.state.pingSQL, s.op.ID, s.op.Truck, s.state.want)
	batch.Queue("SELECT 2")
	return db.SendBatch(context.Background(), &batch).Close()
}

package pgservices

import (
	"context"
	"strings"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/server"
)

var _ server.Tallier = (*Services)(nil)

// Each of these gives an OID and its counters, which are named as in the statistics views.
const (
	databaseTally = `select datid, xact_commit, xact_rollback, blks_read, blks_hit, tup_returned, tup_fetched, temp_files, temp_bytes
from pg_stat_database`
	functionTally = `select funcid, calls, total_time, self_time from pg_stat_user_functions`
)

// relationTally reads only the relations that have been used, which the views cannot do cheaply. With each
// come the table that it is an index of, and the one whose long values it or that table holds.
const relationTally = `select c.oid, coalesce(indrelid, 0), coalesce(owner.oid, 0), pg_stat_get_numscans(c.oid),
  coalesce(extract(epoch from pg_stat_get_lastscan(c.oid)), 0)::float8, pg_stat_get_tuples_returned(c.oid),
  pg_stat_get_tuples_fetched(c.oid), pg_stat_get_blocks_fetched(c.oid), pg_stat_get_blocks_hit(c.oid)
from pg_class c left join pg_index on indexrelid = c.oid left join pg_class owner on owner.reltoastrelid = coalesce(indrelid, c.oid)
where pg_stat_get_numscans(c.oid) + pg_stat_get_blocks_fetched(c.oid) > 0`

const resetTally = `select (select count(pg_stat_reset()) where $1),
  (select count(pg_stat_reset_single_table_counters(o)) from unnest($2::oid[]) o),
  (select count(pg_stat_reset_single_function_counters(o)) from unnest($3::oid[]) o)`

// Tally implements server.Tallier.
func (s *Services) Tally(ctx context.Context, r control.TallyRequest) (control.Tally, error) {
	tally := control.Tally{}
	err := s.visit(ctx, r.Database, func(conn *pgx.Conn) error {
		if r.Resets() {
			_, err := conn.Exec(ctx, resetTally, r.ResetAll, r.ResetRelations, r.ResetFunctions)
			return err
		}
		if err := addColumns(ctx, conn, databaseTally, tally); err != nil || !r.Objects {
			return err
		}
		if err := addColumns(ctx, conn, functionTally, tally); err != nil {
			return err
		}
		return addRelations(ctx, conn, tally)
	})
	return tally, err
}

func addColumns(ctx context.Context, conn *pgx.Conn, query string, tally control.Tally) error {
	rows, _ := conn.Query(ctx, query) // ForEachRow reports the error
	columns := rows.FieldDescriptions()
	var oid uint32
	counts, targets := make([]float64, len(columns)), []any{&oid}
	for i := 1; i < len(columns); i++ {
		targets = append(targets, &counts[i])
	}
	_, err := pgx.ForEachRow(rows, targets, func() error {
		for i := 1; i < len(columns); i++ {
			tally.Add(oid, columns[i].Name, counts[i])
		}
		return nil
	})
	return err
}

func addRelations(ctx context.Context, conn *pgx.Conn, tally control.Tally) error {
	query := relationTally
	if strings.HasPrefix(conn.PgConn().ParameterStatus("server_version"), "15") {
		query = strings.Replace(query, "pg_stat_get_lastscan(c.oid)", "null::timestamptz", 1)
	}
	var oid, table, owner uint32
	var scans, last, returned, fetched, blocks, hits float64
	rows, _ := conn.Query(ctx, query) // ForEachRow reports the error
	_, err := pgx.ForEachRow(rows, []any{&oid, &table, &owner, &scans, &last, &returned, &fetched, &blocks, &hits}, func() error {
		addBlocks := func(oid uint32, kind string) {
			tally.Add(oid, kind+"_blks_read", blocks-hits)
			tally.Add(oid, kind+"_blks_hit", hits)
		}
		// The functions behind the views go by these names.
		for name, n := range map[string]float64{"numscans": scans, "lastscan": last, "tuples_returned": returned,
			"tuples_fetched": fetched, "blocks_fetched": blocks, "blocks_hit": hits} {
			tally.Add(oid, name, n)
		}
		tally.Add(oid, "idx_tup_fetch", fetched)
		if table == 0 {
			tally.Add(oid, "seq_scan", scans)
			tally.Add(oid, "last_seq_scan", last)
			tally.Add(oid, "seq_tup_read", returned)
			addBlocks(oid, "heap")
			addBlocks(owner, "toast")
			return nil
		}
		for _, oid := range []uint32{oid, table} {
			tally.Add(oid, "idx_scan", scans)
			tally.Add(oid, "last_idx_scan", last)
			addBlocks(oid, "idx")
		}
		tally.Add(oid, "idx_tup_read", returned)
		tally.Add(table, "idx_tup_fetch", fetched)
		addBlocks(owner, "tidx")
		return nil
	})
	return err
}

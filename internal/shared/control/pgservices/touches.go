package pgservices

import (
	"context"
	"errors"
	"regexp"
	"strconv"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// A commit that a write did not see is harmless if it changed none of the tables that the write read.
// The log names the file of each changed row, and a commit names the relations that were truncated, rewritten or altered.

// touchScan is the most log that is described for that, while the fleet waits.
const touchScan = 16 << 20

var (
	subtransactions = regexp.MustCompile(`subxacts:([ \d]+)`)
	alteredRelation = regexp.MustCompile(`relcache (\d+)`)
)

// writer is nil for a transaction that was prepared.
func (e event) writer() *control.Writer {
	if e.kind != "COMMIT" {
		return nil
	}
	numbers := func(list []uint32, pattern *regexp.Regexp) []uint32 {
		for _, match := range pattern.FindAllStringSubmatch(e.details, -1) {
			for field := range strings.FieldsSeq(match[1]) {
				n, _ := strconv.ParseUint(field, 10, 32) // it is digits
				list = append(list, uint32(n))
			}
		}
		return list
	}
	return &control.Writer{XIDs: numbers([]uint32{e.xid}, subtransactions), Altered: numbers(nil, alteredRelation)}
}

// storageQuery leaves out a table if the log does not show all changes to it. A user's view needs no file, since its tables are asked
// for too. The catalogs that OID 0 stands for are without statistics, large objects' data and replication origins, which no DDL changes.
const storageQuery = `with recursive members (asked, oid) as (
  select oid, oid from unnest($1::oid[]) oid where oid <> 0
  union select 0, oid from pg_class where 0 = any($1) and oid < 16384 and relnamespace = 11 and relkind = 'r' and oid not in (2613, 2619, 3429, 6000)
  union select asked, inhrelid from members join pg_inherits on inhparent = oid)
select asked, array_agg(oid), array_remove(array_agg(case when relisshared then 0 else (select oid from pg_database where datname = current_database()) end
  || '/' || pg_relation_filenode(oid)), null)
from members left join pg_class using (oid) group by asked
having bool_and((relpersistence = 'p' and (relkind in ('r', 'm') and relam = 2 or relkind in ('p', 'v') and oid >= 16384)) is true)`

const touchesQuery = `select xid::text::int8, file[1], record_type, bool_or(description like '%KEYS_UPDATED%')
from pg_temp.wal_records($1::text::pg_lsn, $2::text::pg_lsn), regexp_match(block_ref, ' rel \d+/(\d+/\d+) ') file
where resource_manager in ('Heap', 'Heap2') and record_type !~ '^(PRUNE|VACUUM|FREEZE|VISIBLE|LOCK|INPLACE)' and block_ref like any($3::text[])
group by 1, 2, 3`

// changesOf reads a heap record's type. An update that is HOT has changed no unique index's column, and one of a key says so.
func changesOf(recordType string, keysUpdated bool) effects.RowChanges {
	switch recordType = strings.TrimSuffix(recordType, "+INIT"); {
	case recordType == "INSERT", recordType == "MULTI_INSERT", recordType == "HEAP_CONFIRM":
		return effects.NewKey
	case recordType == "DELETE":
		return effects.FreedKey
	case recordType == "HOT_UPDATE":
		return effects.OtherChange
	case recordType == "UPDATE" && !keysUpdated:
		return effects.FreedKey
	}
	return effects.AnyChange
}

// excuse has the watch clear the holders that it can. After an error they are left without a proof, and the transaction is of no more use.
func (s *Services) excuse(ctx context.Context, tx pgx.Tx, to control.LSN, horizons []xidHorizon, locks *control.LockWatch) error {
	var from *xidHorizon
	tables := map[string][]uint32{}
	for h, oldest := range locks.Suspects() {
		if at := horizonBefore(horizons, oldest); at != nil && to-at.replayed <= touchScan {
			if from == nil || at.replayed < from.replayed {
				from = at
			}
			for _, table := range h.Sight.Tables {
				tables[h.Database] = append(tables[h.Database], table.OID)
			}
		}
	}
	if from == nil {
		return nil
	}
	stored, unasked := s.storageOf(ctx, tables)
	touches := control.Touches{Since: from.nextXID, Tables: stored, Changes: map[control.Touch]effects.RowChanges{}}
	patterns := []string{}
	for _, storage := range touches.Tables {
		for _, file := range storage.Files {
			patterns = append(patterns, "%/"+file+" %")
		}
	}
	const mostPatterns = 100 // beyond which the regular expression is quicker
	if len(patterns) > mostPatterns {
		patterns = []string{"% rel %"}
	}
	var touch control.Touch
	var recordType string
	var keysUpdated bool
	rows, _ := tx.Query(ctx, touchesQuery, pgx.QueryExecModeExec, from.replayed.String(), to.String(), patterns) // the rows carry the error
	_, err := pgx.ForEachRow(rows, []any{&touch.XID, &touch.File, &recordType, &keysUpdated}, func() error {
		touches.Changes[touch] |= changesOf(recordType, keysUpdated)
		return nil
	})
	if err == nil {
		locks.Excuse(touches)
	}
	return errors.Join(unasked, err)
}

// storageOf leaves out the tables of a database that cannot be asked.
func (s *Services) storageOf(ctx context.Context, tables map[string][]uint32) (found map[control.Table]control.Storage, errs error) {
	found = map[control.Table]control.Storage{}
	var mu sync.Mutex
	var all sync.WaitGroup
	for database, oids := range tables {
		all.Go(func() {
			err := s.inDatabase(ctx, database, func(conn *pgx.Conn) error {
				table, storage := control.Table{Database: database}, control.Storage{}
				rows, _ := conn.Query(ctx, storageQuery, oids) // the rows carry the error
				_, err := pgx.ForEachRow(rows, []any{&table.OID, &storage.Members, &storage.Files}, func() error {
					mu.Lock()
					defer mu.Unlock()
					found[table], storage = storage, control.Storage{}
					return nil
				})
				return err
			})
			mu.Lock()
			defer mu.Unlock()
			errs = errors.Join(errs, err)
		})
	}
	all.Wait()
	return found, errs
}

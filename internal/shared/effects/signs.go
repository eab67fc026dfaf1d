package effects

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/zeebo/xxh3"

	"holdfast/internal/shared/probe"
)

// A backend hears of every change to its database's catalog, and drops parts of its
// caches. Two answers go at the slightest change: that no relation has some file number,
// when any relation changes, and the list of functions of some name, when any function
// does. Asking for them again then costs an index scan, which the backend counts.
// The other catalogs that matter are small, and their rows' versions are summed.
var pollQuery = `select ` + scanCount + `;
select pg_filenode_relation(0, 4294967295), to_regproc('pi');
select ` + scanCount + `;
execute ` + pollStatement + `;
select pg_conf_load_time()`

const (
	scanCount       = `pg_stat_get_xact_numscans('pg_class_tblspc_relfilenode_index'::regclass), pg_stat_get_xact_numscans('pg_proc_proname_args_nsp_index'::regclass)`
	pollStatement   = "holdfast_invalidated"
	recentStatement = "holdfast_recent"
	smallRows       = `select concat_ws(' ', count(*), sum(hash), ` + sessionLibraries + `), current_setting('track_counts') from (
 select hash_record_extended(bindings, 1) from (` + otherBindings + `) bindings
 union all select hash_record_extended((oid, xmin), 8) from pg_namespace where nspname not between 'pg_t' and 'pg_u'
 union all select hash_record_extended((oid, xmin), 3) from pg_operator where oid >= 16384
 union all select hash_record_extended((oid, xmin), 4) from pg_cast where oid >= 16384
 union all select hash_record_extended((oid, xmin), 5) from pg_amproc where oid >= 16384
 union all select hash_record_extended((oid, xmin), 6) from pg_event_trigger
 union all select hash_record_extended((oid, xmin), 10) from pg_language`
	smallCatalogs = smallRows + `
 union all select hash_record_extended((oid, xmin), 2) from pg_constraint where contypid >= 16384
 union all select hash_record_extended((oid, xmin), 7) from pg_type where oid >= 16384 and typrelid = 0 and typelem = 0) rows (hash)`
	// A reading finds types by their names or stamps, and need not scan those of every table. Only a cast's bear on the database's unit.
	unnamedCatalogs = smallRows + `
 union all select hash_record_extended((oid, xmin), 7) from pg_type
  where oid = any(array(select unnest(array[castsource, casttarget]) from pg_cast where oid >= 16384))) rows (hash)`
	smallSign = `concat(sign, pg_conf_load_time(), (` + probe.MayAskChanged + `), (select hidden from (` + probe.Hidden + `) hidden))`
	fromSmall = ` from (` + unnamedCatalogs + `) small (sign)`
	smallRow  = `select 0, 0, ` + smallSign + `, ''` + fromSmall
)

// pollState is what a connection keeps between calls of Invalidated.
type pollState struct {
	counts bool // the server has been seen to count both scans, as the first call makes it
	small  string
	loaded string // when the configuration last was
	empty  string // see emptySettingsQuery
}

// Invalidated reports whether the catalog of conn's database may have changed since the last call on conn,
// which must be an idle superuser's connection, and keeps prepared statements. Its cost follows the
// number of types, and not the writes. It misses only some edits by hand.
func Invalidated(ctx context.Context, conn *pgconn.PgConn) (bool, error) {
	last, known := conn.CustomData()[pollStatement].(pollState)
	query := pollQuery
	if !known {
		query = "prepare " + pollStatement + " as " + smallCatalogs + ";" + query
	}
	var rows [5][2]string
	err := eachRow(ctx, conn, safeSettings+"set local enable_seqscan = off;"+query, func(result int, r row) {
		rows[result] = [2]string{r.text(0), r.text(len(r) - 1)}
	})
	loaded, empty := rows[4][0], last.empty
	if err == nil && loaded != last.loaded {
		err = eachRow(ctx, conn, safeSettings+emptySettingsQuery, func(_ int, r row) { empty = r.text(0) })
	}
	if err != nil {
		return true, err
	}
	before, after, small, counting := rows[0], rows[2], rows[3][0], rows[3][1] == "on"
	conn.CustomData()[pollStatement] = pollState{last.counts && counting || before[0] != after[0] && before[1] != after[1], small, loaded, empty}
	return !last.counts || !counting || before != after || small != last.small || empty != last.empty, nil
}

// recentQuery finds the objects that have rows of a transaction no older than $1, and sums the small catalogs. That is a tenth of the work of the
// stamps, and finds what adds effects. It misses what has been deleted, and what has changed in a column or a schema alone.
var recentQuery = strings.ReplaceAll(`with tables as materialized (select oid, relkind from pg_class where RECENT)
select 1, oid, relname::text, (select nspname::text from pg_namespace n where n.oid = relnamespace) from pg_class where `+notableRelation+` and oid = any(array(select oid from tables
 union select refobjid from pg_depend where classid = 1259 and refclassid = 1259 and objid = any(array(select oid from tables where relkind = 'S'))
 union select adrelid from pg_attrdef where RECENT
 union select conrelid from pg_constraint where RECENT
 union select indrelid from pg_index where indexrelid = any(array(select oid from tables)) or RECENT
 union select unnest(array[inhrelid, inhparent]) from pg_inherits where RECENT
 union select tgrelid from pg_trigger where RECENT
 union select ev_class from pg_rewrite where RECENT
 union select stxrelid from pg_statistic_ext where RECENT
 union select polrelid from pg_policy where RECENT))
union all select 2, oid, typname::text, (select nspname::text from pg_namespace n where n.oid = typnamespace) from pg_type where RECENT
union all select 2, contypid, '', '' from pg_constraint where contypid >= 16384 and RECENT
union all select 3, oid, proname::text, (select nspname::text from pg_namespace n where n.oid = pronamespace) from pg_proc where oid >= 16384 and RECENT
union all `+smallRow, "RECENT", "age(xmin) between 0 and (select age($1::xid))")

// horizonQuery gives the oldest transaction whose work the snapshot may lack, and when the server started.
const horizonQuery = `select pg_snapshot_xmin(pg_current_snapshot())::xid, extract(epoch from pg_postmaster_start_time())`

// A unit's stamp is the sum of a hash of the version, xmin, of every row that it is made from.
// The first source of each kind has one row for each unit that there is.
var stampSources = []struct {
	of            kind
	unit, version string
	from          string
}{
	{ofRelation, "oid", "xidsend(xmin)", "pg_class where " + notableRelation},
	{ofType, "oid", "xidsend(xmin)", "pg_type where " + lasting("typnamespace")},
	{ofFunction, "oid", "xidsend(xmin)", "pg_proc where " + lasting("pronamespace")},

	{ofRelation, "c.oid", "int4send(hashname(nspname))", "pg_class c join pg_namespace n on n.oid = relnamespace where " + notableRelation},
	{ofRelation, "attrelid", "xidsend(xmin)", "pg_attribute where attnum > 0"},
	{ofRelation, "adrelid", "xidsend(xmin)", "pg_attrdef where true"},
	{ofRelation, "conrelid", "xidsend(xmin)", "pg_constraint where contype = 'c'"},
	{ofRelation, "indrelid", "xidsend(xmin)", "pg_index where true"},
	{ofRelation, "indrelid", "xidsend(c.xmin)", "pg_index join pg_class c on c.oid = indexrelid where true"},
	{ofRelation, "inhparent", "oidsend(inhrelid)", "pg_inherits where true"},
	{ofRelation, "inhrelid", "xidsend(xmin)", "pg_inherits where true"},
	{ofRelation, "tgrelid", "xidsend(xmin)", "pg_trigger where true"},
	{ofRelation, "ev_class", "xidsend(xmin)", "pg_rewrite where true"},
	{ofRelation, "polrelid", "xidsend(xmin)", "pg_policy where true"},
	{ofRelation, "stxrelid", "xidsend(xmin)", "pg_statistic_ext where stxexprs is not null"},
	{ofType, "t.oid", "int4send(hashname(nspname))", "pg_type t join pg_namespace n on n.oid = typnamespace where typrelid = 0 and typelem = 0"},
	{ofType, "contypid", "xidsend(xmin)", "pg_constraint where true"},
}

const listingSources = 3

// stampQuery reads the stamps of the users' relations, types and functions whose OIDs meet a condition.
func stampQuery(condition string) string {
	var parts []string
	for i, s := range stampSources {
		parts = append(parts, fmt.Sprintf("select %d, encode(string_agg(oidsend(%[2]s) || %s, ''), 'hex') from %s and %[2]s %[5]s", i, s.unit, s.version, s.from, condition))
	}
	return strings.Join(parts, " union all ") + " order by 1"
}

// passQuery reads all the stamps, and as one more source the sign of the small catalogs.
var passQuery = fmt.Sprintf("(%s) union all select %d, %s order by 1", stampQuery(">= 16384"), len(stampSources), smallSign+fromSmall)

type stamps map[nodeID]uint64

// add takes a row of stampQuery.
func (s stamps) add(_ int, r row) {
	source := int(r.oid(0))
	rows, _ := hex.AppendDecode(nil, r[1]) // the server made it
	for ; len(rows) >= 8; rows = rows[8:] {
		id := nodeOf(stampSources[source].of, binary.BigEndian.Uint32(rows), 0)
		if sum, listed := s[id]; listed || source < listingSources {
			s[id] = sum + xxh3.HashSeed(rows[:8], uint64(source))
		}
	}
}

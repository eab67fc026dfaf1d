package effects

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// objectsQuery finds the lasting objects that have some OIDs, the tables of such indexes, and all that such schemas hold.
var objectsQuery = `with schemas as materialized (select oid from pg_namespace where oid = any($1::oid[]) and ` + lasting("oid") + `)
select 1, oid from pg_class where oid = any($1 || array(select indrelid from pg_index where indexrelid = any($1))) and ` + notableRelation + `
union all select 2, oid from pg_type where oid = any($1) and ` + lasting("typnamespace") + `
union all select 3, oid from pg_proc where oid = any($1) and ` + lasting("pronamespace") + `
union all select case classid when 1259 then 1 when 1247 then 2 else 3 end, objid from pg_depend
 where refclassid = 2615 and refobjid = any(array(table schemas)) and classid in (1259, 1247, 1255)`

// ReadObjects is Read for a whole store, of which only the objects with some of these OIDs may have changed, and with other the small catalogs.
// Its cost follows their number, and not the catalog's size.
func (s *Store) ReadObjects(ctx context.Context, conn *pgconn.PgConn, oids []uint32, other bool) (err error) {
	r := reading{Store: s, conn: conn, found: map[nodeID]*stored{}, small: s.small}
	defer func() { err = errors.Join(err, conn.Exec(ctx, "rollback").Close()) }()
	if err = conn.Exec(ctx, "begin isolation level repeatable read read only;"+safeSettings).Close(); err == nil {
		err = r.byOIDs(ctx, oids, other)
	}
	if err == nil && r.leavesDangling() {
		err = r.byStamps(ctx)
	}
	if err == nil {
		s.apply(r.found, nil, false)
		s.small = r.small
	}
	return err
}

func (r *reading) byOIDs(ctx context.Context, oids []uint32, other bool) error {
	var ids []nodeID
	var list []string
	for _, oid := range oids {
		list = append(list, strconv.FormatUint(uint64(oid), 10))
		for _, k := range []kind{ofRelation, ofType, ofFunction} {
			if id := nodeOf(k, oid, 0); r.get(id) != nil { // it may be gone
				ids = append(ids, id)
			}
		}
		for _, used := range usesOf(r.get(nodeOf(ofRelation, oid, 0))) {
			if used.kind() == ofRelation && used.slot() == actInherit { // a parent has no message when a child leaves it
				ids = append(ids, used.unit())
			}
		}
	}
	err := r.execute(ctx, "holdfast_objects", objectsQuery, "{"+strings.Join(list, ",")+"}", false, func(_ int, found row) {
		ids = append(ids, nodeOf(kind(found.oid(0)), found.oid(1), 0))
	})
	// The sign of the small catalogs also has the rights on PostgreSQL's own relations, and the types of casts.
	other = other || slices.ContainsFunc(oids, func(oid uint32) bool { return oid < firstUserOID }) || slices.ContainsFunc(ids, func(id nodeID) bool { return id.kind() == ofType })
	if err == nil && other {
		err = r.execute(ctx, "holdfast_small", smallRow+" where $1", "t", false, func(_ int, found row) { ids = r.noteSmall(ids, found.text(2)) })
	}
	if err != nil {
		return err
	}
	slices.Sort(ids)
	if ids = slices.Compact(ids); len(ids) > mostByOID {
		return r.byStamps(ctx)
	}
	return r.followChanged(ctx, ids)
}

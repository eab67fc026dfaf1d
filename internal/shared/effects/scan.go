package effects

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5/pgconn"
)

// Scan is the long part of a pass, which finds what may have changed. It leaves the store alone, so readings may go on beside it.
type Scan struct {
	horizon string
	stamps  stamps // of all that there is; nil for a quick pass
	recent  []recentObject
}

type recentObject struct {
	id           nodeID
	name, schema string
}

// Scan begins a full or a quick pass over a store that is whole. conn is as for Read, and need not be the same.
func (s *Store) Scan(ctx context.Context, conn *pgconn.PgConn, full bool) (scan *Scan, err error) {
	s.mu.Lock()
	since := s.horizon
	s.mu.Unlock()
	scan = &Scan{}
	defer func() { err = errors.Join(err, conn.Exec(ctx, "rollback").Close()) }()
	if scan.horizon, _, err = beginReading(ctx, conn); err != nil {
		return nil, err
	}
	if full {
		scan.stamps, _, err = readStamps(ctx, conn)
	} else {
		scan.recent, _, err = readRecent(ctx, conn, since)
	}
	return scan, err
}

// ReadScanned is Read for the rest of that pass. It takes as long as there are changes.
func (s *Store) ReadScanned(ctx context.Context, conn *pgconn.PgConn, scan *Scan) error {
	return s.read(ctx, conn, Changes{}, scan)
}

// beginReading opens a transaction, which the caller must end. See horizonQuery.
func beginReading(ctx context.Context, conn *pgconn.PgConn) (horizon, started string, err error) {
	err = eachRow(ctx, conn, "begin isolation level repeatable read read only;"+safeSettings+horizonQuery, func(_ int, r row) {
		horizon, started = r.text(0), r.text(1)
	})
	return horizon, started, err
}

// readStamps runs passQuery.
func readStamps(ctx context.Context, conn *pgconn.PgConn) (all stamps, small string, err error) {
	const name = "holdfast_pass"
	all = stamps{}
	err = eachRow(ctx, conn, prepared(conn, name, passQuery, true)+"execute "+name, func(_ int, found row) {
		if int(found.oid(0)) == len(stampSources) {
			small = found.text(1)
		} else {
			all.add(0, found)
		}
	})
	return all, small, err
}

// readRecent runs recentQuery.
func readRecent(ctx context.Context, conn *pgconn.PgConn, horizon string) (recent []recentObject, small string, err error) {
	err = eachRow(ctx, conn, prepared(conn, recentStatement, recentQuery, true)+"execute "+recentStatement+" ('"+horizon+"')", func(_ int, found row) {
		if found.oid(0) == 0 {
			small = found.text(2)
		} else {
			recent = append(recent, recentObject{nodeOf(kind(found.oid(0)), found.oid(1), 0), found.text(2), found.text(3)})
		}
	})
	return recent, small, err
}

// withNamesakes lists the objects, and those whose place they may have taken.
func (s *Store) withNamesakes(recent []recentObject) (ids []nodeID) {
	seen := map[[2]string]bool{}
	for _, o := range recent {
		if ids = append(ids, o.id); !seen[[2]string{o.name, o.schema}] {
			ids, seen[[2]string{o.name, o.schema}] = s.appendNamed(ids, o.name, []string{o.schema}), true
		}
	}
	return ids
}

// differing compares the store with the stamps of all that there is.
func (s *Store) differing(all stamps) (changed, gone []nodeID) {
	for id, stamp := range all {
		if old := s.get(id); old == nil || old.stamp != stamp {
			changed = append(changed, id)
		}
	}
	for _, bucket := range &s.units {
		for id := range bucket {
			if _, exists := all[id]; !exists && id.kind() < ofBody && id.key() >= firstUserOID {
				gone = append(gone, id)
			}
		}
	}
	return changed, gone
}

// byScan reads what a scan has found as it is now, since the store may have had newer news meanwhile.
func (r *reading) byScan(ctx context.Context, scan *Scan) error {
	ids := r.withNamesakes(scan.recent)
	if scan.stamps != nil {
		changed, gone := r.differing(scan.stamps)
		if ids = append(changed, gone...); len(ids) > 0 || r.passed != r.edits {
			ids = append(ids, databaseUnit, bindingsUnit)
		}
	}
	if len(ids) > mostByOID {
		return r.byStamps(ctx)
	}
	if err := r.byNames(ctx, Changes{}); err != nil { // for the small catalogs
		return err
	}
	return r.followChanged(ctx, ids)
}

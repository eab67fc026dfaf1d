package effects

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

	"holdfast/internal/shared/sqltext"

	"github.com/zeebo/xxh3"
)

// A table's storage is its file, its indexes with their state, and whether it is being detached. That has no bearing on
// what a statement may do. But PostgreSQL changes it with regard only for the snapshots and locks on the primary, so
// a read on a standby can meet an index or a file that lacks its rows. It is therefore followed apart from the rest.

const storageQuery = `select c.oid, concat_ws(';', relfilenode, (select bool_or(inhdetachpending) from pg_inherits where inhrelid = c.oid),
	(select string_agg(concat_ws(',', indexrelid, i.relfilenode, indisvalid, indisready, indislive), ' ' order by indexrelid)
		from pg_index join pg_class i on i.oid = indexrelid where indrelid = c.oid)),
	(select string_agg(concat(indexrelid, ' ', i.relname), ' ' order by indexrelid) from pg_index join pg_class i on i.oid = indexrelid where indrelid = c.oid)
	from pg_class c where c.oid WANTED and relkind in ('r', 'm', 'p') and relpersistence = 'p'`

func (l *loader) storage(r row) {
	if u := l.units[l.action(r.oid(0), actRead)]; u != nil {
		u.Storage, u.Indexes = xxh3.Hash(r[1]), uint32(xxh3.Hash(r[2]))
	}
}

// definitionOf hashes a unit's encoding without its Storage, Indexes, Layout and Typing, which come last.
// The columns of its unique constraints count all the same, since the analysis of an upsert goes by them.
func definitionOf(u *unit, line []byte) uint64 {
	end, unique := []byte("}"), uint64(0)
	if u.Layout != nil && u.Layout.Unique != nil {
		unique = xxh3.Hash(fmt.Appendf(nil, "%q", u.Layout.Unique)) // which sorts the keys
	}
	if u.Storage != 0 {
		end = []byte(`,"F":`)
	} else if u.Typing != nil {
		end = []byte(`,"ty":{`)
	}
	return xxh3.Hash(line[:max(0, bytes.LastIndex(line, end))]) + unique
}

// storageHistory tells when the storage of each name's tables last changed. Names may share a stamp.
type storageHistory struct {
	stamps [1 << 12]atomic.Uint32
	placed placedStamps
}

func (h *storageHistory) stamp(name string) *atomic.Uint32 {
	return &h.stamps[xxh3.HashString(name)%uint64(len(h.stamps))]
}

// replaceStorage puts in a unit that differs from the old one in nothing else.
func (r *revision) replaceStorage(old, u *unit) {
	bucket := u.ID.bucket()
	own(&r.units[bucket], &r.ownUnits[bucket])[u.ID] = u
	r.digest[bucket] += u.hash - old.hash
	r.storageSerial, r.stored = r.serial, append(r.stored, u.Name)
	r.history.storage.stamp(u.Name).Store(r.serial)
	r.history.storage.placed.at(xxh3.HashString(u.Name), r.placeOf(u)).Store(r.serial)
}

// StorageVersion numbers the states of the tables' storage, in rising order. A change of that alone leaves the Version as it is.
type StorageVersion uint32

// StorageVersion returns that of the analyzer's catalog.
func (a *Analyzer) StorageVersion() StorageVersion { return StorageVersion(a.catalog.storageSerial) }

// StorageChangedSince is that of q's Footprint for any session.
func (a *Analyzer) StorageChangedSince(q *Query, v StorageVersion) bool {
	footprint := a.Footprint(q, nil, nil)
	return footprint.StorageChangedSince(v)
}

// ComputesNames reports whether q may use objects beyond its Names.
func (q *Query) ComputesNames() bool {
	if !q.UsesCatalog() {
		return false
	}
	_, computes := slices.BinarySearch(q.basis.Load().names, sqltext.Hole)
	return computes
}

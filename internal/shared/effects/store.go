package effects

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/zeebo/xxh3"

	"holdfast/internal/shared/effects/imports"
)

// Store is a copy of one database's catalog, from which analyzers are kept up to date. It is whole, or
// has only what it was asked for by name. The zero Store has nothing. Read and Replace must not overlap.
type Store struct {
	// mu is held to change the rest, and by other goroutines to read it.
	mu     sync.Mutex
	units  [buckets]map[nodeID]*stored
	digest [buckets]uint64
	whole  bool
	asked  map[string]bool // until it is whole
	edits  uint64

	byName   map[string][]namesake
	users    map[nodeID]int // of each function and body
	builtins *builtins
	horizon  string // see horizonQuery; as of the last pass
	started  string // likewise
	small    string // see smallCatalogs; as of the last reading
	passed   uint64 // edits, as of the last full pass
}

type namesake struct {
	id   nodeID
	home string
}

type stored struct {
	name  string
	home  string // its schema, as last read
	line  []byte
	uses  []nodeID // nodes of other units
	stamp uint64   // zero unless it was read with the stamps
	roles uint64   // see Store.RoleNames
}

func storedOf(u *unit) *stored {
	s := &stored{name: u.Name, home: cmp.Or(u.home, u.Schema), line: bytes.Clone(appendLine(nil, u)), roles: u.roleNames()}
	add := func(id nodeID) {
		if id != 0 && id.unit() != u.ID && id.kind() != ofDatabase && (id.key() >= firstUserOID || id.kind() == ofBody) {
			s.uses = append(s.uses, id)
		}
	}
	add(u.Also)
	for _, n := range u.Nodes {
		for _, id := range n.Uses {
			add(id)
		}
	}
	return s
}

func (s *Store) get(id nodeID) *stored { return s.units[id.bucket()][id] }

// Edits counts the changes to what Since would return.
func (s *Store) Edits() uint64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.edits
}

// Whole reports whether the store has had the whole catalog.
func (s *Store) Whole() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.whole
}

// Len returns the number of objects that it has.
func (s *Store) Len() (n int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, bucket := range &s.units {
		n += len(bucket)
	}
	return n
}

// Since returns what brings an analyzer with that digest up to date, or nil if it is.
// If the store is not whole, it is only what has been asked for.
func (s *Store) Since(have Digest) (snapshot []byte, whole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	h := header{Whole: s.whole && len(have) != buckets, Names: slices.Sorted(maps.Keys(s.asked))}
	var differing []int
	for bucket := range buckets {
		if !s.whole || h.Whole || have[bucket] != s.digest[bucket] {
			differing = append(differing, bucket)
		}
	}
	if len(differing) == 0 || !s.whole && s.edits == 0 {
		return nil, s.whole
	}
	if s.whole && !h.Whole {
		h.Buckets = differing
	}
	snapshot = h.encode()
	for _, bucket := range differing {
		for _, id := range slices.Sorted(maps.Keys(s.units[bucket])) {
			snapshot = append(snapshot, s.units[bucket][id].line...)
		}
	}
	return snapshot, s.whole
}

// apply puts in some units, and takes out those that are nil.
func (s *Store) apply(units map[nodeID]*stored, asked []string, whole bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byName == nil {
		s.byName, s.users, s.asked = map[string][]namesake{}, map[nodeID]int{}, map[string]bool{}
	}
	var released []nodeID
	for id, next := range units {
		if old := s.get(id); old != nil && next != nil && bytes.Equal(old.line, next.line) && old.home == next.home {
			old.stamp = next.stamp
		} else if old != nil || next != nil {
			released = append(released, s.set(id, next)...)
		}
	}
	for _, id := range released {
		if id.kind() == ofBody && s.users[id] == 0 {
			s.set(id, nil)
		}
	}
	if s.whole = s.whole || whole; s.whole {
		s.asked = nil
		return
	}
	for _, name := range asked {
		if !s.asked[name] {
			s.asked[name] = true
			s.edits++
		}
	}
}

// set returns what the old unit used.
func (s *Store) set(id nodeID, next *stored) (released []nodeID) {
	bucket := id.bucket()
	count := func(u *stored, step int) {
		s.digest[bucket] += uint64(step) * xxh3.Hash(u.line)
		for _, used := range u.uses {
			if k := used.kind(); k == ofFunction || k == ofBody {
				if s.users[used.unit()] += step; s.users[used.unit()] == 0 {
					delete(s.users, used.unit())
				}
			}
		}
	}
	if old := s.get(id); old != nil {
		count(old, -1)
		delete(s.units[bucket], id)
		if s.byName[old.name] = slices.DeleteFunc(s.byName[old.name], func(other namesake) bool { return other.id == id }); len(s.byName[old.name]) == 0 {
			delete(s.byName, old.name)
		}
		released = old.uses
	}
	if next != nil {
		count(next, 1)
		if s.units[bucket] == nil {
			s.units[bucket] = map[nodeID]*stored{}
		}
		if s.units[bucket][id] = next; next.name != "" {
			s.byName[next.name] = append(s.byName[next.name], namesake{id, next.home})
		}
	}
	s.edits++
	return released
}

// all returns a nil for each unit.
func (s *Store) all() map[nodeID]*stored {
	units := map[nodeID]*stored{}
	for _, bucket := range &s.units {
		for id := range bucket {
			units[id] = nil
		}
	}
	return units
}

// Replace makes the store hold a snapshot from BuildCatalog.
func (s *Store) Replace(snapshot []byte) error {
	_, lines, err := readHeader(snapshot)
	if err != nil {
		return err
	}
	units := s.all()
	for line := range bytes.Lines(lines) {
		u, err := decodeUnit(line)
		if err != nil {
			return err
		}
		units[u.ID] = storedOf(u)
	}
	s.apply(units, nil, true)
	return nil
}

// Read brings the objects that may have changed up to date from conn's database. With All that takes
// a pass over the catalog, and makes the store whole. With nothing, a whole store makes a quicker pass, for
// what is new since the last. conn must be an idle superuser's connection.
func (s *Store) Read(ctx context.Context, conn *pgconn.PgConn, c Changes) error {
	return s.read(ctx, conn, c, nil)
}

func (s *Store) read(ctx context.Context, conn *pgconn.PgConn, c Changes, scan *Scan) (err error) {
	if !s.whole {
		c.In = nil // a name that it has been asked for stands for all its objects
	}
	r := reading{Store: s, conn: conn, found: map[nodeID]*stored{}, small: s.small}
	defer func() { err = errors.Join(err, conn.Exec(ctx, "rollback").Close()) }()
	horizon, started, err := beginReading(ctx, conn)
	if r.afresh = !s.whole || started != s.started; r.afresh && s.whole { // after a rewind, the same xid can stand for another change
		c.All, r.found, s.builtins = true, s.all(), nil
	}
	switch {
	case err != nil, c.All:
	case scan != nil:
		err, horizon = r.byScan(ctx, scan), scan.horizon
	case len(c.Names) == 0 && s.whole:
		err = r.byAge(ctx)
	default:
		err, horizon = r.byNames(ctx, c), s.horizon
	}
	if err == nil && (c.All || s.whole && r.leavesDangling()) {
		err = r.byStamps(ctx)
	}
	if err == nil {
		s.apply(r.found, c.Names, c.All)
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.horizon, s.small = horizon, r.small; c.All || scan != nil && scan.stamps != nil {
			s.passed, s.started = s.edits, started
		}
	}
	return err
}

// mostByOID is how many units are quicker to load by their OIDs than with all the rest.
const mostByOID = 10_000

// reading is one transaction's look at the catalog.
type reading struct {
	*Store
	conn   *pgconn.PgConn
	found  map[nodeID]*stored // nil for what is gone
	small  string
	afresh bool // no stamp in the store counts
	guest  bool // see ReadAsGuest
}

// execute runs a query that the connection keeps prepared. Most looks find nothing, and statements wait for them.
func (r *reading) execute(ctx context.Context, name, query, argument string, scans bool, visit func(int, row)) error {
	return eachRow(ctx, r.conn, prepared(r.conn, name, query, scans)+"execute "+name+" ('"+argument+"')", visit)
}

// prepared returns what must come ahead of such a query in its transaction.
func prepared(conn *pgconn.PgConn, name, query string, scans bool) string {
	sql := fmt.Sprintf("set local enable_seqscan = %t; set local plan_cache_mode = force_generic_plan;", scans)
	if data := conn.CustomData(); data[name] == nil {
		sql, data[name] = sql+"prepare "+name+" as "+query+";", true
	}
	return sql
}

// namesQuery finds what a change to objects of some names can reach: tables' descendants, sequences and types too.
// It takes each name in hexadecimal, with a colon and its schema if it has one.
const namesQuery = `with recursive given (name, schema) as (select convert_from(decode(split_part(entry, ':', 1), 'hex'), 'utf8')::name,
  convert_from(decode(split_part(entry, ':', 2), 'hex'), 'utf8')::name from unnest($1::text[]) entry),
 names (name, first, last) as materialized (select name, 0::oid, 4294967295::oid from given where schema = ''
  union all select name, oid, oid from given, lateral (select oid from pg_namespace where nspname = schema offset 0) n),
 tables (oid) as (select oid from names, lateral (select oid from pg_class where relname = name and relnamespace between first and last and ` + notableRelation + ` offset 0) c
  union select inhrelid from tables, lateral (select inhrelid from pg_inherits where inhparent = tables.oid offset 0) children),
 types as (select oid, typarray from names, lateral (select oid, typarray from pg_type where typname = name and typnamespace between first and last offset 0) t
  union all select oid, typarray from pg_type where oid = any(array(select reltype from pg_class where oid = any(array(table tables)))))
select 1, oid, '', '' from tables
union all select 2, unnest(array[oid, typarray]), '', '' from types
union all select 3, oid, '', '' from names, lateral (select oid from pg_proc where proname = name and pronamespace between first and last offset 0) p
union all ` + smallRow

// CastsAndOperators is a name under which those are read, even into a store that is not whole.
const CastsAndOperators = "pg_cast"

func (r *reading) byNames(ctx context.Context, c Changes) error {
	var ids []nodeID
	var list []string
	for _, name := range c.Names {
		schemas := c.In[name]
		if ids = r.appendNamed(r.appendNamed(ids, name, schemas), "_"+name, schemas); name == CastsAndOperators {
			ids = append(ids, databaseUnit)
		}
		if len(schemas) == 0 {
			schemas = []string{""}
		}
		for _, schema := range schemas {
			if name != "" && !strings.Contains(name+schema, "\x00") {
				list = append(list, hex.EncodeToString([]byte(name))+":"+hex.EncodeToString([]byte(schema)))
			}
		}
	}
	err := r.execute(ctx, "holdfast_names", namesQuery, "{"+strings.Join(list, ",")+"}", false, func(_ int, found row) {
		if found.oid(0) == 0 {
			ids = r.noteSmall(ids, found.text(2))
			return
		}
		ids = append(ids, nodeOf(kind(found.oid(0)), found.oid(1), 0))
	})
	if err != nil {
		return err
	}
	return r.followChanged(ctx, ids)
}

// appendNamed appends the units of a name in some schemas, or with none in all.
func (s *Store) appendNamed(ids []nodeID, name string, schemas []string) []nodeID {
	for _, one := range s.byName[name] {
		if len(schemas) == 0 || slices.Contains(schemas, one.home) {
			ids = append(ids, one.id)
		}
	}
	return ids
}

func (r *reading) byAge(ctx context.Context) error {
	recent, small, err := readRecent(ctx, r.conn, r.horizon)
	ids := r.noteSmall(r.withNamesakes(recent), small)
	switch {
	case err != nil:
		return err
	case len(ids) > mostByOID:
		return r.byStamps(ctx)
	}
	return r.followChanged(ctx, ids)
}

// noteSmall adds the units of operators, casts, schemas and the like, which no analysis names, if their sign has changed.
func (r *reading) noteSmall(ids []nodeID, sign string) []nodeID {
	if sign == r.small {
		return ids
	}
	if r.small = sign; r.whole {
		ids = append(ids, databaseUnit)
	}
	return append(ids, bindingsUnit)
}

// unstamped reports whether a unit is one of those.
func unstamped(id nodeID) bool { return id == databaseUnit || id == bindingsUnit }

// followChanged is follow for those of the units that have another stamp than in the store.
func (r *reading) followChanged(ctx context.Context, ids []nodeID) error {
	if len(ids) == 0 {
		return nil
	}
	var oids []string
	for _, id := range ids {
		oids = append(oids, strconv.FormatUint(id.key(), 10))
	}
	now := stamps{}
	err := r.execute(ctx, "holdfast_stamps", stampQuery("= any($1::oid[])"), "{"+strings.Join(oids, ",")+"}", false, now.add)
	if err == nil {
		err = r.follow(ctx, slices.DeleteFunc(ids, func(id nodeID) bool {
			old := r.get(id)
			stamp, exists := now[id]
			return !unstamped(id) && (old == nil && !exists || old != nil && exists && old.stamp == stamp)
		}))
	}
	r.stamp(now)
	return err
}

// follow loads some units, and those that they use if the store may have missed a change there.
func (r *reading) follow(ctx context.Context, ids []nodeID) error {
	// PostgreSQL's own relations come only with the whole catalog.
	for ids = slices.DeleteFunc(ids, func(id nodeID) bool { return !unstamped(id) && id.key() < firstUserOID }); len(ids) > 0; {
		slices.Sort(ids)
		ids = slices.Compact(ids)
		l, err := r.load(ctx, ids)
		if err != nil {
			return err
		}
		var next []nodeID
		if l.hasCFunction {
			next = append(next, databaseUnit) // for its library's settings
		}
		for _, id := range ids {
			old, now := r.get(id), r.found[id]
			for _, used := range usesOf(now) {
				if r.get(used.unit()) == nil {
					next = append(next, used.unit())
				}
			}
			for _, used := range usesOf(old) {
				// A table takes its sequences and partitions with it.
				if used.kind() == ofRelation && (now == nil || used.slot() == actAdvance) {
					next = append(next, used.unit())
				}
			}
		}
		ids = slices.DeleteFunc(next, func(id nodeID) bool { _, done := r.found[id]; return done })
	}
	return nil
}

func usesOf(u *stored) []nodeID {
	if u == nil {
		return nil
	}
	return u.uses
}

func (r *reading) load(ctx context.Context, ids []nodeID) (*loader, error) {
	b := r.builtins
	if b == nil {
		b = &builtins{functions: map[uint32]function{}, bySymbol: map[string]uint32{}, reaches: map[libraryFile]imports.Reach{}}
	}
	l := newLoader(b)
	l.guest = r.guest
	if err := l.load(ctx, r.conn, ids); err != nil {
		return nil, err
	}
	r.builtins = b
	for _, id := range ids {
		r.found[id] = nil
	}
	for id, u := range l.units {
		r.found[id] = storedOf(u)
	}
	return l, nil
}

// leavesDangling reports whether a function is gone that others used, as after DROP ... CASCADE.
// Until those are read again, they would seem to call one that is not known.
func (r *reading) leavesDangling() bool {
	for id, u := range r.found {
		if u == nil && r.get(id) != nil && r.users[id] > 0 {
			return true
		}
	}
	return false
}

// byStamps is a full pass. Statements wait for one after each ANALYZE and temporary table, so one that finds nothing runs a single prepared query.
func (r *reading) byStamps(ctx context.Context) error {
	stamps, small, err := readStamps(ctx, r.conn)
	if err != nil {
		return err
	}
	ids, gone := r.differing(stamps)
	ids = r.noteSmall(ids, small)
	for _, id := range gone {
		r.found[id] = nil
	}
	if !r.afresh && len(ids) == 0 && len(r.found) == 0 && r.passed == r.edits {
		return nil
	}
	if ids = append(slices.DeleteFunc(ids, unstamped), databaseUnit, bindingsUnit); r.afresh || len(ids) > mostByOID {
		ids = nil
	}
	if _, err := r.load(ctx, ids); err != nil {
		return err
	}
	r.stamp(stamps)
	return nil
}

func (r *reading) stamp(stamps map[nodeID]uint64) {
	for id, u := range r.found {
		if u != nil {
			u.stamp = stamps[id]
		}
	}
}

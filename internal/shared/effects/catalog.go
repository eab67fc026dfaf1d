package effects

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strings"

	"holdfast/internal/shared/sqltext"

	"github.com/zeebo/xxh3"
)

// catalog is one state of the graph, with its indexes. It is immutable once
// built, and shares with the state before it all the buckets that are the same.
type catalog struct {
	database
	history *history
	serial  uint32
	sight   *sight // nil but in a copy that one analysis has to itself
	apart   *apart // likewise
	revised *revised

	storageSerial uint32 // of the last revision that changed a table's storage

	lately, latelyStored lately // by Version and by StorageVersion

	units  [buckets]map[nodeID]*unit
	digest [buckets]uint64
	names  [buckets]map[string]*named

	schemas *schemaIndex // nil if the engine has none

	operators      map[string][]object
	casts          map[string][]object
	keywordCasts   []object        // those to one of keywordTypes
	builtins       map[string]bool // true if volatile
	stable         map[string]bool
	modulePrefixes map[string]bool
	telling        map[string]bool // functions whose arguments may be read

	getters           map[string]int // how many units read each of gets
	gets              []string       // see StoredGets
	passed            []string       // those of gets that are read through a wrapper
	unloggedSequences int
	readers           map[string]int // the same as getters, for reads
	setters           map[string]int // the same, for StoredSets
	changers          SpeltChanges
	reads             []string // see StoredReads
	outside, unlogged int      // the units that have those effects
}

// named is all that one name stands for.
type named struct {
	serial    uint32 // of the catalog that may change it
	relations []*relation
	functions []object
	types     []object
	arrays    []object // types that have an underscore before the name
	inSchema  int      // the relations in the schema of this name

	hasOwnType bool // one of types is no row's or array
}

var nameless named

func nameBucket(name string) int { return int(xxh3.HashString(name) % buckets) }

func (c *catalog) named(name string) *named {
	return cmp.Or(c.names[nameBucket(name)][name], &nameless)
}

func (c *catalog) unit(id nodeID) *unit { return c.units[id.unit().bucket()][id.unit()] }

func (u *unit) node(id nodeID) *node {
	if i, found := slices.BinarySearchFunc(u.Nodes, id, func(n *node, id nodeID) int { return cmp.Compare(n.ID, id) }); found {
		return u.Nodes[i]
	}
	return nil
}

// revision makes the catalog that follows old.
type revision struct {
	*catalog
	old                *catalog
	ownUnits, ownNames [buckets]bool
	touched            map[string]*named
	changed            []*unit  // as they were, and as they are
	stored             []string // the names whose storage has changed
}

// revise returns the catalog with a snapshot laid over it, or c if that changes nothing.
func (c *catalog) revise(snapshot []byte) (*catalog, error) {
	h, lines, err := readHeader(snapshot)
	if err != nil {
		return nil, err
	}
	next := *c
	next.serial, next.getters, next.readers = c.history.serials.Add(1), maps.Clone(c.getters), maps.Clone(c.readers)
	next.setters, next.changers = maps.Clone(c.setters), maps.Clone(c.changers)
	r := revision{catalog: &next, old: c, touched: map[string]*named{}}
	doomed := c.coveredBy(h)
	for line := range bytes.Lines(lines) {
		if hash := xxh3.Hash(line); doomed[hash] != nil {
			delete(doomed, hash)
			continue
		}
		u, err := decodeUnit(line)
		if err != nil {
			return nil, err
		}
		r.put(u)
	}
	for _, u := range doomed {
		if r.unit(u.ID) == u {
			r.remove(u)
		}
	}
	if r.stored != nil {
		next.latelyStored = c.latelyStored.after(c.storageSerial, r.stored)
	}
	switch {
	case r.unit(databaseUnit) == nil:
		return nil, errDamaged
	case len(r.changed) == 0 && next.storageSerial == c.storageSerial:
		return c, nil
	case len(r.changed) == 0:
		next.serial = c.serial
		return &next, nil
	}
	next.revised = &revised{}
	r.finish()
	next.revised.names, next.revised.everything = sortedOnce(next.revised.names), c.history.everything.Load() == next.serial
	next.lately = c.lately.after(c.serial, next.revised.names)
	return &next, nil
}

// coveredBy returns, by hash, the units that are gone unless the snapshot has them.
func (c *catalog) coveredBy(h header) map[uint64]*unit {
	covered := map[uint64]*unit{}
	for bucket, units := range c.units {
		if h.Whole || slices.Contains(h.Buckets, bucket) {
			for _, u := range units {
				covered[u.hash] = u
			}
		}
	}
	for _, name := range h.Names {
		n := c.named(name)
		for _, r := range n.relations {
			if u := c.unit(r.Actions[actRead]); u.ID.key() >= firstUserOID { // PostgreSQL's own come only with the whole
				covered[u.hash] = u
			}
		}
		for _, o := range slices.Concat(n.functions, n.types) {
			covered[c.unit(o.Node).hash] = c.unit(o.Node)
		}
	}
	return covered
}

// own returns a bucket that the new catalog may change.
func own[K comparable, V any](bucket *map[K]V, owned *bool) map[K]V {
	if !*owned {
		if *owned, *bucket = true, maps.Clone(*bucket); *bucket == nil {
			*bucket = map[K]V{}
		}
	}
	return *bucket
}

// edit returns an entry that the new catalog may change.
func (r *revision) edit(name string) *named {
	n := r.named(name)
	if n.serial != r.serial {
		n = &named{r.serial, slices.Clone(n.relations), slices.Clone(n.functions), slices.Clone(n.types), slices.Clone(n.arrays), n.inSchema, false}
		bucket := nameBucket(name)
		own(&r.names[bucket], &r.ownNames[bucket])[name], r.touched[name] = n, n
	}
	return n
}

func (r *revision) put(u *unit) {
	if old := r.unit(u.ID); old != nil && old.hash == u.hash {
		return
	} else if old != nil && old.definition == u.definition {
		r.replaceStorage(old, u)
		return
	} else if old != nil {
		r.remove(old)
	}
	bucket := u.ID.bucket()
	own(&r.units[bucket], &r.ownUnits[bucket])[u.ID] = u
	r.count(u, 1)
	o := object{Name: u.Name, Node: u.ID, Schema: u.Schema, Callable: u.Callable, Unary: u.Unary, OfRow: u.OfRow, Wrapper: u.Wrapper}
	switch u.ID.kind() {
	case ofRelation:
		rel := &relation{Schema: u.Schema, Defaults: u.Defaults, Key: u.Key}
		for a := range actionCount {
			if a != actAdvance || u.Sequence {
				rel.Actions[a] = u.ID.at(a)
			}
		}
		n := r.edit(u.Name)
		n.relations = append(n.relations, rel)
	case ofFunction:
		n := r.edit(u.Name)
		n.functions = append(n.functions, o)
	case ofType:
		n := r.edit(u.Name)
		n.types = append(n.types, o)
		if element, isArray := strings.CutPrefix(u.Name, "_"); isArray {
			n = r.edit(element)
			n.arrays = append(n.arrays, o)
		}
	}
}

func (r *revision) remove(u *unit) {
	bucket := u.ID.bucket()
	delete(own(&r.units[bucket], &r.ownUnits[bucket]), u.ID)
	r.count(u, -1)
	same := func(o object) bool { return o.Node == u.ID }
	n := r.edit(u.Name)
	n.relations = slices.DeleteFunc(n.relations, func(rel *relation) bool { return rel.Actions[actRead] == u.ID })
	n.functions, n.types = slices.DeleteFunc(n.functions, same), slices.DeleteFunc(n.types, same)
	n = r.edit(strings.TrimPrefix(u.Name, "_"))
	n.arrays = slices.DeleteFunc(n.arrays, same)
}

// count adds a unit to the totals, or takes it out.
func (r *revision) count(u *unit, step int) {
	r.changed = append(r.changed, u)
	r.digest[u.ID.bucket()] += uint64(step) * u.hash
	if u.ID.kind() == ofRelation {
		r.edit(u.Schema).inSchema += step
	}
	if u.Sequence && u.Unlogged {
		r.unloggedSequences += step
	}
	if u.Unlogged {
		r.unlogged += step
	}
	tally := func(counts map[string]int, name string) {
		if counts[name] += step; counts[name] == 0 {
			delete(counts, name)
		}
	}
	for _, n := range u.Nodes {
		if n.Flags&Outside != 0 && !u.Upkeep {
			r.outside += step
		}
		for _, name := range n.storedSets() {
			tally(r.setters, name)
		}
		eachSpeltChange(n.SQL+n.PLpgSQL, true, func(name string) { tally(r.changers, name) })
		for name, lenient := range n.storedReads {
			if tally(r.readers, name); !lenient && name != sqltext.Hole {
				tally(r.getters, name)
			}
		}
	}
}

func (r *revision) finish() {
	byNode := func(a, b object) int { return cmp.Compare(a.Node, b.Node) }
	ownTelling := false
	for name, n := range r.touched {
		slices.SortFunc(n.relations, func(a, b *relation) int { return cmp.Compare(a.Actions[actRead], b.Actions[actRead]) })
		slices.SortFunc(n.functions, byNode)
		slices.SortFunc(n.types, byNode)
		n.hasOwnType = slices.ContainsFunc(n.types, func(o object) bool { return o.Schema != "" })
		if len(n.relations)+len(n.functions)+len(n.types)+len(n.arrays)+n.inSchema == 0 {
			delete(r.names[nameBucket(name)], name)
		}
		switch tells := argumentsMatter[name] != 0 || slices.ContainsFunc(n.functions, func(f object) bool { return f.Wrapper != nil }); {
		case tells == r.telling[name]:
		case tells:
			own(&r.telling, &ownTelling)[name] = true
		default:
			delete(own(&r.telling, &ownTelling), name)
		}
	}
	if slices.ContainsFunc(r.changed, mayPassNames) {
		r.passed = r.passedGets()
	}
	r.gets, r.reads = sortedOnce(append(slices.Collect(maps.Keys(r.getters)), r.passed...)), slices.Sorted(maps.Keys(r.readers))
	if u := r.unit(databaseUnit); u != r.old.unit(databaseUnit) {
		r.indexDatabase(u.Database)
		r.stampImplied(r.old.unit(databaseUnit), u)
		r.history.everything.Store(r.serial)
	}
	r.indexSchemas()
	r.stampSchemas()
	if (r.unloggedSequences > 0) != (r.old.unloggedSequences > 0) {
		r.history.everything.Store(r.serial)
	}
	for _, u := range r.changed {
		if u.Name != "" { // a body changes with its function
			r.stamp(u.Name, u)
		}
		if u.ID.kind() == ofFunction && r.old.unit(u.ID) == u {
			r.revised.functions = append(r.revised.functions, u.Name)
		}
		if u.OfRow || u.ID.kind() == ofType && (u.Callable || len(u.Nodes) > 0) || u.ID.kind() == ofRelation && u.node(u.ID.at(actRow)) != nil {
			r.stamp(anyWord, u)
		}
	}
}

// stampImplied notes which functions have come to run without being named.
func (r *revision) stampImplied(was, is *unit) {
	if was == nil {
		return
	}
	for _, n := range is.Nodes {
		before := cmp.Or(was.node(n.ID), &node{})
		for _, id := range n.Uses {
			if u := r.unit(id); u != nil && !slices.Contains(before.Uses, id) {
				r.stamp(u.Name, nil)
			}
		}
	}
}

func (c *catalog) indexDatabase(d *database) {
	c.database, c.operators, c.casts, c.keywordCasts = *d, indexOf(d.Operators), indexOf(d.Casts), nil
	for _, cast := range d.Casts {
		if keywordTypes[strings.TrimPrefix(cast.Name, "_")] {
			c.keywordCasts = append(c.keywordCasts, cast)
		}
	}
	c.builtins, c.modulePrefixes = map[string]bool{}, setOf(strings.Join(d.ModulePrefixes, " "))
	c.stable = setOf(d.Stable)
	for name := range strings.FieldsSeq(d.Builtins) {
		c.builtins[name] = false
	}
	for name := range strings.FieldsSeq(d.Volatile) {
		c.builtins[name] = true
	}
}

func indexOf(objects []object) map[string][]object {
	x := map[string][]object{}
	for _, o := range objects {
		x[o.Name] = append(x[o.Name], o)
	}
	return x
}

// emptyCatalog starts a history.
func emptyCatalog() *catalog {
	c := &catalog{history: &history{}, revised: &revised{}, telling: map[string]bool{}, getters: map[string]int{}, readers: map[string]int{}, setters: map[string]int{}, changers: SpeltChanges{}}
	for name := range argumentsMatter {
		c.telling[name] = true
	}
	return c
}

package effects

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unicode/utf8"

	"holdfast/internal/shared/sqltext"

	"github.com/zeebo/xxh3"
)

// An analysis notes each name that it looks up, found or not, and the name of each
// object that it reaches. It holds for as long as nothing of those names changes.

// history tells when each name last changed, over all the states of one database's
// catalog. Names that share a stamp only cost each other an analysis.
type history struct {
	serials    atomic.Uint32
	everything atomic.Uint32
	stamps     [1 << 14]atomic.Uint32
	placed     placedStamps
	storage    storageHistory
}

func (h *history) stamp(name string) *atomic.Uint32 {
	return &h.stamps[xxh3.HashString(name)%uint64(len(h.stamps))]
}

// anyWord is among the names of an analysis that found that some words are neither
// types with effects nor functions of a row.
const anyWord = "\x00"

// usesUnnamed notes a use of operators, casts or event triggers, which have no names among the units.
// It gives the analysis a name to be looked at, and any look reads those.
func (a *analysis) usesUnnamed() { a.names = append(a.names, unnamed) }

const unnamed = "pg_operator"

// basis is what one analysis rests on. Only checked, looked and ownTypes change.
type basis struct {
	names   []string // in order; a hole stands for all
	lacking []string // see Query.Lacks
	serial  uint32   // of the catalog
	leads   leads
	checked atomic.Uint32
	looked  Looked

	ownTypes atomic.Pointer[ownTypes]
}

// Looked belongs to the caller, which notes here when an analysis's names were last read from the server.
type Looked struct{ AsOf, Earliest uint64 }

// Looked returns the notes of a Query that has names.
func (q *Query) Looked() *Looked { return &q.basis.Load().looked }

func (a *analysis) basis() *basis {
	const maxLacking = 64
	slices.Sort(a.names)
	slices.Sort(a.lacking)
	lacking := slices.Compact(a.lacking)
	return &basis{names: slices.Clone(slices.Compact(a.names)), lacking: lacking[:min(len(lacking), maxLacking)], serial: a.catalog.serial, leads: a.settledLeads()}
}

// holds reports whether an analysis is right for this catalog, or is of a later one.
func (c *catalog) holds(b *basis) bool {
	if b.serial >= c.serial || b.checked.Load() == c.serial {
		return true
	}
	if c.changedSince(b, b.serial) {
		return false
	}
	b.checked.Store(c.serial)
	return true
}

// knows reports whether a cached Query may be given out.
func (a *Analyzer) knows(q *Query, text []byte, seeker Seeker) bool {
	footprint := a.Footprint(q, text, seeker)
	return footprint.Holds()
}

func (c *catalog) changedSince(b *basis, serial uint32) bool {
	return c.serial > serial && (c.history.everything.Load() > serial || c.lately.anyChanged(b.names, serial, c.history.stamp, func(string) bool { return true }))
}

// Version numbers the states of an analyzer's catalog, in rising order.
type Version uint32

// Version returns that of the analyzer's catalog.
func (a *Analyzer) Version() Version { return Version(a.catalog.serial) }

// ChangedSince reports whether anything that q rests on may differ from what it was in an earlier version.
func (a *Analyzer) ChangedSince(q *Query, v Version) bool {
	return q.UsesCatalog() && a.catalog.changedSince(q.basis.Load(), uint32(v))
}

// UsesCatalog reports whether any change of the schema could change what q does.
func (q *Query) UsesCatalog() bool {
	b := q.basis.Load()
	return b != nil && len(b.names) > 0
}

// DependsOn reports whether such a change could change what q does.
func (q *Query) DependsOn(c *Changes) bool {
	if !q.UsesCatalog() {
		return false
	}
	few, many := q.basis.Load().names, c.Names
	if _, all := slices.BinarySearch(few, sqltext.Hole); c.All || all && len(many) > 0 {
		return true
	}
	if len(few) > len(many) {
		few, many = many, few
	}
	return slices.ContainsFunc(few, func(name string) bool {
		_, found := slices.BinarySearch(many, name)
		return found
	})
}

// Names lists the objects that q rests on, as far as they can be named.
func (q *Query) Names() []string {
	if !q.UsesCatalog() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(q.basis.Load().names), func(name string) bool { return !isName(name) })
}

// HasNames reports whether Names lists any.
func (q *Query) HasNames() bool {
	return q.UsesCatalog() && slices.ContainsFunc(q.basis.Load().names, isName)
}

func isName(name string) bool { return name != sqltext.Hole && name != anyWord && name != "" }

// Lacks lists the relations and functions that the text names, and the catalog does not have.
func (q *Query) Lacks() []string {
	if b := q.basis.Load(); b != nil {
		return b.lacking
	}
	return nil
}

// exact returns the name as the catalog has it, unless it may stand for several. One with
// a hole stands for all that start alike. So does one that leaves ASCII, unless both sides are in UTF-8.
func (w *walker) exact(name string) (string, bool) {
	prefix := asciiPrefix(name)
	if !strings.Contains(name, sqltext.Hole) && (prefix == len(name) || w.comparable() && utf8.ValidString(name)) || prefix >= sqltext.MaxNameLength {
		return strings.ToValidUTF8(name[:min(len(name), sqltext.MaxNameLength)], ""), true
	}
	return "", false
}

// find returns all that a name may stand for. One that is computed may have a schema in it.
func (w *walker) find(name string) *named {
	if strings.Contains(name, sqltext.Hole) {
		return w.findAnywhere(name)
	}
	return w.catalog.seen(w.findAnywhere(name))
}

// mostQuickNamesakes is how many objects of one name Quick follows. Each takes a microsecond or two, for which all sessions wait.
const mostQuickNamesakes = 256

// findAnywhere is find for every session.
func (w *walker) findAnywhere(name string) *named {
	if exact, ok := w.exact(name); ok {
		w.names = append(w.names, exact)
		if n := w.catalog.named(exact); len(n.relations)+len(n.functions) <= mostQuickNamesakes || w.mayTakeTime() {
			return n
		}
		return &nameless
	}
	w.names = append(w.names, sqltext.Hole)
	prefix, hasHole := name[:asciiPrefix(name)], strings.Contains(name, sqltext.Hole)
	var names []string
	for _, bucket := range &w.catalog.names {
		for candidate := range bucket {
			if rest, ok := strings.CutPrefix(candidate, prefix); ok && (hasHole || rest != "" && !IsASCII(rest[:1])) {
				names = append(names, candidate)
			}
		}
	}
	slices.Sort(names)
	all := &named{}
	for _, candidate := range names {
		n := w.catalog.named(candidate)
		all.relations, all.functions, all.types = append(all.relations, n.relations...), append(all.functions, n.functions...), append(all.types, n.types...)
	}
	return all
}

// lack notes a name that the catalog does not have, but that the server may have by now.
func (w *walker) lack(schema, name string) {
	if exact, ok := w.exact(name); ok && !w.inCatalog && !strings.HasPrefix(schema, "pg_temp") {
		w.lacking = append(w.lacking, exact)
	}
}

// mostQuickNodes is how many nodes Quick follows at a time. A table has several for each partition.
const mostQuickNodes = 2048

// reach calls visit with each node that these set off, until it returns false.
func (a *analysis) reach(from []nodeID, visit func(*node) (uses []nodeID, more bool)) {
	var space [16]nodeID
	seen := map[nodeID]bool{}
	for pending := append(space[:0], from...); len(pending) > 0; {
		id := pending[len(pending)-1]
		if pending = pending[:len(pending)-1]; id == 0 || seen[id] {
			continue
		}
		if seen[id] = true; len(seen) > mostQuickNodes && !a.mayTakeTime() {
			return
		}
		if a.reached.note(id) {
			continue
		}
		if parts, replaced := a.catalog.partsInSight(id); replaced {
			pending, a.names = append(pending, parts...), append(a.names, "")
			continue
		}
		var n *node
		if u := a.catalog.unit(id); u != nil {
			a.reached.view = a.reached.view || id == u.ID && u.isView()
			if n, pending = u.node(id), u.appendImplied(pending, id); len(a.names) == 0 || a.names[len(a.names)-1] != u.Name {
				a.names = append(a.names, u.Name)
			}
			a.noteLeads(u, n)
		} else if id.kind() == ofFunction || id.kind() == ofBody {
			n, a.names = unknownCode, append(a.names, sqltext.Hole) // it is in a temporary schema
		}
		if n == nil {
			continue
		}
		uses, more := visit(n)
		if !more {
			return
		}
		pending = append(pending, uses...)
	}
}

var unknownCode = &node{facts: facts{Flags: Unknown}}

// appendImplied appends what a node sets off like every other of its kind and slot.
func (u *unit) appendImplied(ids []nodeID, id nodeID) []nodeID {
	switch k, slot := id.kind(), id.slot(); {
	case k == ofType && slot == typeValue:
		return append(ids, u.Also, nodeOf(ofDatabase, id.key(), databaseImplied))
	case k != ofRelation:
	case slot == actRead:
		return append(ids, u.Also, id.at(actRow), id.at(actInherit))
	case slot == actInsert, slot == actUpdate:
		return append(ids, id.at(actRead), id.at(actCheck))
	case slot == actDelete:
		return append(ids, id.at(actRead))
	case slot == actTruncate:
		return append(ids, id.at(actInherit))
	}
	return ids
}

// anyActs reports whether any of the objects leads to an effect.
func (a *analysis) anyActs(objects []object) (acts bool) {
	for i := 0; i < len(objects) && !acts; i++ {
		a.reach([]nodeID{objects[i].Node}, func(n *node) ([]nodeID, bool) {
			acts = n.acts()
			return n.Uses, !acts
		})
	}
	return acts
}

// typeActs reports whether a word is the name of a type that has effects, or whose array has.
func (a *analysis) typeActs(word []byte) bool {
	n := a.catalog.names[xxh3.Hash(word)%buckets][string(word)]
	if n != nil && (a.anyActs(n.types) || a.anyActs(n.arrays)) {
		return true
	}
	casts := a.catalog.casts
	return len(casts) > 0 && (a.anyActs(casts[string(word)]) || a.anyActs(casts["_"+string(word)]))
}

// analysedCode is what a node's code was last found to do. That depends on the names in it.
type analysedCode struct {
	mu     sync.Mutex
	latest atomic.Pointer[codeFacts]
}

type codeFacts struct {
	facts
	basis *basis
}

// factsOf returns a node's facts, with its calls and body analysed, or nil if there is no time for that.
func (a *analysis) factsOf(n *node) *facts {
	if !n.hasCode() && !a.catalog.passesToWrapper(n) {
		return &n.facts
	}
	done := a.catalog.analysed(n).latest.Load()
	if done == nil || !a.catalog.holds(done.basis) {
		if !a.mayTakeTime() {
			return nil
		}
		done = a.catalog.analyse(n)
	}
	a.names = append(a.names, done.basis.names...)
	a.leads.noteCode(n.ID, &done.basis.leads)
	return &done.facts
}

func (c *catalog) analyse(n *node) *codeFacts {
	kept := c.analysed(n)
	kept.mu.Lock()
	defer kept.mu.Unlock()
	if done := kept.latest.Load(); done != nil && c.holds(done.basis) {
		return done
	}
	w := walker{analysis: newAnalysis(c), src: &source{}, inCatalog: true}
	w.add(&n.facts)
	w.Applies = slices.Clone(n.Applies)
	for _, call := range n.Calls {
		first, args := len(w.Gets), constantArguments(call.Args)
		for i := range min(len(args), len(call.Origins)) {
			args[i].origin = call.Origins[i]
		}
		if w.callWith(call.Name, args); call.Lenient && args.isTrue(1) {
			w.markLenient(first)
		}
	}
	w.sqlBody(n.SQL, nil)
	w.plpgsqlBody(n.PLpgSQL, unknownValues(n.Params))
	if len(w.Sets)+len(w.Uses) > 0 && hasPrecise(n.SQL+n.PLpgSQL) {
		w.Traits |= computesArgument
		for i := range w.Sets {
			w.Sets[i].Precise = true
		}
	}
	rest := w.followPassed(n)
	w.Uses = append(w.Uses, rest...)
	done := &codeFacts{w.facts, w.basis()}
	kept.latest.Store(done)
	return done
}

// add takes in all of other but what it sets off.
func (f *facts) add(other *facts) {
	f.Flags, f.Isolation = f.Flags|other.Flags, max(f.Isolation, other.Isolation)
	f.Sets, f.Gets = append(f.Sets, other.Sets...), append(f.Gets, other.Gets...)
	f.Notices, f.Traits, f.Entered = f.Notices || other.Notices, f.Traits|other.Traits, append(f.Entered, other.Entered...)
	f.GetsOwn, f.Reads = append(f.GetsOwn, other.GetsOwn...), append(f.Reads, other.Reads...)
	f.Currvals, f.Validates = append(f.Currvals, other.Currvals...), f.Validates || other.Validates
	f.Spliced, f.Makes = append(f.Spliced, other.Spliced...), append(f.Makes, other.Makes...)
	f.Declares, f.Retypes = append(f.Declares, other.Declares...), append(f.Retypes, other.Retypes...)
	f.DeclaredIn = append(f.DeclaredIn, other.DeclaredIn...)
	f.Sequences, f.Changes = append(f.Sequences, other.Sequences...), append(f.Changes, other.Changes...)
}

// gather adds the facts of all that the statement sets off. Its results are those fields of a Statement.
func (w *walker) gather() (parseDraws, defersNotices bool) {
	var late, checks, callees []nodeID
	if w.Traits&computesArgument != 0 {
		callees = slices.Clone(w.Uses)
	}
	var free [][]string
	var switching, running []*node
	var applied []application
	own := w.Flags
	w.follow(w.Uses, func(n *node, f *facts) {
		if w.catalog.enter(n); n.Flags&runsCode != 0 {
			running = append(running, n)
		}
		if w.noteOtherTables(n); n.Switches != nil {
			switching = append(switching, n)
		}
		if n.ID.kind() == ofType && n.ID.slot() == typeValue {
			checks = append(checks, n.ID)
		}
		if n.ID.kind() == ofType || n.ID.kind() == ofRelation {
			applied = append(applied, n.Applies...)
		}
		if n.Free != nil {
			free = append(free, n.Free)
		}
		callees = n.computedCallees(callees, f)
		if w.add(f); f.Flags&defersCode != 0 {
			late = append(late, f.Uses...)
		}
	})
	w.settleTraits(running, own)
	w.settleHandedOn(callees)
	for _, id := range w.Entered {
		if u := w.catalog.unit(id); u != nil && u.node(id) != nil && u.node(id).Switches != nil {
			switching = append(switching, u.node(id))
		}
	}
	if switching != nil {
		w.switched = w.switchedBeneath(switching)
	}
	if applied != nil {
		w.kept = w.settleKept(applied, switching, running)
	}
	for _, field := range sortedOnce(w.Spliced) {
		if slices.ContainsFunc(free, func(fields []string) bool { return slices.Contains(fields, field) }) {
			w.Flags |= splices.hidden()
		}
	}
	w.textInSight = own&(runsCode|splices.hidden()) == 0 && w.splicesInSight(running)
	if len(w.Sequences) > 0 {
		w.follow(checks, func(_ *node, f *facts) { parseDraws = parseDraws || len(f.Sequences) > 0 })
	}
	if w.Flags &^= defersCode; late != nil {
		w.follow(late, func(_ *node, f *facts) {
			defersNotices = defersNotices || f.Notices || f.Flags&(Opaque|Holds|unseen) != 0 // DDL has notices of its own
			if w.Flags&splices.hidden() != 0 && (f.Flags&splices.hidden() != 0 || len(f.Spliced) > 0) {
				w.Traits |= DefersText
			}
			if f.Flags&(Deferred|Opaque) != 0 {
				w.Flags |= Exposes // what it defers in turn waits its turn only within the commit
			}
		})
	}
	return parseDraws, defersNotices
}

// defersCode is gathered from a deferrable trigger that runs a user's function.
const defersCode Flags = 1 << 60

// follow is reach for the nodes' facts, with their code analysed.
func (w *walker) follow(from []nodeID, visit func(*node, *facts)) {
	w.reach(from, func(n *node) ([]nodeID, bool) {
		f := w.factsOf(n)
		if f == nil {
			return nil, false
		}
		visit(n, f)
		return f.Uses, true
	})
}

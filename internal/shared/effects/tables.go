package effects

import (
	"maps"
	"slices"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A write that rests on other rows does the same again if no commit that it did not see has changed them. This file names their tables.

// RowChanges is a set of ways in which a table's rows can change.
type RowChanges uint8

// The ways, as far as the log tells them apart.
const (
	NewKey      RowChanges = 1 << iota // an insert, or an update of the primary key
	FreedKey                           // a delete, or an update of any indexed column
	OtherChange                        // any other update
	AnyChange   = NewKey | FreedKey | OtherChange
)

// TableChanges is some changes to one table.
type TableChanges struct {
	OID     uint32 // or SystemCatalogs
	Changes RowChanges
	Guarded RowChanges `json:",omitempty"` // those of them that a replay can look for row by row: see Statement.Guards
}

// SystemCatalogs stands for all those that DDL changes.
const SystemCatalogs = 0

// otherCatalogs are the rest: large objects' data, statistics and replication origins.
var otherCatalogs = []uint64{2613, 2619, 3429, 6000}

// The most tables among a Statement's RestsOn and WritesTo. A name has one for each tenant's schema.
const mostRestedOn, mostWrittenTo = 1024, 16

// WritesElsewhere reports whether a statement may change tables beyond its WritesTo, or have later ones do so.
func (st *Statement) WritesElsewhere() bool {
	return st.Unseen || st.Flags&Defines == Defines || len(st.WritesTo) >= mostWrittenTo
}

// These nodes are in no unit. Reaching one says something of a statement.
var (
	readsCatalogs      = databaseUnit.at(5)
	readsAnyTable      = databaseUnit.at(6)
	looksUpNames       = databaseUnit.at(7)
	readsWallClock     = databaseUnit.at(8)
	comparesTimes      = databaseUnit.at(9)
	restartsSequences  = databaseUnit.at(10)
	ranksFresh         = databaseUnit.at(11)
	disguisesFresh     = databaseUnit.at(12)
	readsStatistics    = databaseUnit.at(13)
	hidesText          = databaseUnit.at(14)
	readsQueryText     = databaseUnit.at(15)
	cascadesWithin     = databaseUnit.at(16)
	readsStatementTime = databaseUnit.at(30)
	readsLogin         = databaseUnit.at(31)
	readsEncrypted     = databaseUnit.at(32)
	readsEncryption    = databaseUnit.at(33)
	makesUUID7         = databaseUnit.at(17)
)

// policyOf returns the node for the policies that apply to an action.
func policyOf(id nodeID) nodeID { return id.at(firstPolicySlot + id.slot()) }

const firstPolicySlot action = 0xff00

// reached is what an analysis has met in the graph, beside facts.
type reached struct {
	catalogs, anyTable, lookups, view  bool
	wallClock, statementTime, restarts bool
	statistics, hidesText, queryText   bool
	connection                         Connection
	fresh                              FreshUse
	written                            []TableChanges
	ranked                             []nodeID
}

var actionChanges = map[action]RowChanges{actInsert: NewKey, actUpdate: OtherChange, actDelete: FreedKey, actTruncate: AnyChange}

// note reports whether that is all there is to the node.
func (r *reached) note(id nodeID) (done bool) {
	switch id {
	case readsCatalogs:
		r.catalogs, r.lookups = true, true
	case readsAnyTable:
		r.anyTable = true
	case looksUpNames:
		r.lookups = true
	case readsWallClock:
		r.wallClock = true
	case readsStatementTime:
		r.statementTime = true
	case readsLogin:
		r.connection |= HowLoggedIn
	case readsEncrypted:
		r.connection |= WhetherEncrypted
	case readsEncryption:
		r.connection |= HowEncrypted
	case restartsSequences:
		r.restarts = true
	case readsStatistics:
		r.statistics = true
	case hidesText:
		r.hidesText = true
	case readsQueryText:
		r.queryText = true
	case comparesTimes:
		r.fresh |= ComparesTimes
	case disguisesFresh:
		r.fresh |= DisguisesFresh
	case makesUUID7:
		r.fresh |= StoresUUID7
	case ranksFresh:
		r.fresh |= RanksFresh
	default:
		if id.ranksColumn() {
			r.ranked = append(r.ranked, id)
			return true
		}
		if id.kind() == ofRelation && id.slot() >= actInsert && id.slot() <= actTruncate && len(r.written) < mostWrittenTo {
			r.written = append(r.written, TableChanges{OID: uint32(id.key()), Changes: actionChanges[id.slot()]})
		}
		return false
	}
	return true
}

// tableRead is a relation on whose rows a write may rest.
type tableRead struct {
	id      nodeID
	changes RowChanges // that would matter
	guarded RowChanges
	name    string // in the text, if any are guarded
}

// leaning is what some parts of a statement rest on.
type leaning struct {
	flags Flags
	reads []tableRead
}

func (l *leaning) add(other leaning) {
	l.flags, l.reads = l.flags|other.flags&(leans|wavers), append(l.reads, other.reads...)
}

func (w *walker) lean(l leaning) { w.Flags, w.Reads = w.Flags|l.flags, append(w.Reads, l.reads...) }

// leanOnAny is lean for tables that cannot be named.
func (w *walker) leanOnAny() {
	w.Flags |= leans
	w.use(readsAnyTable)
}

// leaningOn is that of a read of a table.
func (w *walker) leaningOn(table *pg.RangeVar, changes RowChanges) leaning {
	l := leaning{flags: leans}
	found, complete := w.relations(w.src.resolve(table.Schemaname), w.src.resolve(table.Relname))
	if !complete || len(found) == 0 {
		l.reads = append(l.reads, tableRead{id: readsAnyTable, changes: changes})
	}
	for _, r := range found {
		l.reads = append(l.reads, tableRead{id: r.Actions[actRead], changes: changes})
	}
	return l
}

// settleDependency sums up the gathered flags, and takes them out. own is what the statement's text gave.
func (w *walker) settleDependency(s *Statement, own leaning) {
	met := w.reached
	s.ReadsRows, s.WritesTo = (w.Flags|w.ifCountMisleads.flags)&leans != 0 || w.showsRows, met.written
	s.Fresh, s.Restarts, s.Opens = s.Fresh|w.freshUse(), met.restarts, s.IsCursor || w.Flags&opens != 0
	unfollowed := w.Flags&notProven == notProven || w.Flags&(Opaque|unseen) != 0
	unknown := unfollowed || w.Flags&Defines == Defines || w.Flags&Schema != 0
	s.LooksUp = met.lookups || s.Into == "" && (unfollowed || unknown && !w.spellsAll || slices.Contains(w.Sequences, 0))
	if w.Flags&(runsCode|leans) != 0 { // a trigger or a rule can drop a row from the count
		own.add(w.ifCountMisleads)
	}
	footing := func(own leaning, named []nodeID) (f Footing) {
		if f.Dependency = w.dependencyBy(w.Flags | own.flags); f.Dependency == OnOwnRows && !s.IsCursor {
			return f
		}
		all := w.gatherLeaning(own, nil)
		if w.Flags&secured != 0 && !unknown {
			all = w.withoutPolicies(named, own, all)
			f.Dependency = w.dependencyBy(w.Flags&^byChance | all.flags)
		}
		if f.Dependency != OnOwnRows && w.keepsAnything() && w.readsServerState(all.reads) {
			f.Dependency = OnChance
		}
		if !unknown && !met.anyTable {
			f.RestsOn = w.tablesOf(all.reads, met.catalogs, s.Opens)
			s.Guards = sortedOnce(append(s.Guards, w.settleGuards(f.RestsOn, all.reads)...))
		}
		return f
	}
	whole := footing(own, w.namedRowsOf)
	s.Dependency, s.RestsOn = whole.Dependency, whole.RestsOn
	if s.Kind == Execute && w.Flags&wavers != 0 {
		s.Dependency = OnChance // its arguments may choose the rows of a write
	}
	if w.ifCut.flags != 0 && s.Dependency != OnChance {
		own.add(w.ifCut)
		s.IfCut = new(footing(own, nil))
	}
	if w.Flags &^= leans | wavers | opens; w.ifCountMisleads.flags != 0 || s.Fresh&ComparesTimes != 0 {
		s.Into = ""
	}
}

// readsServerState reports whether one of some relations can change without a commit: a sequence, or a view of what the server is doing.
// A replay follows the settings by other means.
func (w *walker) readsServerState(reads []tableRead) bool {
	for id := range w.withChildren(reads) {
		u := w.catalog.unit(id)
		if u != nil && id.kind() == ofRelation && (u.Sequence || id.key() < firstUserOID && u.node(id) != nil && u.node(id).Flags&(PrimaryOnly|lists) == PrimaryOnly) {
			return true
		}
	}
	return false
}

// storesStatistics is for a statement that reaches readsStatistics. A write's computed target reaches every view, so one that only it leads to does not count.
func (w *walker) storesStatistics() bool {
	if !slices.Contains(w.names, sqltext.Hole) {
		return true
	}
	met := w.reached
	defer func() { w.reached = met }()
	var bodies []nodeID
	w.follow(w.Uses, func(n *node, _ *facts) {
		if n.ID.kind() == ofBody {
			bodies = append(bodies, n.ID)
		}
	})
	w.reached = reached{}
	w.reach(append(bodies, w.spelt()...), func(n *node) ([]nodeID, bool) {
		f := w.factsOf(n)
		if f == nil {
			return nil, false
		}
		return f.spelt(), true
	})
	return w.reached.statistics
}

// spelt returns the Uses that are more than Guessed.
func (f *facts) spelt() []nodeID {
	guesses := map[nodeID]int{}
	for _, id := range f.Guessed {
		guesses[id]++
	}
	return slices.DeleteFunc(slices.Clone(f.Uses), func(id nodeID) bool { guesses[id]--; return guesses[id] >= 0 })
}

// gatherLeaning adds that of all which the statement sets off, other than by the policies of some tables.
func (w *walker) gatherLeaning(own leaning, without []nodeID) (all leaning) {
	all.add(own)
	w.reach(w.Uses, func(n *node) ([]nodeID, bool) {
		f := w.factsOf(n)
		if f == nil || n.ID.kind() == ofRelation && n.ID.slot() >= firstPolicySlot && slices.Contains(without, n.ID.unit()) && w.onlyReads(n.ID) {
			return nil, f != nil
		}
		all.add(leaning{f.Flags, f.Reads})
		if n.Flags&leans != 0 { // a stored tree
			for _, id := range relationsRead(n) {
				all.reads = append(all.reads, tableRead{id: id, changes: AnyChange})
			}
		}
		return f.Uses, true
	})
	return all
}

func relationsRead(n *node) []nodeID {
	if n == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(n.Uses), func(id nodeID) bool { return id.kind() != ofRelation || id.slot() != actRead })
}

func (w *walker) onlyReads(ids ...nodeID) bool {
	only := true
	w.follow(ids, func(_ *node, f *facts) { only = only && !f.keepsAnything() })
	return only
}

// withoutPolicies leaves out those of a table whose written rows are named by the text or the reply.
// They can only refuse such a row, and the reply would show that. It does not hold if the table is also read.
func (w *walker) withoutPolicies(named []nodeID, own, all leaning) leaning {
	rest := w.gatherLeaning(own, named)
	read := w.withChildren(rest.reads)
	if slices.ContainsFunc(named, func(id nodeID) bool { return read[id] != 0 }) {
		return all
	}
	return rest
}

// withChildren adds partitions and the tables that inherit.
func (w *walker) withChildren(reads []tableRead) map[nodeID]RowChanges {
	all := map[nodeID]RowChanges{}
	for reads = slices.Clone(reads); len(reads) > 0; reads = reads[1:] {
		read, u := reads[0], w.catalog.unit(reads[0].id)
		if all[read.id]&read.changes == read.changes {
			continue
		}
		if all[read.id] |= read.changes; u != nil {
			for _, child := range relationsRead(u.node(read.id)) {
				reads = append(reads, tableRead{id: child, changes: read.changes})
			}
		}
	}
	return all
}

// tablesOf returns a Statement's RestsOn. A cursor locks no row until it is fetched.
func (w *walker) tablesOf(reads []tableRead, catalogs, cursor bool) (tables []TableChanges) {
	all := w.withChildren(reads)
	if len(all) > mostRestedOn {
		return nil
	}
	for _, id := range slices.Sorted(maps.Keys(all)) {
		switch u := w.catalog.unit(id); {
		case id.kind() != ofRelation, u == nil, u.Sequence, slices.Contains(otherCatalogs, id.key()):
			return nil
		case id.key() < firstUserOID && u.node(id.at(actInsert)) == nil: // a system view
			return nil
		case id.key() < firstUserOID:
			catalogs = true
		case cursor, all[id]&NewKey != 0 && u.isSecured():
			tables = append(tables, TableChanges{OID: uint32(id.key()), Changes: AnyChange}) // a policy can go by any column
		default:
			tables = append(tables, TableChanges{OID: uint32(id.key()), Changes: all[id]})
		}
	}
	if catalogs {
		tables = append(tables, TableChanges{OID: SystemCatalogs, Changes: AnyChange})
	}
	return tables
}

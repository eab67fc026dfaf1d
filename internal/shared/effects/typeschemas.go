package effects

import (
	"maps"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/shared/sqltext"

	"github.com/zeebo/xxh3"
)

// PL/pgSQL checks the right to use the schema of a variable's type only at a backend's first call of the function.

// TypeRights says which roles may need that right to which schemas, for one statement.
type TypeRights struct {
	Lists []byte // the parameter of probe.ClosedSchemas and probe.ClosedSchemasByLists
	Hash  uint64
}

// closedSchemas returns the OIDs of the schemas that a name may stand for, and that not every role need be allowed to use.
func (c *catalog) closedSchemas(name string) (oids []uint32) {
	u := c.unit(bindingsUnit)
	if u == nil {
		return nil
	}
	for _, b := range u.Bindings {
		mayBe := b.Schema == name || name == sqltext.Hole || len(name) > sqltext.MaxNameLength && strings.HasPrefix(name, b.Schema)
		if mayBe && b.Schema != "" && (b.Schema != "public" || !c.OpenPublic) {
			oids = append(oids, b.OID)
		}
	}
	return oids
}

// declaredIn is a schema, with the name that is looked up there.
type declaredIn struct {
	schema   uint32
	name     string
	switched bool   // by a wrapper that does not run as its caller
	function uint32 // that has the variable, if known
}

// noteTypeSchemas takes a body's variables. Where the search path chooses among several types, see Statement.Compiles.
func (w *walker) noteTypeSchemas(body *cutter) {
	note := func(schema, name string) {
		for _, oid := range w.catalog.closedSchemas(schema) {
			w.DeclaredIn = append(w.DeclaredIn, declaredIn{schema: oid, name: name})
		}
	}
	for _, parts := range body.qualified {
		note(parts[0], parts[1])
	}
	for _, name := range body.unqualified {
		if found := w.find(name); name == sqltext.Hole {
			note(sqltext.Hole, name)
		} else if len(found.relations) == 1 {
			note(found.relations[0].Schema, name)
		} else if len(found.types) == 1 {
			note(w.catalog.unit(found.types[0].Node).Schema, name)
		}
	}
}

func (n *node) switchesRole() bool {
	return n != nil && slices.Contains(n.Switches, Switch{Name: "role"})
}

func (u *unit) noteOwner(role uint32) {
	t := u.typing()
	t.Owner = role
	u.Typing = &t
}

// declaredBy returns those of a function's own body.
func (w *walker) declaredBy(function *node) (found []declaredIn) {
	for _, id := range function.Uses {
		if u := w.catalog.unit(id); id.kind() == ofBody && u != nil && u.node(id) != nil {
			if f := w.factsOf(u.node(id)); f != nil {
				found = append(found, f.DeclaredIn...)
			}
		}
	}
	for i := range found {
		found[i].function = uint32(function.ID.key())
	}
	return found
}

// declaredBeneath adds those of all the code that these nodes set off under one role.
func (w *walker) declaredBeneath(found []declaredIn, from []nodeID) []declaredIn {
	w.reach(from, func(n *node) ([]nodeID, bool) {
		f := w.factsOf(n)
		if f == nil || n.switchesRole() {
			return nil, f != nil
		}
		if n.ID.kind() != ofBody {
			found = append(append(found, f.DeclaredIn...), w.declaredBy(n)...)
		}
		return f.Uses, true
	})
	return slices.DeleteFunc(found, func(d declaredIn) bool { return d.switched })
}

func namesRole(sets []Setting) bool {
	return slices.ContainsFunc(sets, func(s Setting) bool { return s.Name == "role" || s.Name == "session_authorization" })
}

// declaredUnderAnyRole returns those of the functions that may be first called after the statement's text or a body has set the role.
// A body's own are not among them, nor what it calls before it does so.
func (w *walker) declaredUnderAnyRole(setsRole bool) (found []declaredIn) {
	w.reach(w.Uses, func(n *node) ([]nodeID, bool) {
		f := w.factsOf(n)
		if f == nil {
			return nil, false
		}
		if !n.hasCode() || !namesRole(f.Sets) {
			found = append(found, f.DeclaredIn...)
		} else if setsRole = true; n.PLpgSQL != "" {
			return f.AfterRole, true
		}
		return f.Uses, true
	})
	if !setsRole {
		return nil
	}
	return found
}

// anyRole stands for a function that sets the role, to one of which only PUBLIC's rights are known.
var anyRole = nodeOf(ofFunction, uint32(1), functionCall)

// typeSchemas follows gather, before which the statement had its own, and may have set the role itself.
func (w *walker) typeSchemas(own []declaredIn, setsRole bool) (schemas []uint32, _ *TypeRights) {
	if len(w.DeclaredIn) == 0 {
		return nil, nil
	}
	lists, switching := rightLists{catalog: w.catalog, home: map[string]uint32{}}, map[string][]*node{}
	for _, d := range w.DeclaredIn {
		if first, known := lists.home[d.name]; known && first != d.schema {
			lists.home[d.name] = 0
		} else {
			lists.home[d.name] = d.schema
		}
		schemas = append(schemas, d.schema)
	}
	var crossed []nodeID
	w.follow(w.Uses, func(n *node, _ *facts) {
		if crossed = w.appendInOtherSchemas(crossed, n); n.switchesRole() {
			name := w.catalog.unit(n.ID).Name
			switching[name] = append(switching[name], n)
		}
		lists.addCaller(n)
		lists.namesakes = lists.namesakes || n.interpreted() && len(w.catalog.named(w.catalog.unit(n.ID).Name).functions) > 1
	})
	lists.doorless = w.calledBy(crossed)
	lists.add(w.declaredBeneath(slices.Clone(own), w.Uses), 0)
	lists.add(w.declaredUnderAnyRole(setsRole), anyRole)
	// Functions of one name are followed together, or a copy for each tenant would take quadratic time.
	for _, name := range slices.Sorted(maps.Keys(switching)) {
		var functions, beneath []nodeID
		for _, n := range switching[name] {
			lists.add(w.declaredBeneath(w.declaredBy(n), nil), n.ID)
			functions, beneath = append(functions, n.ID), append(beneath, w.setOffBy(n)...)
		}
		lists.add(w.declaredBeneath(nil, beneath), functions...)
	}
	for _, id := range slices.Compact(slices.Sorted(slices.Values(w.Entered))) {
		if u := w.catalog.unit(id); u != nil && u.node(id).switchesRole() {
			lists.add(w.declaredBeneath(w.declaredBy(u.node(id)), w.Uses), id) // a wrapper's uses are among its caller's
		}
	}
	slices.Sort(schemas)
	return slices.Clone(slices.Compact(schemas)), lists.finish()
}

// appendInOtherSchemas appends the relations and types that one leads to, as a view or a partitioned table does, with no right to their schema.
func (w *walker) appendInOtherSchemas(ids []nodeID, n *node) []nodeID {
	for _, id := range n.Uses {
		if n.ID.kind() <= ofType && id.kind() <= ofType && w.catalog.schemaOf(id.unit()) != w.catalog.schemaOf(n.ID.unit()) {
			ids = append(ids, id)
		}
	}
	return ids
}

// calledBy returns the OIDs of the functions that those set off, with no name that a role must be able to find.
func (w *walker) calledBy(objects []nodeID) map[uint32]bool {
	functions := map[uint32]bool{}
	w.reach(objects, func(n *node) ([]nodeID, bool) {
		if n.ID.kind() == ofFunction {
			functions[uint32(n.ID.key())] = true
		}
		if n.ID.kind() == ofBody {
			return nil, true
		}
		return n.Uses, true
	})
	return functions
}

// rightLists builds a TypeRights. Each role of a group may need each of its schemas.
type rightLists struct {
	catalog   *catalog
	namesakes bool              // some of the functions have them
	home      map[string]uint32 // the schema of each type's name; zero if it has several
	doorless  map[uint32]bool   // the functions that a role may reach whatever schemas it can use

	groups  uint32
	columns [9][]string
}

func (l *rightLists) row(first int, values ...uint32) {
	for i, value := range values {
		l.columns[first+i] = append(l.columns[first+i], strconv.FormatUint(uint64(value), 10))
	}
}

// add makes a group of the roles that these functions run as. Zero stands for the statement's own.
func (l *rightLists) add(declared []declaredIn, as ...nodeID) {
	if l.groups++; len(declared) == 0 {
		return
	}
	seen := map[[2]uint32]bool{}
	for _, d := range declared {
		// With a function and a type in each tenant's schema, a role runs only the copies that it can reach.
		if !l.namesakes || l.home[d.name] != 0 || l.doorless[d.function] {
			d.function = 0
		}
		if key := [2]uint32{d.schema, d.function}; !seen[key] {
			seen[key] = true
			l.row(0, l.groups, d.schema, d.function)
		}
	}
	for _, function := range as {
		l.row(3, l.groups, uint32(function.key()), l.catalog.unit(function).typing().Owner)
	}
}

// catalogOfKind has the OIDs of pg_class, pg_type and pg_proc.
var catalogOfKind = map[kind]uint32{ofRelation: 1259, ofType: 1247, ofFunction: 1255}

// addCaller lists what pg_depend would tell, if users may not read it: the functions that a trigger, a view or the like calls by their OIDs.
func (l *rightLists) addCaller(n *node) {
	if l.catalog.TellsChanges {
		return
	}
	for _, id := range n.Uses {
		if id.kind() == ofFunction && id.unit() != n.ID.unit() {
			l.row(6, uint32(id.key()), catalogOfKind[n.ID.kind()], uint32(n.ID.key()))
		}
	}
}

func (l *rightLists) finish() *TypeRights {
	var lists []byte
	for _, column := range l.columns {
		lists = append(lists, "{"+strings.Join(column, ",")+"};"...)
	}
	return &TypeRights{lists, xxh3.Hash(lists)}
}

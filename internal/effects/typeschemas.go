package effects

import (
	"maps"
	"slices"
	"strings"
)

// PL/pgSQL checks the right to use the schema of a variable's type only at a backend's first call of the function.

// TypeSchema is such a schema, if not every role need have that right.
type TypeSchema struct {
	OID    uint32
	Caller bool // the statement's own role may need it, and not only one that a function switches to
}

// closedSchemas returns the OIDs of the schemas that a name may stand for, and that not every role need be allowed to use.
func (c *catalog) closedSchemas(name string) (oids []uint32) {
	u := c.unit(bindingsUnit)
	if u == nil {
		return nil
	}
	for _, b := range u.Bindings {
		mayBe := b.Schema == name || name == hole || len(name) > maxNameLength && strings.HasPrefix(name, b.Schema)
		if mayBe && b.Schema != "" && (b.Schema != "public" || !c.OpenPublic) {
			oids = append(oids, b.OID)
		}
	}
	return oids
}

// declaredIn is a TypeSchema with the name that is looked up there.
type declaredIn struct {
	TypeSchema
	name string
}

// noteTypeSchemas takes a body's variables. Where the search path chooses among several types, see Statement.Compiles.
func (w *walker) noteTypeSchemas(body *cutter) {
	note := func(schema, name string) {
		for _, oid := range w.catalog.closedSchemas(schema) {
			w.DeclaredIn = append(w.DeclaredIn, declaredIn{TypeSchema{oid, true}, name})
		}
	}
	for _, parts := range body.qualified {
		note(parts[0], parts[1])
	}
	for _, name := range body.unqualified {
		if found := w.find(name); name == hole {
			note(hole, name)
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

// typeSchemas follows gather, before which the statement had its own.
func (w *walker) typeSchemas(own []declaredIn) (schemas []TypeSchema) {
	if len(w.DeclaredIn) == 0 {
		return nil
	}
	namesakes := false
	w.reach(w.Uses, func(n *node) ([]nodeID, bool) {
		f := w.factsOf(n)
		if f == nil || n.switchesRole() {
			return nil, f != nil
		}
		own = append(own, f.DeclaredIn...)
		namesakes = namesakes || n.interpreted() && len(w.catalog.named(w.catalog.unit(n.ID).Name).functions) > 1
		return f.Uses, true
	})
	caller, home := map[uint32]bool{}, map[string]uint32{}
	for _, d := range w.DeclaredIn {
		if first, known := home[d.name]; known && first != d.OID {
			home[d.name] = 0
		} else {
			home[d.name] = d.OID
		}
		caller[d.OID] = false
	}
	// With a function and a type in each tenant's schema, a role runs only the copy that it may use.
	for _, d := range own {
		caller[d.OID] = caller[d.OID] || d.Caller && (!namesakes || home[d.name] != 0)
	}
	for _, oid := range slices.Sorted(maps.Keys(caller)) {
		schemas = append(schemas, TypeSchema{oid, caller[oid]})
	}
	return schemas
}

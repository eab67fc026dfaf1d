package effects

import (
	"bytes"
	"slices"
)

// Redefinition is how the definitions of a database's objects differ between two states of its catalog.
// A replay's replies do not show whether its names meant the same, so it goes by this.
type Redefinition struct {
	was, is *catalog
	some    bool            // anything differs, if only an index's name
	all     bool            // something does that any statement may use without naming it
	units   map[nodeID]bool // the relations, types and functions that do
	schemas []string        // whose rights do
	roles   bool            // a role's memberships or attributes do

	// These bear only on DDL.
	listed   []string // the schemas that have come or gone
	defaults bool     // the default privileges differ
}

// Since compares the analyzer's catalog with an earlier one of its database.
func (a *Analyzer) Since(earlier *Analyzer) *Redefinition {
	r := &Redefinition{was: earlier.catalog, is: a.catalog, units: map[nodeID]bool{}}
	for bucket := range buckets {
		if r.was.digest[bucket] == r.is.digest[bucket] {
			continue
		}
		for id, was := range r.was.units[bucket] {
			r.compare(id, was, r.is.unit(id))
		}
		for id, is := range r.is.units[bucket] {
			if r.was.unit(id) == nil {
				r.compare(id, nil, is)
			}
		}
	}
	return r
}

// Any reports whether a lasting object has been made, altered, renamed or dropped.
func (r *Redefinition) Any() bool { return r.some || r.all }

func (r *Redefinition) compare(id nodeID, was, is *unit) {
	switch both := was != nil && is != nil; {
	case both && was.definition == is.definition:
		r.some = r.some || was.Indexes != is.Indexes
	case id == databaseUnit: // which also has what is known of the server and its libraries
		r.all = r.all || !both || !bytes.Equal(impliedBy(was), impliedBy(is))
	case id == bindingsUnit && both:
		r.compareBindings(was.Bindings, is.Bindings)
	case id == bindingsUnit:
		r.all = true
	default:
		r.some, r.units[id] = true, true
	}
}

// impliedBy encodes the operators, casts and event triggers of a database's unit.
func impliedBy(u *unit) []byte {
	sums := slices.DeleteFunc(append([]*node{}, u.Nodes...), func(n *node) bool { return n.ID.isPart() }) // an older agent gives no parts
	return appendLine(nil, []any{sums, u.Database.Operators, u.Database.Casts})
}

// compareBindings lets a role, a schema or an enum label come or go. A statement that named one would fail in one of its runs.
func (r *Redefinition) compareBindings(was, is []binding) {
	r.some = true
	added := map[uint32]binding{}
	for _, b := range is {
		added[b.OID] = b
	}
	droppedRoles := map[uint32]bool{}
	for _, old := range was {
		b, stays := added[old.OID]
		switch delete(added, old.OID); {
		case !stays:
			r.all, r.listed = r.all || old.Within != "", append(r.listed, old.Schema)
			droppedRoles[old.Name] = droppedRoles[old.Name] || old.Rights != 0 && old.Schema == ""
		case b == old:
		case b.OID == defaultPrivileges:
			r.defaults = true
		case b.Name != old.Name || b.Within != old.Within:
			r.all = true
		case b.Schema != "":
			r.schemas = append(r.schemas, b.Schema)
		default:
			r.roles = true
		}
	}
	for _, b := range added {
		r.all = r.all || b.Within != "" || droppedRoles[b.Name] || b.OID < firstUserOID
		r.listed = append(r.listed, b.Schema)
	}
	r.listed = slices.DeleteFunc(r.listed, func(schema string) bool { return schema == "" })
}

// Affects reports whether a statement of q may do something else for it. mayName tells whether
// the statement's text or its search path may lead to a schema.
func (r *Redefinition) Affects(q *Query, st *Statement, mayName func(schema string) bool) bool {
	b := q.basis.Load()
	switch {
	case !r.Any():
		return false
	case r.all || b == nil || st.LooksUp || q.ComputesNames() || r.roles && st.Secured:
		return true
	case st.Flags&Defines == Defines && (r.defaults || r.roles || slices.ContainsFunc(slices.Concat(r.schemas, r.listed), mayName)):
		return true // it would make its object in another schema, or with other rights
	case st.Flags&Defines == Defines && (slices.ContainsFunc(st.words, r.was.mayHideLookup) || slices.ContainsFunc(st.words, r.is.mayHideLookup)):
		return true
	case st.RunsCode || len(st.Sequences) > 0 && slices.Contains(b.names, "nextval"):
		mayName = anySchema // those have texts of their own
	}
	names := sortedOnce(slices.Concat(b.names, st.words))
	return r.reachesChange(r.was, names, mayName) || r.reachesChange(r.is, names, mayName) || r.rightsChoose(names, mayName)
}

// AffectsType is Affects for a parameter's type, which a client gives by its OID.
func (r *Redefinition) AffectsType(oid uint32) bool {
	w := walker{analysis: newAnalysis(r.is)}
	w.hurried = true
	w.follow([]nodeID{typeNode(oid)}, func(*node, *facts) {})
	return r.Any() && (w.gaveUp || w.reached.lookups || r.reachesChange(r.is, sortedOnce(w.names), anySchema))
}

func anySchema(string) bool { return true }

// reachesChange reports whether some names lead to an object that differs, in one of the two catalogs.
func (r *Redefinition) reachesChange(c *catalog, names []string, mayName func(string) bool) bool {
	var pending []nodeID
	for _, name := range names {
		n := c.named(name)
		for _, rel := range n.relations {
			pending = append(pending, rel.Actions[actRead])
		}
		for _, o := range slices.Concat(n.functions, n.types) {
			pending = append(pending, o.Node)
		}
	}
	pending = slices.DeleteFunc(pending, func(id nodeID) bool {
		schema := c.schemaOf(id)
		return schema != "" && !mayName(schema)
	})
	for seen := map[nodeID]bool{databaseUnit: true}; len(pending) > 0; pending = pending[1:] {
		u := c.unit(pending[0])
		if u == nil || seen[u.ID] {
			continue
		}
		seen[u.ID] = true
		if _, used := slices.BinarySearch(names, u.Name); !used || u.Name == "" {
			continue
		}
		if r.units[u.ID] {
			return true
		}
		pending = append(pending, u.Also)
		for _, n := range u.Nodes {
			pending = append(pending, n.Uses...)
		}
	}
	return false
}

// schemaOf is empty for a function, whose schema is not known. A row type has its relation's, and an array its element's.
func (c *catalog) schemaOf(id nodeID) string {
	switch u := c.unit(id); {
	case u == nil:
		return ""
	case u.Schema == "" && u.ID.kind() == ofType:
		return c.schemaOf(u.Also)
	default:
		return u.Schema
	}
}

// rightsChoose reports whether a name may have come to mean another object, since the search path skips the schemas that a role may not use.
func (r *Redefinition) rightsChoose(names []string, mayName func(string) bool) bool {
	if !r.roles && !slices.ContainsFunc(r.schemas, mayName) {
		return false
	}
	return slices.ContainsFunc(r.is.unit(bindingsUnit).Bindings, func(b binding) bool {
		return b.Within != "" && mayName(b.Within) && (r.roles || slices.Contains(r.schemas, b.Within))
	}) || slices.ContainsFunc(names, func(name string) bool {
		n := r.is.named(name)
		_, builtin := r.is.builtins[name]
		return n.several() || len(n.functions)+len(n.types) > 1 || builtin && len(n.functions)+len(n.types) > 0
	})
}

package effects

import (
	"slices"
	"strings"
)

// A function can switch a setting for the length of its call, by a SET clause or as SECURITY DEFINER. Its own body is
// then compiled alike for every caller. But a function that it calls is not compiled as its other callers would have it.

// Switch is such a setting, if it bears on how PL/pgSQL is compiled.
type Switch struct {
	Name  string `json:"n"` // one of DialectSettings, search_path, or role
	Value string `json:"v,omitempty"`
}

// DialectSettings are those by which PL/pgSQL reads a function's text, once for the life of the backend.
var DialectSettings = []string{"standard_conforming_strings", "plpgsql.variable_conflict", "plpgsql.print_strict_params"}

// noteSwitch takes a function's SET clause.
func (n *node) noteSwitch(name, value string) {
	switch {
	case slices.Contains(DialectSettings, name), name == "search_path":
		n.Switches = append(n.Switches, Switch{name, value})
	case name == "role", name == "session_authorization":
		n.Switches = append(n.Switches, Switch{Name: "role"})
	}
}

// switchedBeneath returns the switches of these functions under which the code that they set off may be compiled.
func (w *walker) switchedBeneath(functions []*node) (found []Switch) {
	var switches []Switch
	beneath := map[Switch][]nodeID{}
	for _, function := range functions {
		for _, s := range function.Switches {
			if _, known := beneath[s]; !known {
				switches = append(switches, s)
			}
			beneath[s] = append(beneath[s], w.setOffBy(function)...)
		}
	}
	for _, s := range switches {
		ofDialect, reached := slices.Contains(DialectSettings, s.Name), false
		if !ofDialect && w.Flags&compiles.hidden() == 0 {
			continue
		}
		w.reach(beneath[s], func(n *node) ([]nodeID, bool) {
			f := w.factsOf(n)
			if f == nil || slices.ContainsFunc(n.Switches, func(own Switch) bool { return own.Name == s.Name }) { // it is among the functions itself
				return nil, f != nil
			}
			reached = n.PLpgSQL != "" && (ofDialect || f.Flags&compiles.hidden() != 0)
			return f.Uses, !reached
		})
		if reached {
			found = append(found, s)
		}
	}
	return found
}

// setOffBy returns what a function's body uses.
func (w *walker) setOffBy(function *node) (uses []nodeID) {
	for _, id := range function.Uses {
		if u := w.catalog.unit(id); id.kind() == ofBody && u != nil && u.node(id) != nil {
			if f := w.factsOf(u.node(id)); f != nil {
				uses = append(uses, f.Uses...)
			}
		} else if id.unit() != function.ID {
			uses = append(uses, id)
		}
	}
	return uses
}

// SchemaOf returns the schema in which a search path finds one of Statement.Declares, or nothing
// if the path has no say in that. An empty path is the server's, where that is not known.
func (a *Analyzer) SchemaOf(name, path string) string {
	n := a.catalog.named(name)
	if !n.several() {
		return ""
	}
	for schema := range strings.SplitSeq(a.KnownSchemas(path), ",") {
		if slices.ContainsFunc(n.relations, func(r *relation) bool { return r.Schema == schema }) {
			return schema
		}
	}
	return "? " + path // it is a type's, or in none
}

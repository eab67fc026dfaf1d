package effects

import "slices"

// A function can switch a setting for the length of its call, by a SET clause or as SECURITY DEFINER. Its own body is
// then compiled alike for every caller. But a function that it calls is not compiled as its other callers would have it.

// Switches is a set of those things that bear on how PL/pgSQL is compiled.
type Switches uint8

// The switches.
const (
	SwitchesDialect Switches = 1 << iota // one of DialectSettings
	SwitchesPath
	SwitchesRole
)

// DialectSettings are those by which PL/pgSQL reads a function's text, once for the life of the backend.
var DialectSettings = []string{"standard_conforming_strings", "plpgsql.variable_conflict", "plpgsql.print_strict_params"}

// switchOf returns what a function's SET clause switches.
func switchOf(setting string) Switches {
	switch {
	case slices.Contains(DialectSettings, setting):
		return SwitchesDialect
	case setting == "search_path":
		return SwitchesPath
	case setting == "role", setting == "session_authorization":
		return SwitchesRole
	}
	return 0
}

// switchedBeneath returns the switches of these functions under which the code that they set off may be compiled.
func (w *walker) switchedBeneath(functions []*node) (found Switches) {
	for _, kind := range []Switches{SwitchesDialect, SwitchesPath, SwitchesRole} {
		if kind != SwitchesDialect && w.Flags&compiles.hidden() == 0 {
			break
		}
		var beneath []nodeID
		for _, function := range functions {
			if function.Switches&kind == 0 {
				continue
			}
			for _, id := range function.Uses {
				if u := w.catalog.unit(id); id.kind() == ofBody && u != nil && u.node(id) != nil {
					if f := w.factsOf(u.node(id)); f != nil {
						beneath = append(beneath, f.Uses...)
					}
				} else if id.unit() != function.ID {
					beneath = append(beneath, id)
				}
			}
		}
		w.reach(beneath, func(n *node) ([]nodeID, bool) {
			f := w.factsOf(n)
			if f == nil || n.Switches&kind != 0 { // it is among the functions itself
				return nil, f != nil
			}
			if n.PLpgSQL != "" && (kind == SwitchesDialect || f.Flags&compiles.hidden() != 0) {
				found |= kind
			}
			return f.Uses, found&kind == 0
		})
	}
	return found
}

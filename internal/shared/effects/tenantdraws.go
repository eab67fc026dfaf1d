package effects

import "slices"

// Drawing returns one of the query's statements without the sequences that it has only by other schemas' namesakes.
// Any other is returned as it is, and so is one whose code may run later, under another search path.
func (f *Footprint) Drawing(st *Statement) *Statement {
	own := false
	for i := range f.Statements {
		own = own || st == &f.Statements[i]
	}
	if !own || st.Kind != Plain || st.Flags&Deferred != 0 || st.Opens {
		return st
	}
	schemas := f.Schemas()
	if schemas == nil {
		return st
	}
	narrowed := *st
	narrowed.Sequences = f.catalog.reachable(st.Sequences, func(schema string) bool { return slices.Contains(schemas, schema) })
	_, narrowed.Namesakes = f.catalog.namesakes(narrowed.Sequences)
	return &narrowed
}

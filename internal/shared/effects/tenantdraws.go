package effects

import "slices"

// Covers reports whether st is one of the query's statements, and leaves no code to run later, perhaps under another search path.
func (f *Footprint) Covers(st *Statement) bool {
	const mostSearched = 64
	for i := range min(len(f.Statements), mostSearched) {
		if st == &f.Statements[i] {
			return st.Kind == Plain && st.Flags&Deferred == 0 && !st.Opens
		}
	}
	return false
}

// Drawing returns such a statement without the sequences that it has only by other schemas' namesakes, and any other as it is.
func (f *Footprint) Drawing(st *Statement) *Statement {
	if !f.Covers(st) {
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

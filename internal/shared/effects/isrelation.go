package effects

// IsRelation reports whether one of Query.Names may be a relation's, and not only a function's or a type's.
func (a *Analyzer) IsRelation(name string) bool {
	return name != unnamed && len(a.catalog.named(name).relations) > 0
}

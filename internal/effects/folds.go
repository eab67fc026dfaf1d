package effects

// folds reports whether a function that is labelled IMMUTABLE reads a custom setting. People label
// one so to get a better plan, which then has the value in it. It comes after gather.
func (w *walker) folds() (reads bool) {
	if w.Flags&immutable == 0 || len(w.Gets) == 0 && w.Flags&getsAny == 0 {
		return false
	}
	var labelled []nodeID
	w.follow(w.Uses, func(n *node, _ *facts) {
		if n.Flags&immutable != 0 {
			labelled = append(labelled, n.ID.at(functionCall))
		}
	})
	w.follow(labelled, func(_ *node, f *facts) { reads = reads || len(f.Gets) > 0 || f.Flags&getsAny != 0 })
	return reads
}

package effects

// current_query() gives the text of the message that the backend is running, and audit triggers store that.

// settleQueryText follows gather. A deferred trigger has the client's text only within the client's own commit,
// so the proxy may not fire it earlier, nor put a statement that commits by itself into a block.
func (w *walker) settleQueryText(s *Statement) {
	if s.ShowsText = w.reached.queryText; !s.ShowsText || w.Flags&Deferred == 0 {
		return
	}
	met := w.reached
	var late []nodeID
	w.follow(w.Uses, func(n *node, _ *facts) { late = append(late, n.Late...) })
	w.reached = reached{}
	if w.follow(late, func(*node, *facts) {}); w.reached.queryText {
		w.Flags |= commits
	}
	w.reached = met
}

package cluster

// A primary that has crashed gives only its log until its files have been compared with a peer's; see engine.Comparer.
// It votes, and another voter fetches that log and wins if any can. It follows only once its files are known to be sound.

const filesDiffer = "its files may not be what its log says: "

// compare takes the next step for a settled server that is Unchecked, and whose log is a prefix of the history.
func (n *Node) compare(beat *Heartbeat) {
	s, epoch := &n.server, n.promised
	if s.differs == epoch {
		n.replace(beat, s.offBy)
		return
	}
	if n.now.Before(s.retryAt) {
		return
	}
	// Before the opening a rebuild may have to keep the old database, so the primary is asked to leave no doubt.
	upstream := beat.Upstream
	upstream.Direct = !beat.Open
	n.begin(Op{Kind: OpCompare, Upstream: upstream}, func(r Result) {
		if s.settled.Unchecked = r.Difference != ""; s.settled.Unchecked {
			s.differs, s.offBy = epoch, filesDiffer+r.Difference
		}
	})
}

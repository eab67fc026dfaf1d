package cluster

// FoundedOn returns the timeline of the database on which the cluster was founded.
// The timelines below it are another cluster's, or a restore's.
func (h History) FoundedOn() uint64 {
	for i := len(h) - 1; i > 0; i-- {
		if h[i].Epoch-h[i-1].Epoch > foundingGap {
			return h[i-1].Epoch
		}
	}
	return 1
}

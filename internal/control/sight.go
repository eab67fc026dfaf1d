package control

// Sight is the commits that a transaction saw, or that came before it had its locks.
type Sight struct {
	To       LSN    // all up to here
	Snapshot string `json:",omitempty"` // and those that this shows; the result of probe.Snapshot, or empty
	// Files is empty, or says that other commits matter only if they changed a table with one of these file numbers,
	// and that nobody had a change to those pending when the log ended at Untouched. Commas separate them.
	Files     string `json:",omitempty"`
	Untouched LSN    `json:",omitempty"`
}

// Missed notes a commit that ends at a position, other than a barrier. shows tells whether a snapshot has it.
func (w *LockWatch) Missed(end LSN, shows func(snapshot string) bool) {
	for _, i := range w.sighted {
		if s := w.holders[i].Sight; w.fates[i] < overtaken && end > s.To && (s.Snapshot == "" || !shows(s.Snapshot)) {
			w.fates[i] = overtaken
		}
	}
}

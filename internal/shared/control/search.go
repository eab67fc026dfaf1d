package control

// Search asks what a part of the log says of some transactions.
type Search struct {
	From, To LSN
	Tokens   []string
	Holders  []Holder
}

// Holder is a transaction whose client believes that it holds locks.
type Holder struct {
	Database  string
	XID       uint64
	From      LSN   // it held them when the log ended here, or later
	Savepoint bool  // see Doubt.Savepoint
	Sight     Sight // see Doubt.Sight
}

// Found answers a Search, in its order.
type Found struct {
	Committed []bool   // the token's marker is there, and its transaction has committed
	KeptLocks []bool   // see Verdict.KeptLocks
	Suspects  []string // see Verdict.Suspects; nil if no holder has any
	Trouble   string   // what kept it from looking for some holders' tables, if anything
}

// LockWatch is told of a log's records in order, and finds the holders whose locks
// cannot have passed to a transaction that committed. A server logs an abort
// before it frees any lock, so that commit would follow the holder's abort.
type LockWatch struct {
	holders   []Holder
	fates     []fate
	sighted   []int       // those that have a Sight
	unseen    [][]*Writer // for each holder, until it is excused
	suspects  []string
	exposed   []int // those that have aborted, with nothing committed since
	committed bool  // since the last fork
}

type fate uint8

const (
	holding fate = iota
	exposed
	overtaken
	outlived // its server ended first
)

// NewLockWatch returns a watch that has seen no record.
func NewLockWatch(holders []Holder) *LockWatch {
	w := &LockWatch{holders: holders, fates: make([]fate, len(holders)), unseen: make([][]*Writer, len(holders))}
	for i, h := range holders {
		if h.Sight.To != 0 {
			w.sighted = append(w.sighted, i)
		}
	}
	return w
}

// Abort notes that of a transaction or subtransaction, by the 32 bits that a log has of its xid.
func (w *LockWatch) Abort(xid uint32) {
	for i, h := range w.holders {
		// A subtransaction's record does not name its parent, whose xid is lower.
		if later := int32(xid - uint32(h.XID)); w.fates[i] == holding && (later == 0 || h.Savepoint && later > 0) {
			w.fates[i], w.exposed = exposed, append(w.exposed, i)
		}
	}
}

// Commit notes that of anything but a barrier.
func (w *LockWatch) Commit() {
	for _, i := range w.exposed {
		if w.fates[i] == exposed {
			w.fates[i] = overtaken
		}
	}
	w.exposed, w.committed = w.exposed[:0], true
}

// Fork notes that the server which wrote the log up to there has ended. Its successor may use an xid again.
func (w *LockWatch) Fork(at LSN) {
	for i, h := range w.holders {
		if w.fates[i] == outlived && w.committed { // on a primary whose epoch never opened, so by no proxy
			w.fates[i] = overtaken
		} else if h.From <= at && w.fates[i] != overtaken {
			w.fates[i] = outlived
		}
	}
	w.committed = false
}

// Kept gives the result. An abort with no fork after it is on a server that has
// lived on into this epoch, where whoever got the locks may commit yet. Without an xid, there may have been one.
func (w *LockWatch) Kept() []bool {
	kept := make([]bool, len(w.fates))
	for i := range kept {
		kept[i] = w.keptLocks(i) && len(w.unseen[i]) == 0
	}
	return kept
}

func (w *LockWatch) keptLocks(i int) bool {
	return w.fates[i] == holding && w.holders[i].XID != 0 || w.fates[i] == outlived
}

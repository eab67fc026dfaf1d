// Package trail tells from a primary's log which objects have changed in each database. It has no sockets or clocks.
//
// A commit's record holds the invalidation messages that the backends are sent, and those lead to the OIDs of all the relations,
// types and functions that it has changed. A record is logged some time before its commit shows, or written only afterwards.
// So every xid is accounted for: the trail is whole up to a snapshot once it has the record of each commit that the snapshot shows.
package trail

import (
	"maps"
	"slices"

	"holdfast/internal/shared/control"
)

// Snapshot shows the transactions below Next that are not Running.
type Snapshot struct {
	Next    uint64
	Running []uint64
}

// Changes is what some commits have changed in one database's catalog.
type Changes struct {
	OIDs  []uint32 // which include many that no object has
	Other bool     // they may have changed more than relations and types, if only in a shared catalog
}

// Empty reports whether they have changed nothing.
func (c Changes) Empty() bool { return len(c.OIDs) == 0 && !c.Other }

// relationCaches numbers ATTNAME, ATTNUM, CONSTROID, INDEXRELID, RELNAMENSP, RELOID, SEQRELID, STATRELATTINH, TYPENAMENSP and TYPEOID in each
// major version. A temporary table, ANALYZE and TRUNCATE touch no other cache. With a version that is not listed, every change counts as Other.
var relationCaches = map[int][]int8{
	15: {6, 7, 19, 32, 54, 55, 59, 63, 79, 80},
	16: {6, 7, 19, 32, 54, 55, 59, 63, 79, 80},
	17: {6, 7, 19, 32, 54, 55, 59, 63, 79, 80},
	18: {6, 7, 19, 34, 56, 57, 61, 65, 81, 82},
}

// mostOIDs is how many are kept for a database. A pass over its catalog is quicker than reading more.
const mostOIDs = 100_000

// Trail follows one history of a log.
type Trail struct {
	log       records
	upTo      uint64
	open      map[uint64]bool   // the xids below upTo whose fate is not known
	committed map[uint64]bool   // those from upTo on whose records it has
	unshown   map[uint64][]byte // the messages of commits that no snapshot has shown yet
	databases map[uint32]*Changes
}

// New begins at a record's start. The snapshot is from before that was known.
func New(format Format, before Snapshot, from control.LSN) *Trail {
	t := &Trail{
		log: records{Format: format, at: from}, upTo: before.Next,
		open: map[uint64]bool{}, committed: map[uint64]bool{}, unshown: map[uint64][]byte{}, databases: map[uint32]*Changes{},
	}
	for _, xid := range before.Running {
		t.open[xid] = true
	}
	return t
}

// Needs returns the position of the next byte to Read.
func (t *Trail) Needs() control.LSN { return t.log.at }

// Read takes bytes that have been written, of one segment. After an error the trail is of no more use.
func (t *Trail) Read(data []byte) error {
	return t.log.read(data, func(c commitRecord) {
		xid := t.noteCommitted(c.xid)
		for sub := range slices.Chunk(c.subtransactions, 4) {
			t.noteCommitted(order.Uint32(sub))
		}
		if len(c.messages) > 0 {
			t.unshown[xid] = slices.Clone(c.messages)
		}
	})
}

func (t *Trail) noteCommitted(short uint32) (xid uint64) {
	if xid = t.upTo + uint64(int32(short-uint32(t.upTo))); xid >= t.upTo {
		t.committed[xid] = true
	}
	delete(t.open, xid)
	return xid
}

// Advance takes in the commits that a snapshot shows. It returns the xids that the snapshot may show too, and of which it has no commit.
// Each has been rolled back, is a running transaction's subtransaction, or has a record that has not been read.
func (t *Trail) Advance(s Snapshot) (unexplained []uint64) {
	for ; t.upTo < s.Next; t.upTo++ {
		if !t.committed[t.upTo] {
			t.open[t.upTo] = true
		}
		delete(t.committed, t.upTo)
	}
	for xid, messages := range t.unshown {
		if xid < s.Next && !slices.Contains(s.Running, xid) {
			t.show(messages)
			delete(t.unshown, xid)
		}
	}
	return slices.DeleteFunc(slices.Collect(maps.Keys(t.open)), func(xid uint64) bool { return slices.Contains(s.Running, xid) })
}

// Aborted explains an xid.
func (t *Trail) Aborted(xid uint64) { delete(t.open, xid) }

// Missed gives up some xids, whose commits were logged before the trail began. Any database may have changed.
func (t *Trail) Missed(xids []uint64) {
	for _, xid := range xids {
		if t.open[xid] {
			delete(t.open, xid)
			clear(t.databases)
		}
	}
}

func (t *Trail) show(messages []byte) {
	const roleSettings = 2964 // the only catalog without a cache that a proxy goes by
	shared, caches := false, relationCaches[t.log.Major]
	for m := range slices.Chunk(messages, messageSize) {
		kind, database, key := int8(m[0]), order.Uint32(m[4:]), order.Uint32(m[8:])
		changes := t.databases[database]
		switch {
		case kind == fileMessage, kind == snapshotMessage && key != roleSettings:
		case kind < lastMessage, kind == relationMessage && key == 0: // that stands for every relation
			clear(t.databases)
		case database == 0:
			shared = true
		case changes == nil:
		case len(changes.OIDs) >= mostOIDs:
			delete(t.databases, database)
		case kind == relationMessage:
			changes.OIDs = append(changes.OIDs, key)
		case kind >= 0:
			changes.OIDs, changes.Other = append(changes.OIDs, keyOf(key)), changes.Other || !slices.Contains(caches, kind)
		default:
			changes.Other = true
		}
	}
	if shared {
		for _, changes := range t.databases {
			changes.Other = true
		}
	}
}

// Take returns a database's changes since the last call. If they are not whole, anything may have changed.
func (t *Trail) Take(database uint32) (changes Changes, whole bool) {
	if kept := t.databases[database]; kept != nil {
		slices.Sort(kept.OIDs)
		changes, whole = Changes{slices.Compact(kept.OIDs), kept.Other}, true
	}
	t.databases[database] = &Changes{}
	return changes, whole
}

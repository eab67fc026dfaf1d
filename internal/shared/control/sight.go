package control

import (
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/shared/effects"
)

// Sight is the commits that a transaction saw, or that came before it had its locks.
type Sight struct {
	To       LSN    // all up to here
	Snapshot string `json:",omitempty"` // and those that this shows; the result of probe.Snapshot, or empty

	// Tables is empty, or says that other commits matter only if they made one of these changes.
	Tables []effects.TableChanges `json:",omitempty"`
}

// Narrowed reports whether only some tables matter.
func (s Sight) Narrowed() bool { return len(s.Tables) > 0 }

// Writer is a transaction as its commit record describes it.
type Writer struct {
	XIDs    []uint32 // its own, and then its subtransactions'
	Altered []uint32 // the relations whose definitions or files it changed; 0 for any
}

// Missed notes a commit that ends at a position, other than a barrier, and may have changed anything. shows tells whether a snapshot has it.
func (w *LockWatch) Missed(end LSN, shows func(snapshot string) bool) {
	w.MissedWriter(end, nil, shows)
}

// MissedWriter is Missed for a commit that Excuse may yet find harmless.
func (w *LockWatch) MissedWriter(end LSN, writer *Writer, shows func(snapshot string) bool) {
	for _, i := range w.sighted {
		s, afterFork := w.holders[i].Sight, w.fates[i] == outlived
		switch unseen := afterFork || end > s.To && (s.Snapshot == "" || !shows(s.Snapshot)); {
		case !unseen || w.fates[i] == overtaken:
		case s.Narrowed() && writer != nil:
			w.unseen[i] = append(w.unseen[i], writer)
		case s.Narrowed() || !afterFork: // without tables, the new agent's own commits cannot be told from others
			w.fates[i] = overtaken
		}
	}
}

// Suspects gives each holder against which only unseen Writers stand, with the oldest xid among those.
func (w *LockWatch) Suspects() iter.Seq2[Holder, uint32] {
	return func(yield func(Holder, uint32) bool) {
		for i, writers := range w.unseen {
			if len(writers) == 0 || !w.keptLocks(i) {
				continue
			}
			oldest := slices.MinFunc(writers, func(a, b *Writer) int { return int(int32(a.XIDs[0] - b.XIDs[0])) })
			if !yield(w.holders[i], oldest.XIDs[0]) {
				return
			}
		}
	}
}

// Table is one of a Sight's.
type Table struct {
	Database string
	OID      uint32
}

// Storage is where a table's rows are.
type Storage struct {
	Members []uint32 // itself, its partitions and its children
	Files   []string
}

// Touch is a transaction's changes to the rows in one file.
type Touch struct {
	XID  uint32
	File string
}

// Touches is what a part of the log says of some tables.
type Touches struct {
	Since   uint32            // it has all the records of this xid and of later ones
	Tables  map[Table]Storage // without those whose changes the log does not show
	Changes map[Touch]effects.RowChanges
}

// mostSuspects bounds the length of a guard.
const mostSuspects = 1024

// Excuse clears the holders whose unseen Writers changed none of their tables, other than in ways that they can guard against.
func (w *LockWatch) Excuse(t Touches) {
	w.suspects = make([]string, len(w.holders))
	for i, writers := range w.unseen {
		h, suspects := w.holders[i], map[string]bool{}
		if !slices.ContainsFunc(h.Sight.Tables, func(table effects.TableChanges) bool {
			storage, known := t.Tables[Table{h.Database, table.OID}]
			barred := !known || slices.ContainsFunc(writers, func(writer *Writer) bool { return t.bars(writer, storage, table, suspects) })
			if len(suspects) > 0 && table.Guarded != 0 { // any later update of a suspect's row has given it another xmin
				for _, writer := range writers {
					t.bars(writer, storage, effects.TableChanges{Changes: effects.AnyChange, Guarded: effects.AnyChange}, suspects)
				}
			}
			return barred
		}) && len(suspects) <= mostSuspects {
			w.unseen[i], w.suspects[i] = nil, strings.Join(slices.Sorted(maps.Keys(suspects)), ",")
		}
	}
}

// Guarded returns a Found's Suspects.
func (w *LockWatch) Guarded() []string { return w.suspects }

func (t Touches) bars(writer *Writer, storage Storage, table effects.TableChanges, suspects map[string]bool) bool {
	if int32(writer.XIDs[0]-t.Since) < 0 {
		return true
	}
	if slices.ContainsFunc(writer.Altered, func(oid uint32) bool { return oid == 0 || slices.Contains(storage.Members, oid) }) {
		return true
	}
	for _, xid := range writer.XIDs {
		for _, file := range storage.Files {
			if made := t.Changes[Touch{xid, file}] & table.Changes; made&^table.Guarded != 0 {
				return true
			} else if made != 0 {
				suspects[strconv.FormatUint(uint64(xid), 10)] = true
			}
		}
	}
	return false
}

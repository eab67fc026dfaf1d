// Package generated lets a replay keep the sequence values, UUIDs and times that its client has seen.
//
// A first run only keeps the rows of the statements that may generate one. A replay works out which call or default
// gave each value in them, and runs a text that has the value in its place. That is a run which PostgreSQL could have
// made, provided that nothing else in the transaction could tell the difference. No digest shows that, since a kept
// value always matches. So the new text is analysed again, and whatever it still takes from sequences or the clock is
// held to the rules in Admit. See journal/generated-values.md.
package generated

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"time"
	"unsafe"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/effects"
)

// Place is where a statement stands in the journal: that of its message, and its own within a Query.
type Place struct{ Message, Statement int }

// Statement is one of the client's that is about to be sent.
type Statement struct {
	At      Place
	Query   *effects.Query
	Effects *effects.Statement
	NoBlock bool   // its transaction may end with it
	Unseen  bool   // it may use objects that the catalog does not show
	Text    []byte // nil if it cannot be rewritten
	Bind    []byte // nil in a Query
}

// Matters reports whether a statement may generate a value, or read one back.
func Matters(st *effects.Statement) bool {
	return generates(st) || st.Flags&(effects.ReadsSequence|effects.TransactionTime|effects.CopyIn) != 0
}

func generates(st *effects.Statement) bool {
	return len(st.Sequences) > 0 || st.MakesUUID || st.Fresh&effects.StoresWallClock != 0
}

func readsClock(st *effects.Statement) bool {
	return st.Flags&effects.TransactionTime != 0 || st.Fresh&effects.StoresWallClock != 0
}

// Ticket stands for a statement whose replies are wanted. Those of neighbours are consecutive, and zero is for none.
type Ticket int32

// entry is a statement and its replies.
type entry struct {
	Statement
	replies
	followsGap bool // a statement before it has no entry
}

type replies struct {
	rows      []byte // whole DataRows, but for the last if there was no room
	end       int    // of the latest, in the transaction's output
	moreRows  bool   // only mostRead bytes are kept of a statement that generates nothing
	completed bool
	noRows    bool // by the tag of an INSERT
	selected  int  // by that of a SELECT
	told      bool // the client has had all that, and so has a quorum
}

// Values is what one transaction has generated, across all attempts to run it. The zero value is ready.
type Values struct {
	entries    []entry // in the order of their places
	size       int
	forgotten  bool
	disordered bool      // portals have run in another order
	time       time.Time // of the run that the client knows, as the server has told the proxy: a client could shape any reply of its own

	lockShowsTime bool // a statement that a replay only repeats may have shown the time, so no digest would tell of a new one

	// What a replay keeps. Each costs time and brings refusals, so it waits for a sign that the client has seen such a value.
	keepsShown, keepsDoubtful, keepsTime bool

	run
}

// run is the part for one attempt.
type run struct {
	sequences
	began          [8]byte // its now(), in binary; zero if it has not been asked
	latest         Ticket
	generating     Ticket // of the last statement that may
	watched        int    // statements to come that may read a generated value back
	gap            bool
	plan           *Plan        // that has been made for the next statement
	rewrites       bool         // a text of a plan's has yet to be answered
	lends          bool         // or a statement that has been lent the time
	passedDoubtful bool         // see Retry
	passedTime     bool         // the same
	unkept         replay.Cause // why it is likely to diverge
}

// Watches reports whether statements that do not matter by themselves must be noted too.
func (v *Values) Watches() bool { return v.watched > 0 || v.generating > v.latest }

// Skip follows a statement that is not noted.
func (v *Values) Skip() { v.gap = true }

// Note follows a statement that is being sent. Its Text and Bind must stay as they are until the transaction ends.
func (v *Values) Note(st Statement) Ticket {
	e := entry{Statement: st, followsGap: v.gap}
	v.gap, v.passedTime = false, v.passedTime || st.Effects.Flags&effects.TransactionTime != 0
	v.lockShowsTime = v.lockShowsTime || st.Effects.Flags&effects.SessionLock != 0 && readsClock(st.Effects)
	if v.watched--; st.Effects.MakesUUID {
		v.watched = farthestRead
	}
	at, found := v.find(st.At)
	if !found && (v.forgotten || at < len(v.entries)) {
		return 0
	}
	if !found {
		v.entries, v.size = append(v.entries, e), v.size+int(unsafe.Sizeof(e))
	}
	if generates(st.Effects) {
		v.generating = Ticket(at + 1)
	}
	return Ticket(at + 1)
}

func (v *Values) find(at Place) (int, bool) {
	return slices.BinarySearchFunc(v.entries, at, func(e entry, at Place) int {
		return cmp.Or(e.At.Message-at.Message, e.At.Statement-at.Statement)
	})
}

// open returns the entry that takes a reply, unless an earlier run has given that.
func (v *Values) open(t Ticket, end int) *entry {
	v.disordered, v.latest = v.disordered || t < v.latest, t
	if v.forgotten || v.entries[t-1].told || v.entries[t-1].completed { // a further Execute of its portal does nothing
		return nil
	}
	e := &v.entries[t-1]
	e.end = end
	return e
}

// mostRead is how much is kept of rows that may only show an earlier statement's values, if they come in several parts.
const mostRead = 8 << 10

// Rows takes some of a statement's DataRows, or part of one, which end at that place in the output. At most so many bytes are kept in all.
func (v *Values) Rows(t Ticket, rows []byte, end, most int) {
	switch e := v.open(t, end); {
	case e == nil:
	case e.moreRows, len(e.rows) > 0 && len(e.rows)+len(rows) > mostRead && !generates(e.Effects):
		e.moreRows = true
	case v.size+len(rows) > most:
		v.Forget()
	default:
		e.rows, v.size = append(e.rows, rows...), v.size+len(rows)
	}
}

// Completed takes its CommandComplete.
func (v *Values) Completed(t Ticket, tag []byte, end int) {
	if e := v.open(t, end); e != nil {
		e.completed, e.noRows = true, string(tag) == "INSERT 0 0" && len(e.rows) == 0 // the tag counts only the last Execute's
		if count, is := bytes.CutPrefix(tag, []byte("SELECT ")); is {
			e.selected, _ = strconv.Atoi(string(count)) // the server has written it
		}
	}
	if !v.forgotten && len(v.entries[t-1].rows) == 0 && generates(v.entries[t-1].Effects) {
		v.watched = farthestRead
	}
}

// Began takes the attempt's now(), in binary.
func (v *Values) Began(now []byte) { copy(v.began[:], now) }

// Start returns that, or nil if it has not come.
func (v *Values) Start() []byte {
	if v.began == [8]byte{} {
		return nil
	}
	return v.began[:]
}

// Size returns the memory that is held, in bytes.
func (v *Values) Size() int { return v.size }

// Forget frees that. The present attempt goes on as it has begun, and a later one keeps only the time.
func (v *Values) Forget() { v.entries, v.size, v.forgotten = nil, 0, true }

// Rewind begins another attempt. told is how much of the last one's output the client has, or zero if that never caught up with it.
func (v *Values) Rewind(told int) {
	if told > 0 && !v.keepsTime {
		v.time, v.keepsTime = value{data: v.Start(), binary: true}.time(), v.lockShowsTime
	}
	for i := range v.entries {
		e := &v.entries[i]
		if e.told = e.told || e.end > 0 && e.end <= told; !e.told {
			v.size -= len(e.rows)
			e.replies = replies{} // a new primary may give these values to others
		}
		if e.detach(); len(e.rows) > 0 && (e.Effects.Keepable || e.Effects.MakesUUID || e.Effects.Fresh&effects.StoresWallClock != 0 || e.Effects.Flags&effects.ReadsSequence != 0) {
			v.keepsShown = true
		}
		if !v.keepsTime && showsTime(e.rows, v.time) {
			v.keepsTime, v.keepsDoubtful = true, true
		}
	}
	v.run = run{}
}

// mayHaveReadBack reports whether the client has had rows since a value was generated.
func (v *Values) mayHaveReadBack() bool {
	first := slices.IndexFunc(v.entries, func(e entry) bool { return generates(e.Effects) })
	return first >= 0 && slices.ContainsFunc(v.entries[first:], func(e entry) bool { return e.told && len(e.rows) > 0 })
}

// Keeps reports whether statements must come by Plan and Admit, one at a time, until the transaction ends.
func (v *Values) Keeps() bool { return v.keepsShown || v.keepsTime }

// Retry follows a replay that has diverged, and reports whether another would keep more.
func (v *Values) Retry() bool {
	switch {
	case !v.Keeps() && v.mayHaveReadBack():
		v.keepsShown = true
	case v.passedDoubtful && !v.keepsDoubtful:
		v.keepsDoubtful = true
	case v.passedTime && !v.keepsTime:
		v.keepsTime = true
	default:
		return false
	}
	return true
}

// Divergence gives the likely cause of one.
func (v *Values) Divergence() replay.Cause {
	if v.forgotten {
		return replay.JournalFull
	}
	return cmp.Or(v.unkept, replay.RepliesDiffer)
}

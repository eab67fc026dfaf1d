package replay

import (
	"cmp"

	"holdfast/internal/shared/effects"
)

// Basis is what a transaction's first run depended on, and decides whether it may be replayed.
// A Journal vouches for the replies. A Basis vouches for what they do not show: the locks, the
// rows that a write only read, the schema, and the server's settings. The zero value is ready.
type Basis struct {
	locks      LockState
	lockEpoch  uint64             // in which it last had them
	dependency effects.Dependency // the weakest of the writes that its client has been answered for

	began     bool
	first     Environment // of its first statement that is more than a read
	computes  bool        // code has given a setting its value, which no reply need show
	misread   bool        // a replayed statement depends on a setting that has changed since
	redefined bool        // or on such a definition
	written   writtenUnder

	suspects  string // as in control.Verdict
	unguarded bool   // a replayed statement may have used a row of theirs

	fetchesInParts bool // its client has asked for some rows, other than for just the first
	portalsLost    bool // a replay has not kept the snapshots of its portals

	breaks [2]Break // the last two
	barred Cause    // for good
}

// Environment is the state of a database, apart from its rows.
type Environment struct {
	Schema   *effects.Analyzer
	Settings uint64 // counts the changes to the server's configuration
}

// Run is what the present attempt has done.
type Run struct {
	Flags     effects.Flags // of all its statements
	Dropped   bool          // its journal has been
	Snapshot  bool          // it has used a snapshot that lasts for the transaction, to write or to answer its client
	Read      bool          // it has only proven reads
	Verifying bool          // it is a replay whose replies are yet to be matched
	Uncovered bool          // a marker would not tell all that it has done
}

// Bar says why the transaction could not be replayed, whatever others do.
func (b *Basis) Bar(r Run) Cause {
	switch {
	case b.barred != "":
		return b.barred
	case r.Dropped:
		return JournalFull
	case r.Snapshot:
		return SnapshotIsolation
	case r.Read:
	case r.Uncovered:
		return ActsOutside
	case r.Flags&effects.SetsSequence != 0:
		return SetsSequence
	case r.Flags&effects.Unlogged != 0:
		return UnloggedTable
	}
	return ""
}

// Refusal says why a replay may not start now.
func (b *Basis) Refusal(r Run) Cause { return cmp.Or(b.Bar(r), b.LockRefusal()) }

// OutOfMemory notes that the proxy had no room for a reply.
func (b *Basis) OutOfMemory() { b.barred = NoMemory }

// Sent notes a statement that is more than a read.
func (b *Basis) Sent(st *effects.Statement, now Environment) {
	if !b.began {
		b.began, b.first = true, now
	}
	b.computes = b.computes || st.RunsCode && (len(st.Sets) > 0 || st.SetsAny)
}

// Relied reports whether the client counts on something that the first run did and its replies do not show.
func (b *Basis) Relied() bool { return b.began && (b.locks != Unlocked || b.computes) }

// Restart begins another attempt. If the client counts on nothing, that is as good as a first run.
func (b *Basis) Restart() { b.began = b.Relied() }

// First returns the environment of the first run.
func (b *Basis) First() Environment { return b.first }

// Misread notes that a replayed statement depends on a setting that has changed since then.
func (b *Basis) Misread() { b.misread = true }

// Redefined notes that a replayed statement may use an object that has, since no lock keeps a name from coming to mean another.
func (b *Basis) Redefined() { b.redefined = true }

// Suspect takes the agent's condition for a replay: the transactions whose rows it may not use. It comes before Judge.
func (b *Basis) Suspect(xids string) {
	if b.locks == Doubted {
		b.suspects = xids
	}
}

// Suspects returns them.
func (b *Basis) Suspects() string { return b.suspects }

// Unguarded notes that a replayed statement could not be kept from those.
func (b *Basis) Unguarded() { b.unguarded = true }

// Outdated says why a replay that has given the same replies may yet have done something else.
func (b *Basis) Outdated() Cause {
	switch {
	case !b.Relied():
	case b.unguarded:
		return RowsChanged
	case b.redefined:
		return SchemaChanged
	case b.misread:
		return SettingChanged
	}
	return ""
}

// writtenUnder is the settings that a block had at its first write.
type writtenUnder struct {
	hash    [8]byte
	changes int32 // how many of its own it had made by then
	known   bool
}

// WritesUnder takes the backend's own hash of them, which is right even before an agent has noticed a reload.
// A replay may ask at another place than the first run did, and the hashes then tell nothing if the block's own changes lie between.
func (b *Basis) WritesUnder(hash [8]byte, changes int32) Cause {
	switch was := b.written; {
	case b.locks != Regaining || !was.known:
		b.written = writtenUnder{hash, changes, true}
	case was.changes == changes && was.hash != hash:
		return SettingChanged
	}
	return ""
}

// A portal that is suspended has rows yet to give, under the snapshot of its Bind. Drivers ask the unnamed one for a
// single row when they want no more. That does not hold up a replay, and only a request for its next row then fails.

// FetchesInParts notes that the client has asked for some rows in any other way.
func (b *Basis) FetchesInParts() { b.fetchesInParts = true }

// Suspended notes that an attempt of some epoch is lost with such a portal. It reports whether the client relies on the snapshot as on a lock.
func (b *Basis) Suspended(epoch uint64) (relied bool) {
	if b.fetchesInParts {
		b.Answered(epoch, effects.OnOtherRows)
	} else {
		b.portalsLost = true
	}
	return b.fetchesInParts
}

// FetchRefusal says why a portal that a replay has bound may not give more rows.
func (b *Basis) FetchRefusal() Cause {
	if b.portalsLost {
		return RowsChanged
	}
	return ""
}

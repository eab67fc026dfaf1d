package commit

import (
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// The marker settles how a commit waits for the standbys, so no code of the
// client's should run after it. Deferred triggers are therefore fired ahead of it.
// They also have the client's lock_timeout there, and can be cancelled.

// Triggers is what an attempt knows of its deferred triggers.
type Triggers struct {
	notices   bool // one may raise a notice
	queryText bool // or call current_query()
	fired     bool
	noticed   int // bytes, by the commit
}

// Note takes a statement that is being sent.
func (t *Triggers) Note(st *effects.Statement) {
	t.notices = t.notices || st.DefersNotices
	t.queryText = t.queryText || st.Traits&effects.DefersQueryText != 0
}

func (t *Triggers) RaiseNotices() bool  { return t.notices }
func (t *Triggers) ReadQueryText() bool { return t.queryText }
func (t *Triggers) Fired() bool         { return t.fired }

// Fire reports whether they have yet to be fired, which the caller then does.
func (t *Triggers) Fire() (first bool) {
	first, t.fired = !t.fired, true
	return first
}

// FailBlock follows an error. The server has skipped the firing, or a rollback to a savepoint will undo it.
func (t *Triggers) FailBlock() { t.fired = false }

// MayDefer reports whether the commit of statements with those effects may have triggers to run. The catalog
// does not show those that the transaction itself has made.
func MayDefer(flags effects.Flags) bool {
	return flags&(effects.Deferred|effects.Opaque|effects.Schema) != 0
}

// LeavesDeferred reports whether the triggers are left to the commit itself. SET CONSTRAINTS also makes immediate
// the checks that they queue in turn. A statement that may come to that is exposed: it runs while the fleet holds, which needs no such care.
func LeavesDeferred(flags effects.Flags, exposed bool) bool {
	return exposed && flags&effects.Exposes != 0 && flags&(effects.Deferred|effects.Opaque) != 0
}

// SetsConstraints reports whether st is a SET CONSTRAINTS, which may run them at once.
func SetsConstraints(st *effects.Statement) bool {
	const constraints = effects.Writes | effects.NeedsBlock
	return st.IsSet && st.Flags&constraints == constraints
}

var longCommit = []*session.Statement{session.Own(probe.LongCommit), session.Own(probe.Interruptible)}

// Excuses returns what comes ahead of the marker if the commit may first have to run triggers, or a WITH HOLD cursor to its end.
// A cancel may then land at any moment, provided that a wait which it cuts short shows nobody anything.
func Excuses(flags effects.Flags, exposed bool) []*session.Statement {
	const cursor = effects.Acquires | effects.ForceMarker
	switch {
	case flags&cursor != cursor && !LeavesDeferred(flags, exposed):
		return nil
	case exposed || flags&effects.Writes == 0:
		return longCommit
	}
	return longCommit[:1]
}

// MaxNotices bounds the bytes of a commit's notices, which are held until its outcome is known.
const MaxNotices = 8 << 20

var warnNoticesDropped = failure.WithSeverity(wire.SeverityWarning,
	failure.New(failure.CodeWarning, "the notices of this commit exceed the proxy's limit of %d bytes, and the rest are dropped", MaxNotices))

// Notice takes one of those, and returns what the client gets for it, if anything.
func (t *Triggers) Notice(msg []byte) []byte {
	if t.noticed > MaxNotices {
		return nil
	}
	if t.noticed += len(msg); t.noticed > MaxNotices {
		return warnNoticesDropped.Append(nil)
	}
	return msg
}

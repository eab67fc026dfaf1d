// Package prepared decides when a backend's copy of a statement can stand for a session's, and what a backend must be sent if not.
// Set is a backend's statements. Context is the settings under which a session parses and plans, by which copies are shared or kept apart.
package prepared

import (
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/reloads"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// Link is a backend, as one session sends to it.
type Link interface {
	// Parse prepares a statement under a name, and under the settings that it was first parsed under.
	Parse(name string, st *session.Statement, role exchange.Role)
	// Describe asks for the shape of what is under that name. Described or DescribedToNobody takes the answer.
	Describe(name string, st *session.Statement)
	Close(name string, role exchange.Role)
	// MayBeSkipped reports whether the next message may be, while others are sent behind it.
	MayBeSkipped() bool
	// Stamp returns the changes to the catalog that the server is sure to have, the period of its configuration, and the time as in session.Statement.Made.
	Stamp() (changes uint64, period *reloads.Period, now int64)
	// Limit is how many statements the backend may have.
	Limit() int
	// Soil has the backend scrubbed before another session uses it.
	Soil()
}

// Set is the statements that a backend has, or will have if nothing fails.
type Set struct {
	byName  map[string]*held
	uses    uint64
	unnamed *session.Statement
}

// held is one of those.
type held struct {
	shape   uint64             // as the backend described it
	doubted bool               // a statement that is not understood may have deallocated it, or its plan may be another's
	barred  bool               // the barrier has its name: see Bar
	used    uint64             // when, on the backend's count
	since   uint64             // the changes to the catalog that the server had when it parsed it
	st      *session.Statement // only for one under the client's own name

	period   *reloads.Period    // in which it was parsed
	parsedAt int64              // as session.Statement.Made
	planning Planning           // under which it has been bound
	awaited  *session.Statement // whose Parse may yet be skipped, which would leave an older copy there
}

// standsFor reports whether a copy is recent enough. The server does not parse it again
// when a name comes to mean something else, as by a new overload or a table earlier in the path.
func (p *held) standsFor(st *session.Statement) bool {
	return p != nil && !p.doubted && p.since >= st.Since && p.period.Covers(st) && (p.parsedAt >= st.Made || !mayNameInConstant(st))
}

// mayNameInConstant reports whether a constant may stand for whichever role, label or other object had a name at the time of the Parse.
// No catalog tells of all those in time, so such a statement takes no copy that is older than itself.
func mayNameInConstant(st *session.Statement) bool {
	return st.Parsed != nil && effects.MayNameObject(st.Written(), st.Parsed.Lexing)
}

// Serves reports whether the plan of the copy under its alias, which must be there, will do for a statement.
func (b *Set) Serves(st *session.Statement, now Planning) bool {
	p := b.byName[st.Alias]
	return (p.planning == Planning{} || p.planning == now) && (p.awaited == nil || p.awaited == st)
}

func (b *Set) put(name string, p *held) {
	if b.byName == nil {
		b.byName = map[string]*held{}
	}
	b.byName[name] = p
}

// Len counts those that have names.
func (b *Set) Len() int { return len(b.byName) }

// Has reports whether there may be one under that name.
func (b *Set) Has(name string) bool { return b.byName[name] != nil }

// Unnamed returns the unnamed one, if it is known.
func (b *Set) Unnamed() *session.Statement { return b.unnamed }

// LoseUnnamed follows a message that replaces or drops it.
func (b *Set) LoseUnnamed() { b.unnamed = nil }

// Clear follows DEALLOCATE ALL.
func (b *Set) Clear() { clear(b.byName) }

// Drop frees the memory of a backend that is gone.
func (b *Set) Drop() { b.byName = nil }

// Doubt follows a statement that is not understood, which may have deallocated any.
func (b *Set) Doubt() {
	for _, p := range b.byName {
		p.doubted = true
	}
}

// ParsedIn says in which period of the configuration the one under a name has just been parsed.
func (b *Set) ParsedIn(name string, period *reloads.Period) { b.byName[name].period = period }

// Prepare has the backend parse a statement, replacing any under its alias. But a client's Parse must
// not cost everybody the plan that the backend has made, so that is parsed beside it, as the unnamed one.
func (b *Set) Prepare(to Link, st *session.Statement, role exchange.Role) {
	name := st.Alias
	described := (name != "" || st.Shape != 0) && st.Parsed != nil && HasOwnResult(st.Query)
	if p := b.byName[name]; role == exchange.Client && described && p.standsFor(st) && p.shape != 0 {
		name, st.Beside = "", true
	}
	if name == "" {
		b.unnamed = st
	} else {
		b.makeRoom(to, st.Alias, role)
		b.uses++
		p := b.byName[name]
		if p == nil || !p.doubted { // one that is replaced for each request must not allocate
			p = new(held)
			b.put(name, p)
		}
		since, period, now := to.Stamp()
		if *p = (held{shape: st.Shape, used: b.uses, since: since, period: period, parsedAt: max(st.Made, now)}); described && to.MayBeSkipped() {
			p.awaited = st
		}
	}
	if to.Parse(name, st, role); described {
		to.Describe(name, st)
	}
}

// makeRoom closes whatever the backend has under a name, and a statement
// that it has not used lately if it has too many.
func (b *Set) makeRoom(to Link, name string, role exchange.Role) {
	if role == exchange.Client {
		role = exchange.Support
	}
	to.Close(name, role)
	if b.byName[name] != nil || len(b.byName) < to.Limit() {
		return
	}
	const sample = 32 // enough to spare all that the current request has just used
	oldest, used, seen := "", b.uses+1, 0
	for other, p := range b.byName {
		if p.used < used && other != Sentinel.Alias {
			oldest, used = other, p.used
		}
		if seen++; seen == sample {
			break
		}
	}
	delete(b.byName, oldest)
	to.Close(oldest, role)
}

// Ensure prepares a statement unless the backend has it, and reports whether it had.
func (b *Set) Ensure(to Link, st *session.Statement, role exchange.Role) bool {
	if st.Alias == "" && b.unnamed == st {
		return true
	}
	if p := b.byName[st.Alias]; p.standsFor(st) && (p.shape == st.Shape || st.Shape == 0 && !st.Beside) {
		b.uses++
		p.used = b.uses
		return true
	}
	b.Prepare(to, st, role)
	return false
}

// Mirror makes the backend agree with the session on one name, for SQL that
// uses it: the backend may have another client's statement there. st is the session's, or nil.
func (b *Set) Mirror(to Link, name string, st *session.Statement) {
	if b.mirrors(name, st) {
		return
	}
	b.makeRoom(to, name, exchange.Support)
	if delete(b.byName, name); st != nil {
		to.Parse(name, st, exchange.Support)
		b.KeepUnderOwnName(to, name, st)
	}
}

var empty = session.Own("")

// Occupy is Mirror for a PREPARE that must fail because the session has st under that name. Its text need no longer be valid.
func (b *Set) Occupy(to Link, name string, st *session.Statement) {
	if b.mirrors(name, st) {
		return
	}
	b.Mirror(to, name, empty)
	b.MayStillHave(name)
}

func (b *Set) mirrors(name string, st *session.Statement) bool {
	p := b.byName[name]
	return p != nil && !p.doubted && !p.barred && p.st == st
}

// KeepUnderOwnName notes that the backend has a statement under the client's name for it. One
// that is not ASCII reads differently in another session's encoding, so it is scrubbed away first.
func (b *Set) KeepUnderOwnName(to Link, name string, st *session.Statement) {
	b.put(name, &held{st: st, used: b.uses})
	if !effects.IsASCII(name) {
		to.Soil()
	}
}

// HasOwnResult is false for FETCH and EXECUTE, whose columns are those of
// whatever they name at the moment. The server lets them change.
func HasOwnResult(q *effects.Query) bool {
	return !effects.StartsWith(q, "fetch") && (len(q.Statements) != 1 || q.Statements[0].Kind != effects.Execute)
}

// EnsurePlan is Ensure for a client's statement that is about to be planned so.
func (b *Set) EnsurePlan(to Link, st *session.Statement, now Planning) (had bool) {
	if p := b.byName[st.Alias]; p != nil && !b.Serves(st, now) {
		p.doubted = true
	}
	had = b.Ensure(to, st, exchange.Support)
	b.byName[st.Alias].planning = now
	return had
}

// AwaitShape says that nobody may rely on a statement's columns until its description comes.
func (b *Set) AwaitShape(st *session.Statement) {
	if st.Alias != "" {
		b.byName[st.Alias].shape = 0
	}
}

// MirrorToRun is Mirror for a statement that is about to run. A backend that prepares it now takes the columns that
// its tables have now, so those are compared with the first. It reports whether it has asked for them.
func (b *Set) MirrorToRun(to Link, name string, st, own *session.Statement) (asked bool) {
	p := b.byName[name]
	if p != nil && st.Shape != 0 && p.shape != st.Shape {
		p.doubted = true
	}
	if b.Mirror(to, name, own); b.byName[name] == p || st.Shape == 0 {
		return false
	}
	b.byName[name].shape = st.Shape // until the description says otherwise
	to.Describe(name, st)
	return true
}

// Described takes the shape of a statement that has just been prepared.
func (b *Set) Described(name string, st *session.Statement, shape uint64) {
	if p := b.byName[name]; p != nil {
		if p.shape = shape; p.awaited == st {
			p.awaited = nil
		}
	}
}

// DescribedToNobody is Described for a session that has left. The statement stays, and is taken to
// have the columns that the session knew until this says otherwise. It reports whether it does.
func (b *Set) DescribedToNobody(name string, shape uint64) (differs bool) {
	p := b.byName[name]
	if p == nil {
		return false
	}
	differs, p.shape = p.shape != 0 && p.shape != shape, shape
	return differs
}

// nobodys stands for whatever a backend may have under a client's name. It is closed before any code or SQL can name it.
var nobodys = new(session.Statement)

// MayStillHave follows a message about a statement that has failed, or that the server has skipped.
func (b *Set) MayStillHave(name string) {
	if name != "" && !strings.HasPrefix(name, session.ReservedPrefix) {
		b.put(name, &held{st: nobodys, doubted: true})
	}
}

// NotParsed is that for the Parse.
func (b *Set) NotParsed(name string) {
	if delete(b.byName, name); name == "" {
		b.unnamed = nil
	}
	b.MayStillHave(name)
}

// Package exposure decides which statements must first have the whole fleet hold its replies, or every commit wait.
//
// No marker stands before the commit of a procedure, so a timeout, a cancel or a
// setting can cut short its wait for the standbys, and a statement that signals a
// backend can do that to anybody's. The primary then shows a commit that a failover
// would lose. Such a statement is sent only once the agent has every proxy holding
// the primary's replies. It keeps them so until it hears that the transaction is
// over, or sees the backend gone, so nothing depends on this proxy's fate.
//
// Nothing can hold what a statement itself sends elsewhere, as through dblink. So on
// the same terms, the agent has every commit wait on the server for one of those. A statement
// that may turn that wait off by itself takes turns with them.
package exposure

import (
	"slices"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// Statement is one that is about to be sent.
type Statement struct {
	runs     *effects.Statement
	flags    effects.Flags
	executes bool // it is an EXECUTE of that
}

// Of takes a statement, all that running it can do, and what it executes if it is an EXECUTE.
func Of(st *effects.Statement, flags effects.Flags, body []effects.Statement) Statement {
	if body != nil {
		st = &body[0]
	}
	return Statement{st, flags, body != nil}
}

// Runs returns the statement, or the one that it executes.
func (s Statement) Runs() *effects.Statement { return s.runs }

// Exposes reports whether it needs the fleet to hold.
func (s Statement) Exposes() bool {
	// Deferred triggers run before the marker, but one can defer another past it.
	return s.flags&effects.Exposes != 0 || s.runs.Flags&effects.Deferred != 0 && s.runs.Kind != effects.Prepare && setsCommitWait(s.runs)
}

// IsCommitWait reports whether a setting says what a commit waits for.
func IsCommitWait(name string) bool { return name == "synchronous_commit" }

func setsCommitWait(st *effects.Statement) bool {
	return slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return IsCommitWait(set.Name) || set.Param != 0 })
}

// Doubts is what the session adds to the analysis of a statement that exposes.
type Doubts struct {
	HidesText       bool // it splices text that nobody has seen
	ChangedWait     bool // its transaction has changed synchronous_commit
	UnknownSettings bool // the session may have settings that nobody can name
}

// skipsStandbys says whether a statement that exposes may do so by turning synchronous_commit off. The marker
// turns it on again, so that takes a commit of the statement's own, or code that runs within the commit.
func (s Statement) skipsStandbys(d Doubts) control.Certainty {
	st, flags := s.runs, s.flags
	commits := flags&effects.OwnTransaction != 0 && (st.MayCommit || !st.RunsCode || flags&effects.Unparsed != 0)
	switch late := st.IsCursor || flags&effects.Deferred != 0; {
	case !commits && !late:
	case setsCommitWait(st) && flags&effects.Unparsed == 0, commits && d.ChangedWait:
		return control.Seen
	case st.Splices && (s.executes || d.HidesText), flags&effects.Opaque != 0, commits && d.UnknownSettings:
		return control.Unseen
	}
	return control.Never
}

// Sends reports whether it may pass on what it sees, other than to its client. inReach says that the
// database has code that can, and unseen that it has and the statement may run code that no analysis has seen.
func (s Statement) Sends(inReach, unseen bool) bool {
	if s.flags&effects.Unparsed != 0 || unseen {
		return inReach
	}
	const signal = effects.Outside | effects.Exposes // may be meant for a commit that keeps the mode from closing
	return s.flags&effects.Outside != 0 && (s.flags&(signal|effects.Opaque) != signal || s.runs.RunsCode)
}

// sendsUnseen reports whether a statement that sends is taken to only for want of an analysis.
func (s Statement) sendsUnseen() bool {
	const unknownCode = effects.Unknown &^ (effects.Opaque | effects.OwnTransaction | effects.Acquires)
	return s.flags&effects.Outside == 0 || s.flags&unknownCode == unknownCode
}

// Needs is what the statements of one message need together.
type Needs struct {
	exposes, sends, seenToSend bool
	skips                      control.Certainty
}

// AddExposing takes one that exposes.
func (n *Needs) AddExposing(s Statement, d Doubts) {
	n.exposes, n.skips = true, max(n.skips, s.skipsStandbys(d))
}

// AddSending takes one that sends. inReach is as for Sends: where there are the means, free text counts as seen to use them.
func (n *Needs) AddSending(s Statement, inReach bool) {
	n.sends, n.seenToSend = true, n.seenToSend || !s.sendsUnseen() || inReach && s.runs.Splices
}

// Kinds returns what to ask for, in this order. The first takes the turn for both, or two such statements could each get one and wait for the other.
func (n *Needs) Kinds() (kinds [2]control.Exposure, count int) {
	if n.sends {
		kinds[0], count = control.Exposure{Sends: true, SendsUnseen: !n.seenToSend, Skips: n.skips}, 1
	}
	if n.exposes {
		kinds[count], count = control.Exposure{Skips: n.skips}, count+1
	}
	return kinds, count
}

// ErrNoTurn is for a statement that has waited for too long.
var ErrNoTurn = failure.Explained(failure.New(failure.CodeNoPrimary, "the cluster could not be made ready for the statement in time"),
	"Nothing of the transaction took effect. One that sends rows elsewhere and one that may turn synchronous_commit off wait for each other, and for every proxy.",
	"Try again. The connection is still usable.")

// Any reports whether anything must be asked for.
func (n *Needs) Any() bool { return n.exposes || n.sends }

// OfCommit is the needs of a commit that runs code of the client's, which may skip the standbys.
func OfCommit(skips control.Certainty) Needs { return Needs{exposes: true, skips: skips} }

package judgement

import (
	"bytes"

	"holdfast/internal/proxy/relay/catalog"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/schemawatch"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

// An analysis is vouched for on a backend if the catalog has been refreshed for its names since the backend's
// last invalidation. No transaction is answered, or leaves its backend, on any other.

// Checks is a backend's.
type Checks struct {
	schemawatch.Checks
	left      bool   // a session has left ahead of its check's answer
	gathering bool   // reads are being sent, and one check will do for all
	heard     uint64 // the database's news when a statement was last judged there
}

// Gather comes ahead of reads that are sent together, if there are several.
func (c *Checks) Gather(several bool) { c.gathering = several }

// Gathered follows them.
func (c *Checks) Gathered() { c.gathering = false }

// Gathering reports whether one check will follow all the reads that are being sent.
func (c *Checks) Gathering() bool { return c.gathering }

// Left reports whether a session has left ahead of its check's answer.
func (c *Checks) Left() bool { return c.left }

// Cleared says that a check has been answered since, or that the backend has been scrubbed.
func (c *Checks) Cleared() { c.left = false }

// IsChecked reports whether a statement can be followed by a check. One would take the snapshot after a statement that does not.
func IsChecked(st *effects.Statement) bool {
	command := st.Flags&(effects.NeedsBlock|effects.ResetsAll) != 0 || effects.IsBare(st) || len(st.Sets) > 0 && st.Sets[0].Reset
	return !command && (st.Kind == effects.Plain || st.Kind == effects.Execute)
}

// HasNames reports whether a change of the schema could bear on the attempt's statements.
func (j *Attempt) HasNames() bool { return j.Any((*effects.Query).HasNames) }

// NeedCheck has the backend's next check cover the statements so far.
func (j *Attempt) NeedCheck(checks *Checks) {
	j.check, j.unchecked, j.behindLeaver, j.owesDomains = checks.Next(), 0, checks.left, true
}

// NeedRefreshAtEnd is for statements whose changes no check can tell.
func (j *Attempt) NeedRefreshAtEnd() { j.owesRefresh = true }

// Unchecked reports whether statements have yet to be judged by their check.
func (j *Attempt) Unchecked() bool { return j.check != 0 }

// Check returns its number, or zero.
func (j *Attempt) Check() schemawatch.Check { return j.check }

// Owes reports whether it has yet to be sent.
func (j *Attempt) Owes(checks *Checks) bool { return !checks.Sent(j.check) }

// MayFail reports whether it is one that fails the transaction.
func (j *Attempt) MayFail(checks *Checks) bool { return j.check != 0 && checks.Fails(j.check) }

// PutOff leaves the check to the end of the block.
func (j *Attempt) PutOff() { j.putOff = true }

// CatchUp says that it is not left any longer.
func (j *Attempt) CatchUp() { j.putOff = false }

// IsPutOff reports whether the client has been answered ahead of it.
func (j *Attempt) IsPutOff() bool { return j.putOff }

// OwesDomains reports whether no check has looked at the statements' domains.
func (j *Attempt) OwesDomains() bool { return j.owesDomains }

// DomainsChecked follows a check that does.
func (j *Attempt) DomainsChecked() { j.owesDomains = false }

// AppendDomains appends those domains.
func (j *Attempt) AppendDomains(domains []effects.Domain, db *catalog.Copy) []effects.Domain {
	for _, on := range j.relied {
		uses := on.Footprint(db)
		domains = uses.AppendDomains(domains)
	}
	return domains
}

// LacksDomainCheck reports whether only one more check can look at them before the commit.
func (j *Attempt) LacksDomainCheck(checks *Checks) bool {
	return j.owesDomains && !j.owesRefresh && !j.Owes(checks)
}

// CheckAgain has the backend's next check do so.
func (j *Attempt) CheckAgain(checks *Checks) { j.check, j.unchecked = checks.Next(), 0 }

// Vouched reports whether the attempt's analyses hold, as far as the backend has been checked.
func (j *Attempt) Vouched(db *catalog.Copy, checks *Checks) bool {
	needed, known := checks.Needed()
	return known && !j.anyUses(db, func(on Relied, uses effects.Footprint) bool {
		return !db.Refreshes().Cover(&uses, needed) || db.NeedsWholePass(on.query, needed) || uses.ChangedSince(on.version)
	})
}

// LikelyToPass reports whether a check that is sent now will most likely find nothing.
func (j *Attempt) LikelyToPass(db *catalog.Copy, checks *Checks) bool {
	return checks.heard == db.News() && checks.Settled() && j.Vouched(db, checks)
}

// MayLead reports whether another session may be sent behind the attempt's commit.
func (j *Attempt) MayLead(db *catalog.Copy, checks *Checks) bool {
	return j.check == 0 || (checks.Answered(j.check) || checks.Fails(j.check)) && j.Vouched(db, checks)
}

// Leave is for an attempt that leaves its backend while it is Unchecked. It reports whether its analyses hold so far.
func (j *Attempt) Leave(db *catalog.Copy, checks *Checks) (vouched bool) {
	checks.left = checks.left || !checks.Answered(j.check)
	return j.Vouched(db, checks)
}

// Abandon follows Leave, for one that goes on without the check.
func (j *Attempt) Abandon() { j.check = 0 }

// LeaderLeft says that a session ahead of it has left so.
func (j *Attempt) LeaderLeft() { j.behindLeaver = true }

// BehindLeaver reports whether one has.
func (j *Attempt) BehindLeaver() bool { return j.behindLeaver }

// Passed says that the statements have been judged by their check.
func (j *Attempt) Passed(db *catalog.Copy, checks *Checks) {
	j.check, j.unchecked, checks.heard = 0, 0, db.News()
}

// A CheckForm is the two statements for one kind of check: the one that answers, and the one that fails its transaction instead.
type CheckForm struct{ Answering, Failing *session.Statement }

// The kinds of check.
var (
	Plain     = CheckForm{session.Own(probe.SchemaCheck), session.Own(probe.FailingSchemaCheck, exchange.OIDText)}
	Signed    = CheckForm{session.Own(probe.SignedSchemaCheck, exchange.OIDText), session.Own(probe.FailingSignedSchemaCheck, exchange.OIDText, exchange.OIDText)}
	ofDomains = CheckForm{
		session.Own(probe.DomainCheck, exchange.OIDText, exchange.OIDText, exchange.OIDText),
		session.Own(probe.FailingDomainCheck, exchange.OIDText, exchange.OIDText, exchange.OIDText, exchange.OIDText),
	}
)

// DomainChecks makes the check for a database's domains.
type DomainChecks struct {
	idle        string
	constraints CheckForm
	spelt       map[string]*session.Statement // for the first sets of domains that are met, by their arguments
}

// Form takes the result of effects.Analyzer.DomainCheckArguments, and returns the check and its last arguments.
func (d *DomainChecks) Form(args [][]byte, fails bool) (CheckForm, [][]byte) {
	switch {
	case len(args) > 1 && !fails:
		return d.spell(args)
	case len(args) > 1:
		return ofDomains, args
	case fails:
		return ofDomains, append(args, []byte("0"), []byte("0"))
	case d.idle != string(args[0]):
		d.idle = string(args[0])
		d.constraints.Answering = session.Own(probe.ConstraintCheck(d.idle))
	}
	return d.constraints, nil
}

// spell gives a few sets of domains a check of their own, which has no parameters. Each takes a place among a backend's statements.
func (d *DomainChecks) spell(args [][]byte) (CheckForm, [][]byte) {
	const most = 8
	key := bytes.Join(args, []byte(" "))
	st := d.spelt[string(key)]
	if st == nil && len(d.spelt) == most {
		return ofDomains, args
	} else if st == nil {
		if d.spelt == nil {
			d.spelt = map[string]*session.Statement{}
		}
		st = session.Own(probe.DomainCheckOf(string(args[0]), string(args[1]), string(args[2])))
		d.spelt[string(key)] = st
	}
	return CheckForm{Answering: st}, nil
}

// CREATE INDEX CONCURRENTLY and its like wait for the old snapshots and the lock holders on the primary, and know nothing of a
// replica's. A read there can be overtaken by one, and use an index or a file that lacks its rows. The replica's reply is
// held whole, and its check reports any such change. So a read runs again on the primary if a table of its has changed meanwhile.

// Overtaken reports whether a read on a replica may have met such a change. The agent has read the catalog for its check by now, if it could.
// then is what the replicas had when it began. plansLate says that it may plan queries long after it has taken its snapshot.
func (j *Attempt) Overtaken(db *catalog.Copy, checks *Checks, then schemawatch.State, plansLate bool) bool {
	inDoubt := plansLate && j.check != 0 && checks.Invalidated(j.check)
	needed, _ := checks.Needed()
	return inDoubt && checks.AwaitsPrimary() || j.anyUses(db, func(_ Relied, uses effects.Footprint) bool {
		return then.Outdated(&uses) || inDoubt && !db.Refreshes().CoverAll(needed) && uses.ComputesNames()
	})
}

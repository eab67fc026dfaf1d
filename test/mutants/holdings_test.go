package mutants

import "testing"

const (
	byLockScene = "./internal/proxy/relay/simulation TestHoldersAndListenersInRareScenes"
	byTapped    = "./test/faults TestAdvisoryLocksAcrossAFailover/18/"
	byHolders   = "./test/faults TestHoldersAndListenersWithTheDefaults/18/"
	byRivals    = "./test/faults TestADirectCommitAheadOfAReplay/pg18/"
)

// holdingRules has a mutant for each rule by which locks and listeners outlive a backend.
var holdingRules = []mutation{
	{"shared/control/claim.go", "e.PID != b.PID", "false", byLockScene},
	{"shared/control/claim.go", "case e.Notifications == nil:", "case false:", byTapped + "a_listener"},
	{"shared/control/claim.go", `refusal, missed = "", nil`, `refusal = ""`, byLockScene},
	{"shared/control/claim.go", `case e.Database == "":`, "case false:", byTapped + "a_listener"},
	{"shared/control/claim.go", "from > c.Since.LSN", "false", "./internal/shared/control/server TestAClaimIsJudged"},
	{"proxy/relay/listen/copies.go", " && !c.doubted", "", byTapped + "a_listener"},
	{"shared/control/claim.go", "e.Assurance&NoUnloggedLock == 0", "false", byTapped + "a_claim_is_refused"},
	{"proxy/relay/advisory/claim.go", "switch follows := f.Follows == c.epoch && f.Epoch == c.epoch+1; {", "f = &control.Frontier{Epoch: f.Epoch, Replaying: true}\nswitch follows := true; {", byLockScene},
	{"proxy/relay/advisory/claim.go", " && f.Epoch == c.epoch+1", "", byLockScene},
	{"proxy/relay/advisory/step.go", "!step.follows && ", "", byLockScene},
	{"proxy/relay/advisory/holder.go", "case frees == 0 || frees < lock.Count:", "case true:", byTapped + "a_lock_whose_release"},
	{"proxy/relay/advisory.go", "w.draws.AwaitLog(&s.r.seals)", "", byLockScene},
	{"proxy/relay/advisory/holder.go", "step.mayFreeOneOf(held.Uncounted())", "false", byHolders + "idle_holders"},
	{"proxy/relay/leftover/leftover.go", "st.Hidden&effects.Notifies != 0", "false", byTapped + "a_listener"},
	{"proxy/relay/lifesigns/lifesigns.go", "l.end = endedAlone", "", byTapped + "a_claim_is_refused"},
	{"proxy/relay/lifesigns/lifesigns.go", " && l.endToEnd", "", byTapped + "by_default"},
	{"proxy/relay/lifesigns/lifesigns.go", " && l.backlog < leastBuffered", "", byHolders + "so_is_one_whose"},
	{"shared/control/pgservices/placeholder.go", "return d.passed[exclusive] == pid, nil", "return true, nil", byTapped + "unless"},
	{"shared/control/pgservices/placeholder.go", "err != nil || !first", "err != nil", byTapped + "a_direct_connection"},
	{"shared/control/pgservices/placeholder.go", "results[1].CommandTag.RowsAffected() == 0", "results[1].CommandTag.RowsAffected() < 0", "./internal/shared/control/pgservices TestALockTakenOnAPrimary"},
	{"shared/control/pgservices/rivals.go", "for _, xid := range writer.XIDs {", "for _, xid := range writer.XIDs[:1] {", byRivals + "it_changes_a_row"},
	{"shared/control/pgservices/rivals.go", "or locktype = 'advisory' and", "or false and", byRivals + "it_has_had_an"},
	{"proxy/relay/replayqueue/queue.go", "caughtUp = true", "", byRivals + "it_has_had_a_written"},
}

func TestEachRuleForHoldingsHasItsMutant(t *testing.T) { tryMutants(t, holdingRules) }

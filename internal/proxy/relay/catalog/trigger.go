package catalog

import (
	"slices"
	"time"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

// The event trigger holds DDL until the agent has announced it, unless it comes from a proxy, or there has been no agent for a second.

// ddlWatch is what the proxy knows of that.
type ddlWatch struct {
	secret    string        // see control.Catalog
	at        time.Duration // when it last heard from an agent whose whole catalog it had
	in        uint64        // the epoch of that agent
	weighedIn uint64        // the epoch in which noteWhole has last met another since
}

// unwatchedDDL is a little less than the trigger waits for an agent.
const unwatchedDDL = 900 * time.Millisecond

func (db *Copy) noteWatched() {
	if db.whole && db.generation >= db.all.frontier.Latest.Catalog {
		db.watched.at = db.all.frontier.Heard()
	}
}

// noteWhole takes whether the agent has read all of the catalog. One that has not is new. DDL may have passed unannounced
// before it came, and no check need show that, so each backend's statements wait for a refresh. A quick failover leaves no time for such DDL.
func (db *Copy) noteWhole(whole bool) {
	watched, epoch := &db.watched, db.all.proxy.Epoch()
	if db.whole = whole; whole {
		watched.in, watched.weighedIn = epoch, 0
		return
	}
	if watched.weighedIn == epoch {
		return
	}
	if watched.weighedIn = epoch; watched.in != epoch && db.all.agent.Now()-watched.at < unwatchedDDL {
		return
	}
	db.users.Unwatched(db.refreshes.Request(effects.Changes{}, effects.CastsAndOperators))
}

// OwesProof reports whether statements may fire the trigger, which must then know that they come from a proxy.
func (db *Copy) OwesProof(stmts []effects.Statement) bool {
	return db.watched.secret != "" && slices.ContainsFunc(stmts, func(st effects.Statement) bool {
		return st.Traits&(effects.MakesTemporaryFunction|effects.DropsTemporaryFunction) != 0 ||
			st.Flags&effects.Defines == effects.Defines && st.Flags&effects.Unparsed == 0 && st.Kind != effects.DiscardAll
	})
}

// Watched reports whether the database has the trigger's secret.
func (db *Copy) Watched() bool { return db.watched.secret != "" }

// Proof is the value of probe.AnnouncedSetting that tells the trigger so on one backend.
func (db *Copy) Proof(pid uint32) string { return probe.ProxyProof(db.watched.secret, pid) }

// ClockProofs are the arguments of probe.LendClock that give one transaction a time.
func (db *Copy) ClockProofs(pid uint32, began []byte, time string) [][]byte {
	return [][]byte{[]byte(probe.ClockProof(db.watched.secret, pid, began, time)), []byte(probe.OlderClockProof(db.watched.secret, pid, time))}
}

package relay

import (
	"slices"
	"time"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

// The event trigger holds DDL until the agent has announced it, unless it comes from a proxy, or there has been no agent for a second.

// ddlWatch is what the relay knows of that.
type ddlWatch struct {
	secret    string        // see control.Catalog
	at        time.Duration // when it last heard from an agent whose whole catalog it had
	in        uint64        // the epoch of that agent
	weighedIn uint64        // the epoch in which noteWhole has last met another since
}

// unwatchedDDL is a little less than the trigger waits for an agent.
const unwatchedDDL = 900 * time.Millisecond

func (r *Relay) noteWatched(db *database) {
	if db.whole && db.generation >= r.frontier.Latest.Catalog {
		db.watched.at = r.frontier.Heard()
	}
}

// noteWhole takes whether the agent has read all of the catalog. One that has not is new. DDL may have passed unannounced
// before it came, and no check need show that, so each backend's statements wait for a refresh. A quick failover leaves no time for such DDL.
func (r *Relay) noteWhole(db *database, whole bool) {
	watched, epoch := &db.watched, r.view.Epoch
	if db.whole = whole; whole {
		watched.in, watched.weighedIn = epoch, 0
		return
	}
	if watched.weighedIn == epoch {
		return
	}
	if watched.weighedIn = epoch; watched.in != epoch && r.world.Now()-watched.at < unwatchedDDL {
		return
	}
	refresh := db.refreshes.Request(effects.Changes{}, effects.CastsAndOperators)
	for _, b := range r.backends {
		if b.class.db == db {
			b.checks.Invalidate(0, refresh)
		}
	}
}

// owesProof reports whether statements may fire the trigger, which must then know that they come from a proxy.
func (s *Session) owesProof(stmts []effects.Statement) bool {
	return s.class.db.watched.secret != "" && slices.ContainsFunc(stmts, func(st effects.Statement) bool {
		return st.Traits&(effects.MakesTemporaryFunction|effects.DropsTemporaryFunction) != 0 ||
			st.Flags&effects.Defines == effects.Defines && st.Flags&effects.Unparsed == 0 && st.Kind != effects.DiscardAll
	})
}

// provesAhead reports whether the prelude must tell it, since a statement that may commit comes first in its transaction.
func (s *Session) provesAhead(stmts []effects.Statement) bool {
	return !s.w.HasBlock() && effects.AnyOf(stmts, effects.OwnTransaction) && s.owesProof(stmts)
}

// proveProxy tells it. Without that, DDL only takes as long as on a direct connection.
func (s *Session) proveProxy(role exchange.Role) {
	s.set(probe.AnnouncedSetting, new(probe.ProxyProof(s.class.db.watched.secret, s.backend.id.PID)), role != exchange.Prelude, role)
}

// Package commit decides what goes around a transaction's COMMIT: which marker it gets and under which token, when its deferred
// triggers are fired, whether it names its client in the log, and what is sent after it until the backend is idle (Epilogue).
// What the client may be told of the outcome is for replay.Commit to say.
package commit

import (
	"encoding/binary"

	"holdfast/internal/proxy/outbox"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/route"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

const (
	// Markable is the effects that make a commit matter.
	Markable = effects.Writes | effects.ForceMarker | effects.Outside | effects.Schema
	// Lasting is the effects that can leave something beyond the transaction's rows.
	Lasting = effects.Holds | effects.Opaque | effects.Schema | effects.Outside
)

// While the frontier permits it, a commit need not wait for the standbys. Its
// backend and its row locks are then free at once, and its reply is held in the
// proxy. The permit is a position in the log, which the marker checks on the
// server, so a commit that arrives late simply waits.

var (
	sqlMarker            = session.Own(probe.Marker, exchange.OIDText)
	sqlForcedMarker      = session.Own(probe.ForcedMarker, exchange.OIDText)
	sqlAsyncMarker       = session.Own(probe.AsyncMarker, exchange.OIDText, exchange.OIDLSN)
	sqlForcedAsyncMarker = session.Own(probe.ForcedAsyncMarker, exchange.OIDText, exchange.OIDLSN)
)

// Marker returns the statement that suits a commit. It takes the token, and if async also the Permit.
func Marker(flags effects.Flags, async bool) *session.Statement {
	switch forced := flags&(effects.ForceMarker|effects.Outside) != 0; {
	case forced && async:
		return sqlForcedAsyncMarker
	case forced:
		return sqlForcedMarker
	case async:
		return sqlAsyncMarker
	}
	return sqlMarker
}

// Permit is the frontier's, as an argument.
func Permit(below control.LSN) (arg [8]byte) {
	binary.BigEndian.PutUint64(arg[:], uint64(below))
	return arg
}

// Ended takes the backend's word that the transaction is over. exposed says that the fleet holds for it.
func Ended(c *replay.Commit, out *outbox.Outbox, frontier *route.Frontier, exposed bool) {
	switch {
	case !c.Logged:
	case c.Async, exposed, frontier.Latest.Wary:
		out.Doubt(frontier.LazyTicket())
	case !c.Risk().Barrier && !c.Failed():
		out.Outlived()
	}
	c.Idle()
	Weigh(c, out)
}

// PassedBarrier takes its word that the barrier has waited for the standbys.
func PassedBarrier(c *replay.Commit, out *outbox.Outbox, frontier *route.Frontier) {
	if frontier.Latest.Wary {
		out.Doubt(frontier.LazyTicket())
	} else {
		out.Outlived()
	}
	c.Idle()
	c.Barrier()
	Weigh(c, out)
}

// Weigh has a commit proven together with the replies that tell of it.
func Weigh(c *replay.Commit, out *outbox.Outbox) {
	if !out.Unproven() {
		c.Safe()
	}
}

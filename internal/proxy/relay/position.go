package relay

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// probePause is how long a class does without probes after one has failed, as
// they will if its user may not call the functions.
const probePause = 10 * time.Second

// reportLife is how long a primary may go on reporting a standby that has gone: its wal_sender_timeout, and a little more.
const reportLife = 6 * time.Second

const positionStatement = session.ReservedPrefix + "position"

var (
	preparePosition = session.Own(probe.Position).AppendParse(wire.AppendText(nil, wire.Close, "S"+positionStatement), positionStatement)
	// It has no parameters, and its results are binary.
	bindPosition = wire.End(append(wire.AppendString(wire.AppendString(wire.Begin(nil, wire.Bind), ""), positionStatement), 0, 0, 0, 0, 0, 1, 0, 1), 0)
	runPosition  = slices.Concat(bindPosition, executeUnnamed, syncMessage)
)

// probes is the state of a backend's readings of its replica's position. A probe
// is a transaction of its own between the sessions' reads, and serves them all.
type probes struct {
	prepared       bool
	sent, answered uint32
	cancelled      uint32   // the last that a cancel may have hit
	ahead          bool     // the stack that is being sent has one
	behind         []waiter // reads that ended before the next one to be answered

	abreast  bool          // see reportHolds
	reported control.LSN   // of its replica, when the last was sent
	oldAt    time.Duration // reportLife after its first read
}

// reportHolds tells whether the primary's report is of the server that this backend is on. One that has
// just restarted replays its log again, while the primary may still report how far it had come before.
// A probe shows when that is over. Where none may be sent, only time does.
func (b *Backend) reportHolds() bool {
	p := &b.probes
	p.oldAt = cmp.Or(p.oldAt, b.r.now+reportLife)
	return p.abreast || b.r.now < b.class.probeAt && b.r.now >= p.oldAt
}

// sendProbe reports whether it has sent one. No segment may be open.
func (b *Backend) sendProbe() bool {
	if b.r.now < b.class.probeAt {
		return false
	}
	if b.probes.sent++; !b.probes.abreast {
		b.probes.reported, _ = b.r.frontier.Replayed(b.id.Node)
	}
	// Like the messages of a client that has left, these can fail without harm to what follows their Sync.
	e := expect{role: exchange.Client, reads: exchange.ReplicaPosition, oid: b.probes.sent}
	if !b.probes.prepared {
		b.probes.prepared = true
		b.sendAlone(preparePosition, e)
	}
	b.sendAlone(runPosition, e)
	return true
}

// endStack follows the reads that a replica's backend has been sent together.
// While nothing is written a probe saves only one trip to the primary, which is
// worth its cost only if nobody is queued.
func (b *Backend) endStack() {
	b.probes.ahead = false
	last := b.last()
	if last == nil {
		return
	}
	if w := last.w; w.flight.Draining() && !w.flight.Open() && !w.backendBlock.Wrapped() && (len(b.users) == 1 || !b.r.frontier.Quiet()) {
		b.sendProbe()
	}
}

// gotPosition takes the row of a probe.
func (b *Backend) gotPosition(number uint32, msg []byte) {
	row := wire.Body(msg)
	row.Uint16()
	receiving, received, replayed := isTrue(row.Value()), asLSN(row.Value()), asLSN(row.Value())
	b.probes.abreast = b.probes.abreast || receiving && replayed >= b.probes.reported // it receives only once it has replayed all that it had

	// A read that runs again leaves the list, so go from the end.
	for i := len(b.users) - 1; i >= 0; i-- {
		if i < len(b.users) && b.users[i].w.probe == number {
			s := b.users[i]
			s.w.replayed = max(s.w.replayed, replayed)
			s.checkFresh()
		}
	}
	b.probes.answered = number
	shown := max(received, replayed)
	if len(b.probes.behind) > 0 && (!receiving || shown > b.r.frontier.Latest.Safe) {
		b.r.frontier.ReadTicket()
	}
	for _, waiting := range b.probes.behind {
		if receiving && waiting.valid() {
			waiting.s.w.out.Claim.Shown = shown
			waiting.s.releaseProven()
		}
	}
	clear(b.probes.behind)
	b.probes.behind = b.probes.behind[:0]
}

// probeFailed leaves the reads to the primary's reports.
func (b *Backend) probeFailed(number uint32) {
	if b.probes.prepared, b.probes.answered = false, number; number > b.probes.cancelled {
		b.class.probeAt = b.r.now + probePause
	}
}

func isTrue(value []byte) bool { return exchange.IsTrue(value) }

// asLSN reads a pg_lsn in binary. NULL gives zero.
func asLSN(value []byte) control.LSN {
	if len(value) != 8 {
		return 0
	}
	return control.LSN(binary.BigEndian.Uint64(value))
}

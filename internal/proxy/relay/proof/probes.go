package proof

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"holdfast/internal/proxy/route"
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
	runPosition  = slices.Concat(bindPosition, wire.End(append(wire.Begin(nil, wire.Execute), 0, 0, 0, 0, 0), 0), wire.Begin(nil, wire.Sync))
)

// Probes is the state of a backend's readings of its replica's position. A probe
// is a transaction of its own between the sessions' reads, and serves them all.
type Probes struct {
	prepared       bool
	sent, answered uint32
	cancelled      uint32 // the last that a cancel may have hit
	ahead          bool   // the stack that is being sent has one

	abreast  bool          // see ReportHolds
	reported control.LSN   // of its replica, when the last was sent
	oldAt    time.Duration // reportLife after its first read
}

// Pause is the time before which a class's backends are sent no probe.
type Pause struct{ until time.Duration }

// ReportHolds tells whether the primary's report is of the server that this backend is on. One that has
// just restarted replays its log again, while the primary may still report how far it had come before.
// A probe shows when that is over. Where none may be sent, only time does.
func (p *Probes) ReportHolds(pause Pause, now time.Duration) bool {
	p.oldAt = cmp.Or(p.oldAt, now+reportLife)
	return p.abreast || now < pause.until && now >= p.oldAt
}

// Probe is one that is to be sent.
type Probe struct {
	Number       uint32
	Prepare, Run []byte // the former is nil if the backend has the statement
}

// Next returns one for a backend on that node, unless none may be sent.
func (p *Probes) Next(f *route.Frontier, node string, pause Pause, now time.Duration) (next Probe, may bool) {
	if now < pause.until {
		return next, false
	}
	if p.sent++; !p.abreast {
		p.reported, _ = f.Replayed(node)
	}
	if next.Number, next.Run = p.sent, runPosition; !p.prepared {
		p.prepared, next.Prepare = true, preparePosition
	}
	return next, true
}

// BeginStack says that the last probe is ahead of the reads that are now sent together, until EndStack.
func (p *Probes) BeginStack() { p.ahead = true }

// EndStack follows those.
func (p *Probes) EndStack() { p.ahead = false }

// Ahead reports whether the stack that is being sent has one.
func (p *Probes) Ahead() bool { return p.ahead }

// UnderWay reports whether any has yet to be answered.
func (p *Probes) UnderWay() bool { return p.answered != p.sent }

// Reached reports whether the backend has answered those that are ahead of a read.
func (p *Probes) Reached(read *Read) bool { return p.answered >= read.probe }

// Cancelled says that a cancel is on its way to the backend, so that those sent so far may fail for no fault of theirs.
func (p *Probes) Cancelled() { p.cancelled = p.sent }

// Position is a probe's answer.
type Position struct {
	number             uint32
	receiving          bool
	received, replayed control.LSN
}

// Shown returns the most that a read ahead of the probe can have seen. It is no bound unless the replica was receiving.
func (at Position) Shown() (shown control.LSN, isBound bool) {
	return max(at.received, at.replayed), at.receiving
}

// Row takes a probe's.
func (p *Probes) Row(number uint32, msg []byte) Position {
	row := wire.Body(msg)
	row.Uint16()
	at := Position{number, bytes.Equal(row.Value(), []byte{1}), asLSN(row.Value()), asLSN(row.Value())}
	p.abreast = p.abreast || at.receiving && at.replayed >= p.reported // it receives only once it has replayed all that it had
	return at
}

// Answered follows, once the reads behind the probe have been told.
func (p *Probes) Answered(at Position) { p.answered = at.number }

// Failed leaves the reads to the primary's reports.
func (p *Probes) Failed(number uint32, pause *Pause, now time.Duration) {
	if p.prepared, p.answered = false, number; number > p.cancelled {
		pause.until = now + probePause
	}
}

// asLSN reads a pg_lsn in binary. NULL gives zero.
func asLSN(value []byte) control.LSN {
	if len(value) != 8 {
		return 0
	}
	return control.LSN(binary.BigEndian.Uint64(value))
}

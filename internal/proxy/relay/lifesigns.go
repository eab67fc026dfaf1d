package relay

import (
	"bytes"
	"strconv"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// A new primary looks through the WAL for whatever a lost backend's session may have missed, from where that backend was
// last seen alive. So that this is not far, one that holds advisory locks or listens is asked for a sign of life while the WAL grows.

const (
	pingEvery = 250 * time.Millisecond
	// pingAfterNews is for a hub that has had a notification whose commit it cannot name.
	pingAfterNews = 20 * time.Millisecond
)

var notifyingMessage = wire.AppendText(nil, wire.Query, probe.Notifying)

// lifeSigns is how long a backend is known to have lived.
type lifeSigns struct {
	since, upTo control.LSN // as in control.Claim
	end         backendEnd
	awaited     bool // its epoch is over, but a FATAL that has yet to be read would bear on a claim

	endToEnd, loopback bool // as in Greeting
	backlog            int  // the bytes that it has sent since it last owed no reply

	ping       ping          // the latest
	answeredAt time.Duration // it was alive then. A hub's has passed on all that was notified before
	news       newsProof
	newsAt     time.Duration // see pingAfterNews
}

// ping is what a sign of life will prove.
type ping struct {
	at          time.Duration
	above, upTo control.LSN
}

// newsProof is a hub's way to know that it has had the notifications of every commit before a ping.
type newsProof struct {
	ping
	stage newsStage
}

type newsStage uint8

const (
	unasked    newsStage = iota
	signalling           // those commits have freed their locks
	signalled            // the backend will send their notifications ahead of its next ReadyForQuery
	delivering           // it has, and some are held
)

type backendEnd uint8

const (
	endUnknown      backendEnd = iota
	endedWithServer            // it has said so
	endedByKill                // its host has closed the connection, and it had said nothing
	endedAlone                 // with a FATAL, after which it frees its locks
)

func (l *lifeSigns) seen(since, upTo control.LSN) {
	if upTo != 0 {
		since = min(since, upTo)
	}
	l.since, l.upTo = max(l.since, since), max(l.upTo, upTo)
}

// noteLastWords takes a FATAL or a notice. No client can choose the routine that it names.
func (l *lifeSigns) noteLastWords(msg []byte) {
	switch routine := string(wire.Field(msg, 'R')); {
	case routine == "quickdie", routine == "secure_read", routine == "secure_write":
		l.end = endedWithServer
	case msg[0] == wire.ErrorResponse, string(wire.Field(msg, 'C')) == "57P01" && routine == "SyncRepWaitForLSN":
		l.end = endedAlone
	}
}

// leastBuffered is what the sockets between a server and a proxy are sure to take without blocking.
const leastBuffered = 4 << 10

// noteHangUp follows the end of the connection. A backend that ends by itself says so first, unless it is blocked in a write.
// One that is killed frees no lock, and takes its server with it.
func (b *Backend) noteHangUp() {
	link, tells := b.link.(interface{ HungUp() bool })
	heardAll := b.life.loopback || tells && link.HungUp()
	if l := &b.life; heardAll && l.endToEnd && l.backlog < leastBuffered && l.end == endUnknown && (b.State < pool.Closing || l.awaited) {
		l.end = endedByKill
	}
}

// mayHaveKeptLocks reports whether the way in which the backend has ended allows a claim.
func (b *Backend) mayHaveKeptLocks() bool {
	return b.life.end == endedWithServer || b.life.end == endedByKill || b.life.end == endUnknown && b.r.cfg.RetakeUnprovenLocks
}

// noteLateWords takes input that may begin within a message.
func (l *lifeSigns) noteLateWords(p []byte) {
	if _, fields, fatal := bytes.Cut(p, []byte("\x00VFATAL\x00")); fatal {
		l.noteLastWords(wire.End(append(wire.Begin(nil, wire.ErrorResponse), fields...), 0))
	}
}

// claim completes one for what the backend had.
func (b *Backend) claim(c control.Claim) *control.Claim {
	c.Since, c.UpTo = control.Position{Epoch: b.id.Epoch, LSN: b.life.since}, b.life.upTo
	c.NoCalls = b.r.frontier.ExposedAt < b.life.since
	return &c
}

// noteAlive follows the last reply to what a session has sent. For a hub that proves nothing, but no commit before its first LISTEN matters.
func (s *Session) noteAlive() {
	if s.hub == nil {
		s.backend.life.answeredAt = s.r.now
	}
	if s.locks != nil || s.retakes != nil || s.hub != nil && s.pin == 0 {
		s.backend.life.seen(s.w.tenure.SentAbove(), 0)
	}
}

// pingHolders is part of the sweep.
func (r *Relay) pingHolders() {
	if r.pinned == 0 || !r.serving() {
		return
	}
	for _, b := range r.backends {
		age := r.now - b.life.ping.at
		if age >= pingEvery && b.life.since < r.frontier.Latest.Safe || age >= pingAfterNews && b.life.newsAt > b.life.answeredAt {
			b.ping()
		}
	}
}

// ping leaves a block alone, since any message would restart its idle timeout.
func (b *Backend) ping() {
	if len(b.users) != 1 || b.queue.Len() > 0 || b.status != wire.Idle || b.cancels > 0 {
		return
	}
	s, l := b.users[0], &b.life
	if s.w != nil && s.w.started || s.pin != session.AdvisoryLocks && s.pin != session.Channels || s.class.db.analyzer.Builtin() {
		return
	}
	switch {
	case s.hub == nil || l.news.stage == signalled:
		b.sendPing(syncMessage)
	case l.news.stage == unasked:
		b.sendPing(notifyingMessage)
	}
}

func (b *Backend) sendPing(msg []byte) {
	b.life.ping = ping{at: b.r.now, above: b.r.frontier.Latest.Safe}
	b.sendAlone(msg, expect{role: exchange.Optional, reads: exchange.SignOfLife})
}

// gotNotifying takes the row of probe.Notifying.
func (l *lifeSigns) gotNotifying(msg []byte) {
	row := wire.Body(msg)
	row.Uint16()
	if end, err := strconv.ParseUint(string(row.Value()), 10, 64); err == nil && string(row.Value()) == "f" {
		l.ping.upTo = control.LSN(end)
	}
}

// answeredPing takes its ReadyForQuery.
func (b *Backend) answeredPing(sent byte) {
	if len(b.users) != 1 {
		return
	}
	switch s, l := b.users[0], &b.life; {
	case s.hub == nil:
		l.seen(l.ping.above, 0)
		if l.answeredAt = l.ping.at; s.w != nil && s.w.wait == forNews && (s.listening == nil || s.listening.awaitsRound == 0) {
			s.wake()
		}
	case sent == wire.Sync:
		l.news.stage = delivering
		b.afterNotifications(func() {
			l.seen(l.news.above, l.news.upTo)
			l.news.stage, l.answeredAt, s.hub.midway = unasked, l.news.at, false
		})
	case l.ping.upTo != 0:
		b.awaitSignals()
	}
}

// awaitSignals follows a ping that has found the lock for notifying free. A commit frees its locks, removes files, and only then
// signals the listeners. No ordinary role can see a backend in between, so the agent waits for those.
func (b *Backend) awaitSignals() {
	r, l := b.r, &b.life
	l.news = newsProof{l.ping, signalling}
	r.world.AwaitSignals(b.id, func(err error) {
		if r.now = r.world.Now(); err != nil {
			l.news.stage = unasked
			return
		}
		l.news.stage = signalled
		b.ping()
	})
}

// heardFromLocks reports whether the backend that has the session's advisory locks, if it may have any,
// has shown a sign of life within the request. If not, the current step will run again.
func (s *Session) heardFromLocks() bool {
	b := s.backend
	switch {
	case s.locks == nil && s.pin&(session.AdvisoryLocks|session.Unnamed) == 0, s.partlyDone:
		return true
	case s.lacksLocks(): // its claim has a time limit
	case b == nil, b.life.answeredAt >= s.w.clock.Began():
		return true
	case b.queue.Len() == 0 && b.cancels == 0:
		b.sendPing(syncMessage)
	}
	s.park(forNews)
	return false
}

// checkSignOfLife is part of the sweep, for a session that waits there.
func (s *Session) checkSignOfLife(elapsed time.Duration) {
	if b := s.backend; b != nil && b.queue.Len() > 0 && s.timing().OutageOutlasts(elapsed) {
		b.lose(nil)
	} else {
		s.wake()
	}
}

// Package lifesigns knows how long a backend has lived, how it has ended, and when to ask it for a sign of life.
//
// A new primary looks through the WAL for whatever a lost backend's session may have missed, from where that backend was
// last seen alive. So that this is not far, one that holds advisory locks or listens is asked for a sign of life while the WAL grows.
package lifesigns

import (
	"bytes"
	"strconv"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

const (
	pingEvery = 250 * time.Millisecond
	// pingAfterNews is for a hub that has had a notification whose commit it cannot name.
	pingAfterNews = 20 * time.Millisecond
)

var (
	notifyingMessage = wire.AppendText(nil, wire.Query, probe.Notifying)
	syncMessage      = wire.End(wire.Begin(nil, wire.Sync), 0)
)

// Signs is how long a backend is known to have lived.
type Signs struct {
	since, upTo control.LSN // as in control.Claim
	end         backendEnd
	awaited     bool // its epoch is over, but a FATAL that has yet to be read would bear on a claim

	endToEnd, loopback bool // see Connected
	erred              bool // since it last owed no reply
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

// Seen takes two positions in the WAL, as in control.Claim.
func (l *Signs) Seen(since, upTo control.LSN) {
	if upTo != 0 {
		since = min(since, upTo)
	}
	l.since, l.upTo = max(l.since, since), max(l.upTo, upTo)
}

// NoteLastWords takes a FATAL or a notice. No client can choose the routine that it names.
func (l *Signs) NoteLastWords(msg []byte) {
	switch routine := string(wire.Field(msg, 'R')); {
	case routine == "quickdie", routine == "secure_read", routine == "secure_write":
		l.end = endedWithServer
	case msg[0] == wire.ErrorResponse, string(wire.Field(msg, 'C')) == "57P01" && routine == "SyncRepWaitForLSN":
		l.end = endedAlone
	}
}

// noteLateWords takes input that may begin within a message.
func (l *Signs) noteLateWords(p []byte) {
	if _, fields, fatal := bytes.Cut(p, []byte("\x00VFATAL\x00")); fatal {
		l.NoteLastWords(wire.End(append(wire.Begin(nil, wire.ErrorResponse), fields...), 0))
	}
}

// leastBuffered is what the sockets between a server and a proxy are sure to take without blocking.
const leastBuffered = 4 << 10

// GotNotifying takes the row of probe.Notifying.
func (l *Signs) GotNotifying(msg []byte) {
	row := wire.Body(msg)
	row.Uint16()
	if end, err := strconv.ParseUint(string(row.Value()), 10, 64); err == nil && string(row.Value()) == "f" {
		l.ping.upTo = control.LSN(end)
	}
}

// Connected says whether the connection has nothing between its two ends, and whether those are on one host.
func (l *Signs) Connected(endToEnd, loopback bool) { l.endToEnd, l.loopback = endToEnd, loopback }

// Received takes the backend's input.
func (l *Signs) Received(p []byte) {
	if l.backlog += len(p); l.awaited {
		l.noteLateWords(p)
	}
}

// OwesNothing says that the backend has answered all that it was sent.
func (l *Signs) OwesNothing() { l.backlog, l.erred = 0, false }

// GotError follows one that leaves the backend alive.
func (l *Signs) GotError() { l.erred = true }

// EndedWithNoError reports whether all that it sent has come, and nothing that it owed a reply to had failed. A backend sends an error before it rolls anything back.
func (l *Signs) EndedWithNoError() bool {
	return (l.end == endedByKill || l.end == endedWithServer) && !l.erred
}

// EpochOver says so. The last words of a backend that had advisory locks are then awaited.
func (l *Signs) EpochOver(hadLocks bool) { l.awaited = hadLocks }

// Awaited reports whether they are.
func (l *Signs) Awaited() bool { return l.awaited }

// HungUp follows the end of the connection, which may have been orderly, and may have come while the proxy had it open.
// A backend that ends by itself says so first, unless it is blocked in a write. One that is killed frees no lock, and takes its server with it.
func (l *Signs) HungUp(orderly, open bool) {
	if heardAll := l.loopback || orderly; heardAll && l.endToEnd && l.backlog < leastBuffered && l.end == endUnknown && (open || l.awaited) {
		l.end = endedByKill
	}
}

// EndedWithServer reports whether the backend has said that its server was ending.
func (l *Signs) EndedWithServer() bool { return l.end == endedWithServer }

// EndedAlone reports whether it has ended while its server went on.
func (l *Signs) EndedAlone() bool { return l.end == endedAlone }

// MayHaveKeptLocks reports whether the way in which the backend has ended allows a claim. With unproven, an unknown one does.
func (l *Signs) MayHaveKeptLocks(unproven bool) bool {
	return l.end == endedWithServer || l.end == endedByKill || l.end == endUnknown && unproven
}

// Doubt makes a claim for what the backend had. exposedAt is as in route.Frontier.
func (l *Signs) Doubt(b control.Backend, exposedAt control.LSN, c control.Claim) control.Doubt {
	c.Since, c.UpTo = control.Position{Epoch: b.Epoch, LSN: l.since}, l.upTo
	c.NoCalls = exposedAt < l.since
	return control.Doubt{Backend: b, Claim: &c}
}

// UpTo is as in control.Claim.
func (l *Signs) UpTo() control.LSN { return l.upTo }

// Answered follows the last reply to what a session other than a hub's has sent.
func (l *Signs) Answered(now time.Duration) { l.answeredAt = now }

// AliveAt reports whether the backend is known to have lived until then.
func (l *Signs) AliveAt(t time.Duration) bool { return l.answeredAt >= t }

// GotUnnamedNews follows a notification whose commit a hub cannot name.
func (l *Signs) GotUnnamedNews(now time.Duration) { l.newsAt = now }

// HeardAll reports whether a hub's backend has passed on all that was notified until then, and until its latest such notification.
func (l *Signs) HeardAll(t time.Duration) bool { return l.answeredAt >= max(t, l.newsAt) }

// Due reports whether it is time for a ping, now that the WAL is safe up to there.
func (l *Signs) Due(now time.Duration, safe control.LSN) bool {
	age := now - l.ping.at
	return age >= pingEvery && l.since < safe || age >= pingAfterNews && l.newsAt > l.answeredAt
}

// Ping returns the message that asks for a sign of life, which must then be sent. It is nil while a hub's proof waits for something else.
func (l *Signs) Ping(hub bool, now time.Duration, safe control.LSN) []byte {
	msg := syncMessage
	switch {
	case !hub || l.news.stage == signalled:
	case l.news.stage == unasked:
		msg = notifyingMessage
	default:
		return nil
	}
	l.ping = ping{at: now, above: safe}
	return msg
}

// AnsweredPing takes the ReadyForQuery of a backend other than a hub's.
func (l *Signs) AnsweredPing() {
	l.Seen(l.ping.above, 0)
	l.answeredAt = l.ping.at
}

// AwaitsSignals follows a hub's first ping, and reports whether that has found the lock for notifying free. A commit frees its locks,
// removes files, and only then signals the listeners. No ordinary role can see a backend in between, so the agent waits for those.
func (l *Signs) AwaitsSignals() bool {
	if l.ping.upTo != 0 {
		l.news = newsProof{l.ping, signalling}
	}
	return l.ping.upTo != 0
}

// Signalled takes the agent's answer, and reports whether the second ping may follow.
func (l *Signs) Signalled(err error) bool {
	if l.news.stage = signalled; err != nil {
		l.news.stage = unasked
	}
	return err == nil
}

// Delivering takes the ReadyForQuery of that.
func (l *Signs) Delivering() { l.news.stage = delivering }

// Delivered says that the notifications which came ahead of it have been passed on.
func (l *Signs) Delivered() {
	l.Seen(l.news.above, l.news.upTo)
	l.news.stage, l.answeredAt = unasked, l.news.at
}

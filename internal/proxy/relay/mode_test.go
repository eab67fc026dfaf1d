package relay

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/pacing"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// commitMode models the agent's side of commits that do not wait for the
// standbys, and a primary that loses them if it dies too soon.
type commitMode struct {
	wantAsync  bool
	hold       bool
	permit     control.LSN
	window     control.LSN // by which the permit leads the safe position
	lease      time.Duration
	plainUntil time.Duration // the end of the last lease that came without Hold
	deafUntil  time.Duration // before then, the proxy's requests do not reach the agent

	overruns     float64 // how likely an insert is to pass the time limit of a stack
	stalls       float64 // the same, for a COMMIT
	lateTimeouts bool    // a session's timeout fires too late to stop its COMMIT
	ownTimeout   bool    // sessions have a timeout shorter than a stack's, which every insert passes
	timeouts     int     // how many have
	flood        bool    // applications send mostly single inserts

	written control.LSN
	visible control.LSN // the latest commit that did not wait
	tail    []looseCommit
	undone  int // commits that a failover has lost
}

// looseCommit is one that did not wait for the standbys.
type looseCommit struct {
	at    control.LSN
	rows  []string
	token string
}

// steerMode takes the agent one step toward the mode that it wants, and lets other proxies commit.
func (w *simulation) steerMode() {
	if w.written = max(w.written, w.flushed); w.down || !w.hold && !w.wantAsync {
		return
	}
	committing := false
	for _, s := range w.servers {
		committing = committing || s.async && !s.dead
	}
	switch w.hold = true; {
	case w.wantAsync && w.now >= w.plainUntil:
		w.permit = max(w.permit, w.safe+w.window)
	case w.wantAsync:
	case w.written < w.permit:
		w.written = w.permit
	case !committing && w.safe >= w.visible:
		w.hold, w.permit = false, 0
	}
	if w.written+1 < w.permit && w.random.IntN(6) == 0 {
		w.written++
		w.visible = w.written
	}
	if w.random.IntN(3) == 0 {
		w.flushed = w.written
	}
}

// withMode completes an answer of the agent.
func (w *simulation) withMode(f *control.Frontier) *control.Frontier {
	if w.lease != 0 {
		f.Lease = w.lease
	}
	if f.Hold = w.hold; f.Hold {
		f.Written, f.AsyncBelow = w.written, w.permit
	} else {
		w.plainUntil = w.now + f.Lease
	}
	return f
}

// barrier is a commit that waits for the standbys.
func (w *simulation) barrier() {
	if w.hold {
		w.written = max(w.written, w.flushed)
		w.flushed, w.safe = w.written, w.written
	}
}

// loseTail forks the history somewhere between what is safe and what is flushed.
func (w *simulation) loseTail() {
	if w.hold {
		w.safe += control.LSN(w.random.Uint64N(uint64(w.flushed-w.safe) + 1))
	}
	for _, c := range w.tail {
		if c.at > w.safe {
			w.undone++
			delete(w.markers, c.token)
			for _, row := range c.rows {
				w.rows[row]--
			}
		}
	}
	w.tail, w.hold, w.permit, w.plainUntil, w.written, w.visible = nil, false, 0, 0, w.safe, 0
}

// mark runs a marker or a barrier, and reports whether the text is one.
func (s *server) mark(p bound) bool {
	w := s.world
	switch p.text {
	case string(commit.Marker(0, false).Text), string(commit.Marker(0, true).Text):
		if len(s.rows) == 0 {
			return true
		}
	case string(commit.Marker(effects.ForceMarker, false).Text), string(commit.Marker(effects.ForceMarker, true).Text), string(sqlBarrier.Text):
	default:
		return false
	}
	if s.logged = true; len(p.args) > 0 {
		s.token = string(p.args[0])
	}
	s.async = len(p.args) == 2 && w.written < control.LSN(binary.BigEndian.Uint64(p.args[1]))
	s.say(&pgproto3.DataRow{})
	return true
}

// logCommit puts a commit in the log. One whose wait is cut short is like one that did not wait.
func (s *server) logCommit(cutShort bool) {
	switch w := s.world; {
	case s.async || cutShort && w.permit != 0:
		w.written = max(w.written, w.flushed) + 1
		w.visible, w.tail = w.written, append(w.tail, looseCommit{w.written, s.rows, s.token})
	case s.logged:
		w.barrier()
	}
}

// Statements that tell how many commits their server shows, each by another kind of message.
const (
	tellByRow    = "select seen from t"
	tellByError  = "select 1/seen from t"
	tellByNotice = "select seen, seen from t for update"
	tellByTag    = "delete from t"      // which finds nothing to delete
	tellAtCommit = "update t set n = 0" // whose deferred check fails
	tellAtLength = "select repeat(seen, 9) from t for update"
)

var tellers = []string{tellByRow, tellByError, tellByNotice, tellByTag, tellAtCommit, tellAtLength}

// tell runs one of those, and reports whether the text is one.
func (s *server) tell(text string) bool {
	seen, tag := s.seen(), "SELECT"
	switch text {
	case tellByRow:
		s.say(&pgproto3.DataRow{Values: [][]byte{[]byte(seen)}})
	case tellByError:
		s.failWith("22012", seen)
		return true
	case tellByNotice:
		s.say(&pgproto3.NoticeResponse{Severity: "NOTICE", Code: "00000", Message: seen})
		s.flush()
	case tellByTag:
		tag = seen
	case tellAtCommit:
		s.rows = append(s.rows, text)
	case tellAtLength:
		size := pacing.HoldBack
		if s.world.random.IntN(16) == 0 {
			size = pacing.HoldBackUnproven
		}
		for range 3 {
			s.say(&pgproto3.DataRow{Values: [][]byte{append([]byte(seen), make([]byte, size/2)...)}})
		}
	default:
		return false
	}
	s.say(&pgproto3.CommandComplete{CommandTag: []byte(tag)})
	return true
}

func (s *server) seen() string { return fmt.Sprintf("seen %d.", s.commitsShown()) }

// failsAtCommit ends a transaction that has run tellAtCommit, and reports whether it is one.
func (s *server) failsAtCommit() bool {
	fails := s.status != wire.Failed && slices.Contains(s.rows, tellAtCommit)
	if fails {
		s.status = wire.Idle
		s.failWith("22012", s.seen())
	}
	return fails
}

var seenCommits = regexp.MustCompile(`seen (\d+)\.`)

// checkShown fails if output for a client tells of a commit that a failover could lose.
func (w *simulation) checkShown(output []byte) {
	if bytes.Contains(output, []byte(overrun)) {
		w.t.Fatal("a client is told of the proxy's own timeout")
	}
	for _, match := range seenCommits.FindAllSubmatch(output, -1) {
		if n, _ := strconv.ParseUint(string(match[1]), 10, 64); control.LSN(n) > w.safe {
			w.t.Fatalf("a client is shown %d commits, of which the quorum has %d", n, w.safe)
		}
	}
}

// notify has a backend pass on a notification from the latest commit.
func (s *server) notify(channel string) {
	s.say(&pgproto3.NotificationResponse{Channel: channel, Payload: s.seen()})
	s.flush()
}

// answers takes a client's output, and returns the type of each message, with the SQLSTATE of an error.
func (p *pipe) answers() (kinds string) {
	for msg := p.next(); msg != nil; msg = p.next() {
		if kinds += string(msg[0]); msg[0] == wire.ErrorResponse {
			kinds += string(wire.Field(msg, 'C'))
		}
	}
	return kinds
}

package relay

import (
	"encoding/json"
	"regexp"
	"slices"
	"strconv"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// The server works out whom a statement signals, and says so in a warning: see probe.Asking. The
// signal then goes to that session's proxy, which alone knows what the session is doing. A client
// could raise such a warning by itself, so the proxy goes by rights that it has read from the server.

var sqlTargets = session.Own(probe.Targets, exchange.OIDBytea, exchange.OIDText)

// targets is whom an attempt's statements can signal.
type targets struct {
	*control.Census
	rights                  []byte // for each of Users
	mayCancel, mayTerminate bool
	refusal                 *wire.Error // stands for the error that the statement is about to raise
	itself                  bool        // it is terminating its own backend
}

// lendTargets tells the statement which PIDs are the proxy's business.
func (s *Session) lendTargets(c *control.Census, builtin bool) {
	s.w.targets = &targets{Census: c}
	entries := map[uint32]string{}
	for _, o := range c.Owners {
		entries[o.Backend] = "refused"
	}
	for pid, user := range c.UserOf {
		if user < 0 {
			entries[pid] = "refused"
		} else if builtin {
			entries[pid] = "t"
		}
	}
	if !builtin {
		s.run(sqlTargets, exchange.Support, asJSON(c.Users), asJSON(entries)).reads = exchange.SignalRights
		return
	}
	entries[s.key.PID] = "own"
	s.set(probe.TargetsSetting, new(string(asJSON(entries))), true, exchange.Support)
	*s.w.targets = targets{Census: c, rights: slices.Repeat([]byte{probe.MaySignal}, len(c.Users)), mayCancel: true, mayTerminate: true}
}

func asJSON(v any) []byte {
	data, _ := json.Marshal(v) // they are numbers and strings
	return data
}

func (t *targets) gotRights(row *wire.Reader) {
	t.rights, t.mayCancel, t.mayTerminate = slices.Clone(row.Value()), isTrue(row.Value()), isTrue(row.Value())
}

func (t *targets) has(pid uint32) bool {
	_, listed := t.UserOf[pid]
	return listed || slices.ContainsFunc(t.Owners, func(o control.Owner) bool { return o.Backend == pid })
}

// negativePID finds it in the warning, whatever the server's language.
var negativePID = regexp.MustCompile(`-(\d+)`)

// askedForSignal acts on a notice that is a request for one, and reports whether it is.
func (s *Session) askedForSignal(msg []byte) bool {
	t := s.w.targets
	match := negativePID.FindSubmatch(wire.Field(msg, 'M'))
	if match == nil || string(wire.Field(msg, 'C')) != failure.CodeWarning {
		return false
	}
	n, _ := strconv.ParseUint(string(match[1]), 10, 32) // one that is too large is nobody's
	signal := control.Signal{PID: uint32(n)}
	if !t.has(signal.PID) {
		if signal = (control.Signal{PID: signal.PID ^ probe.TerminateBit, Terminate: true}); !t.has(signal.PID) {
			return false
		}
	}
	switch t.refusal = t.refuses(signal); {
	case t.refusal != nil:
	case signal.PID == s.key.PID:
		t.itself = t.itself || signal.Terminate
	default:
		s.r.sendSignal(s, signal)
	}
	return true
}

func (t *targets) refuses(signal control.Signal) *wire.Error {
	action, allowed := "cancel query", t.mayCancel
	if signal.Terminate {
		action, allowed = "terminate process", t.mayTerminate
	}
	denied := failure.New(failure.CodeNoRights, "permission denied to %s", action)
	switch user, listed := t.UserOf[signal.PID]; {
	case !listed:
		return failure.Explained(failure.New(failure.CodeUnsupported, "PID %d is that of a server process which sessions share", signal.PID),
			"A signal for it could reach another client's statement.", "Use a session's PID, as pg_backend_pid() and pg_stat_activity give it.")
	case user < 0:
		return failure.New(failure.CodeUnsupported, "PID %d is that of more than one session", signal.PID)
	case user >= len(t.rights) || !allowed:
		return denied
	case t.rights[user] == probe.NeedsSuperuser:
		return failure.Explained(denied, "Only a superuser may signal a superuser's session.", "")
	case t.rights[user] != probe.MaySignal:
		return failure.Explained(denied, `It takes the privileges of the session's role, or of the role "pg_signal_backend".`, "")
	}
	return nil
}

// signalQueue is the signals that the relay's sessions have asked for. One batch travels at a time.
type signalQueue struct {
	queued          []control.Signal
	waiting, riding []*Session // whose signals are queued, and under way
}

// owes reports whether a session has signals that have yet to land. Its statement is not over until then.
func (o *signalQueue) owes(s *Session) bool {
	return o.riding != nil && (slices.Contains(o.riding, s) || slices.Contains(o.waiting, s))
}

func (r *Relay) sendSignal(from *Session, signal control.Signal) {
	o := &r.signals
	if o.queued = append(o.queued, signal); !slices.Contains(o.waiting, from) {
		o.waiting = append(o.waiting, from)
	}
	r.flushSignals()
}

func (r *Relay) flushSignals() {
	o := &r.signals
	if o.riding != nil || o.queued == nil {
		return
	}
	batch, senders := o.queued, o.waiting
	*o = signalQueue{riding: senders}
	r.world.Signal(batch, func(err error) {
		r.now, o.riding = r.world.Now(), nil
		r.flushSignals()
		for _, s := range senders {
			if s.closed || s.w == nil {
				continue
			}
			if err != nil && !s.client.Torn() {
				s.warn(failure.WithSeverity(wire.SeverityWarning, failure.New(failure.CodeWarning, "could not send a signal: %v", err)))
			}
			if s.w.wait == forReplies && s.w.flight.Pending() == 0 {
				s.wake()
			}
		}
	})
}

// fenceLimit is how long a signal waits for a terminated session's backend to be gone, and its locks with it.
const fenceLimit = time.Second

// deliverSignals acts on the signals for this relay's sessions and backends, and then gives the answer.
func (r *Relay) deliverSignals(signals []control.Signal, a control.Answer, done func(control.Answer)) {
	if len(signals) == 0 {
		done(a)
		return
	}
	terminates := make(map[uint32]bool, len(signals))
	for _, signal := range signals {
		terminates[signal.PID] = terminates[signal.PID] || signal.Terminate
	}
	var left []*Backend
	for _, s := range r.sessions {
		terminate, asked := terminates[s.key.PID]
		if !asked || s.hub != nil {
			continue
		}
		if a.Signalled = append(a.Signalled, s.key.PID); terminate {
			left = append(left, s.backend)
			s.terminated()
		} else {
			r.Cancel(s.key)
		}
	}
	for _, b := range snapshot(r.backends) {
		if b.replica || !terminates[b.id.PID+probe.SparePIDs] {
			continue
		}
		b.reuse.Taint()
		if left = append(left, b); b.State == pool.Idle {
			b.retire()
		} else {
			b.offer() // whoever has it keeps it for now
		}
	}
	left = slices.DeleteFunc(left, func(b *Backend) bool { return b == nil || b.replica || b.State != pool.Closing })
	fences := len(left)
	if fences == 0 {
		done(a)
	}
	for _, b := range left {
		r.world.Resolve(control.Doubt{Backend: b.id}, fenceLimit, func(control.Verdict, error) {
			if fences--; fences == 0 {
				done(a)
			}
		})
	}
}

// terminated ends the session for pg_terminate_backend. If it may be committing,
// the agent ends its backend where that is safe, and it is first told the outcome.
func (s *Session) terminated() {
	w, b := s.w, s.backend
	alone := b != nil && !b.replica && len(b.users) == 1
	acting := w != nil && (w.commit.Token != 0 || !w.commit.Covered() && (w.flight.Pending() > 0 || w.commit.Ending()))
	if s.doom.Seal(failure.Shutdown); alone && (s.pin != 0 || w != nil && w.started) {
		b.reuse.Taint()
	}
	switch {
	case acting && alone && w.flight.Pending() > 0:
		b.lose(failure.Shutdown)
	case acting:
		s.r.Cancel(s.key)
	case s.request.PartlyDone():
		s.fail(failure.Shutdown)
	default:
		s.end(failure.Shutdown)
	}
}

// endedItself ends a session whose statement has terminated its own backend, and reports whether it has.
// That statement is the last to have run, so nothing of its transaction has committed.
func (s *Session) endedItself(cause *wire.Error) bool {
	w := s.w
	if w.targets == nil || !w.targets.itself || cause == nil || cause.Code != failure.CodeAdminShutdown || w.flight.Asked() == 0 || w.commit.ByItself() {
		return false
	}
	if !w.out.Unproven() {
		s.deliver()
	}
	s.end(cause)
	return true
}

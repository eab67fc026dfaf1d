// Package signals decides whom pg_cancel_backend and pg_terminate_backend may reach, and batches what they send.
//
// The server works out whom a statement signals, and says so in a warning: see probe.Asking. The
// signal then goes to that session's proxy, which alone knows what the session is doing. A client
// could raise such a warning by itself, so the proxy goes by rights that it has read from the server.
package signals

import (
	"regexp"
	"slices"
	"strconv"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

var sqlTargets = session.Own(probe.Targets, exchange.OIDBytea, exchange.OIDText)

// Targets is whom an attempt's statements can signal.
type Targets struct {
	census                  *control.Census
	rights                  []byte // for each of Users
	mayCancel, mayTerminate bool
	refusal                 *wire.Error // stands for the error that the statement is about to raise
	itself                  bool        // it is terminating its own backend
}

// GotRights takes the row that Lend asks for.
func (t *Targets) GotRights(row *wire.Reader) {
	t.rights, t.mayCancel, t.mayTerminate = slices.Clone(row.Value()), exchange.IsTrue(row.Value()), exchange.IsTrue(row.Value())
}

func (t *Targets) has(pid uint32) bool {
	_, listed := t.census.UserOf[pid]
	return listed || slices.ContainsFunc(t.census.Owners, func(o control.Owner) bool { return o.Backend == pid })
}

// negativePID finds it in the warning, whatever the server's language.
var negativePID = regexp.MustCompile(`-(\d+)`)

func (t *Targets) refuses(signal control.Signal) *wire.Error {
	action, allowed := "cancel query", t.mayCancel
	if signal.Terminate {
		action, allowed = "terminate process", t.mayTerminate
	}
	denied := failure.New(failure.CodeNoRights, "permission denied to %s", action)
	switch user, listed := t.census.UserOf[signal.PID]; {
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

// Lend tells a session's statement which PIDs are the proxy's business, and returns its targets. In the built-in database, anyone may signal all.
func Lend(to exchange.Sender, c *control.Census, own uint32, builtin bool) *Targets {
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
		to.Ask(sqlTargets, exchange.Support, exchange.SignalRights, "", exchange.JSON(c.Users), exchange.JSON(entries))
		return &Targets{census: c}
	}
	entries[own] = "own"
	to.Lend(probe.TargetsSetting, string(exchange.JSON(entries)), exchange.Support)
	return &Targets{census: c, rights: slices.Repeat([]byte{probe.MaySignal}, len(c.Users)), mayCancel: true, mayTerminate: true}
}

// Ask takes a notice from the backend of the session with that PID. It reports whether that asks for a signal, and whether the proxy is to send it.
func (t *Targets) Ask(msg []byte, own uint32) (signal control.Signal, asked, sends bool) {
	match := negativePID.FindSubmatch(wire.Field(msg, 'M'))
	if match == nil || string(wire.Field(msg, 'C')) != failure.CodeWarning {
		return signal, false, false
	}
	n, _ := strconv.ParseUint(string(match[1]), 10, 32) // one that is too large is nobody's
	signal = control.Signal{PID: uint32(n)}
	if !t.has(signal.PID) {
		if signal = (control.Signal{PID: signal.PID ^ probe.TerminateBit, Terminate: true}); !t.has(signal.PID) {
			return signal, false, false
		}
	}
	switch t.refusal = t.refuses(signal); {
	case t.refusal != nil:
	case signal.PID == own:
		t.itself = t.itself || signal.Terminate
	default:
		sends = true
	}
	return signal, true, sends
}

// TakeRefusal returns what stands for the statement's error, or nil.
func (t *Targets) TakeRefusal() *wire.Error {
	e := t.refusal
	t.refusal = nil
	return e
}

// Refused reports whether there is such a thing.
func (t *Targets) Refused() bool { return t != nil && t.refusal != nil }

// EndsItself reports whether the statement is terminating its own backend.
func (t *Targets) EndsItself() bool { return t != nil && t.itself }

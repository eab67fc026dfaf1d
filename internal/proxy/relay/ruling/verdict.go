package ruling

import (
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// AimedAtSession reports whether a FATAL may be meant for the client: an
// operator's terminate, one of its own timeouts, or its breach of the protocol.
func AimedAtSession(code string) bool {
	return code == failure.CodeAdminShutdown || code == failure.CodeProtocol || code == failure.CodeIdleInBlock || code == failure.CodeBlockTimeout
}

// Meant returns the FATAL with which a backend has ended, if the client is to have it. excused reports whether the client was waiting for the proxy.
func Meant(fatal *wire.Error, excused func() bool) *wire.Error {
	if fatal == nil || !AimedAtSession(fatal.Code) || fatal.Code == failure.CodeIdleInBlock && excused() {
		return nil
	}
	return fatal
}

// NeedsVerdict is false if a new epoch of another primary will do in its place, since the old backend can commit nothing.
// On the same server it may live on, with locks that a second run would meet: under Patroni an epoch can end while its server runs.
func NeedsVerdict(c *replay.Commit, b *replay.Basis) bool {
	return c.Phase() == replay.InDoubt || !c.Covered() || b.Locks() == replay.Doubted
}

// Question is for the agent, which fences the backend and judges its commit if it has one. Even without one, a replay
// would only wait for the old backend's locks, or be wasted on a server that is dying.
type Question struct {
	control.Doubt
	fatal *wire.Error
}

// Ask is given what Meant has returned. finished says that the backend had answered everything. token gives the marker's.
func Ask(backend control.Backend, fatal *wire.Error, c *replay.Commit, finished bool, token func([]byte) []byte) Question {
	q := Question{control.Doubt{Backend: backend, Terminated: fatal != nil && fatal.Code == failure.CodeAdminShutdown, Finished: finished}, fatal}
	if c.Phase() == replay.InDoubt {
		q.Token, q.From = string(token(nil)), c.From
	}
	return q
}

// MayCommit reports whether the backend could yet.
func (q *Question) MayCommit(c *replay.Commit) bool {
	return !q.Finished && (q.Token != "" || !c.Covered())
}

// Answered passes the verdict on, or that there is none. It returns the FATAL if that is not to be undone.
func (q *Question) Answered(v control.Verdict, err error, c *replay.Commit, b *replay.Basis) (killed *wire.Error) {
	if q.Token != "" && err == nil {
		c.Judge(v.Committed)
	}
	b.Suspect(v.Suspects)
	b.Judge(err == nil && v.KeptLocks)
	if err != nil || v.Epoch != q.Backend.Epoch || v.Incidental {
		return nil
	}
	return q.fatal // a server that ends one connection and carries on has done so on purpose
}

// Bar words a refusal to replay, if there is one. late says that a client has waited for as long as it may.
func Bar(cause replay.Cause, late bool, noMemory func() *wire.Error) *wire.Error {
	switch {
	case cause == "":
		return nil
	case cause == replay.NoMemory:
		return noMemory()
	case cause == replay.LocksLost && late:
		return failure.NoPrimary // to ask about them
	default:
		return failure.NotReplayed(cause)
	}
}

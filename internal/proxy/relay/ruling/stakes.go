package ruling

import (
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/leftover"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Stakes is the session state that only a transaction's backend has, or may have.
type Stakes struct {
	MayHaveCommitted bool
	Flags            effects.Flags // of its statements
	Pin              session.Holdings

	Opaque                  bool        // a statement that is not understood has succeeded
	Blind                   bool        // it may change a setting whose name is not known
	MayHaveAcquired         bool        // some holding, and the backend has not said otherwise
	HasLocks, CountsOnLocks bool        // advisory ones
	OutOfSight              *wire.Error // names what its code has left
}

// Holdings names those that go with the backend, if there are any.
func (s Stakes) Holdings() *wire.Error {
	switch {
	case s.Pin != 0:
		return leftover.Lost(s.Pin)
	case s.Opaque, s.Blind && s.MayHaveCommitted:
		return leftover.Lost(session.Unnamed)
	case s.MayHaveAcquired && s.Flags&effects.Opaque == 0 && s.MayHaveCommitted:
		return leftover.Lost(leftover.Any)
	case s.CountsOnLocks && s.Flags&effects.Opaque == 0, s.HasLocks && s.Flags&effects.SessionLock != 0 && s.MayHaveCommitted:
		return leftover.Lost(session.AdvisoryLocks)
	}
	return s.OutOfSight
}

// Changes names those that a transaction may have committed, and that have not been read back.
func Changes(c *replay.Commit, changes *session.Delta) *wire.Error {
	switch {
	case c.Phase() == replay.Proven:
		if name := changes.Unread(); name != "" {
			return failure.StateLost(replay.SessionSettings, "the setting "+name)
		}
	case c.Phase() != replay.Void && changes.Any(session.Outlasting):
		return leftover.ErrChangesLost
	}
	return nil
}

// ForSuccessor names what a commit leaves that the next worker would lack. That has none of the values that have been read back, even if the commit is proven.
func (s Stakes) ForSuccessor(changes *session.Delta, copiesCursor bool) *wire.Error {
	switch {
	case s.OutOfSight != nil:
		return s.OutOfSight
	case copiesCursor:
		return leftover.Lost(session.HeldCursors)
	case s.Blind:
		return leftover.Lost(session.Unnamed)
	case s.MayHaveAcquired && s.Flags&effects.Opaque == 0:
		return leftover.Lost(leftover.Any)
	case changes.Any(session.Outlasting):
		return leftover.ErrChangesLost
	}
	return nil
}

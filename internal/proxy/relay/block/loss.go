package block

import (
	"strings"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Loss says whether a client's transaction is gone from the server, and what the client has heard of that.
//
// Drivers send statements of their own and drop the replies. A server fails only what is wrong in itself, so that is safe
// there, but an error of the proxy's can fall on any statement. So it dooms the block: all further work gets it again,
// until a plain ROLLBACK or a COMMIT that fails with it.
//
// A lost block is like a serializable one that PostgreSQL has doomed: its work and its COMMIT fail, and
// savepoint commands and DEALLOCATE succeed wherever they would on a server. So ROLLBACK TO makes it look open
// again. No server fails that on a connection that lives, and drivers answer its failure with a silent ROLLBACK.
//
//	none    -> untold   Lose: the backend is gone between requests
//	none    -> told     Raise, Refuse: a request gets an error of the proxy's
//	untold  -> told     Raise, unless the request may be a driver's own question
//	told    -> untold   RunSavepoint
//	any     -> none     Forget: the block ends; TakeImplicit: there was none, and the next request gets the error
type Loss struct {
	cause        *wire.Error // nil if nothing is lost
	untold       bool        // the client has yet to hear of it
	onlyRead     bool        // what is gone is no block, and has only read
	failedBefore bool        // the client has had an error of the server's, from which a savepoint could save the block
}

// Inherited is a loss as a checkpoint has it.
func Inherited(c *Client, cause *wire.Error, untold, failedBefore bool) Loss {
	if cause != nil && c.open && !untold {
		cause = failure.Repeated(cause)
	}
	return Loss{cause: cause, untold: untold, failedBefore: failedBefore}
}

// Cause is why the transaction is gone, or nil.
func (l *Loss) Cause() *wire.Error { return l.cause }

// Untold reports whether the client has yet to hear of it.
func (l *Loss) Untold() bool { return l.untold }

// FailedBefore reports whether the block had failed on the server by then.
func (l *Loss) FailedBefore() bool { return l.failedBefore }

// LooksOpen reports whether the client of a lost block has had no error in it that still stands.
func (l *Loss) LooksOpen() bool { return l.untold && !l.failedBefore }

// Holds reports whether the client is in a block that no server has any more, by an error of the proxy's.
func (l *Loss) Holds(c *Client) bool { return c.open && l.cause != nil }

// FailedOnServer reports whether the client's block has failed as it would have on a connection of its own.
func (l *Loss) FailedOnServer(c *Client) bool { return c.status == wire.Failed && l.cause == nil }

// takenForFailed reports whether the client takes its block for failed.
func (l *Loss) takenForFailed(c *Client) bool { return c.status == wire.Failed && !l.LooksOpen() }

// Status hides a failure until the client has had its error. Some drivers roll
// back by themselves when they find a failed block, and the application would never know.
func (l *Loss) Status(c *Client) byte {
	if l.LooksOpen() {
		return wire.InBlock
	}
	return c.status
}

// Hidden reports whether a lost block must look open even after its error, which the application may not have heard.
// DBD::Pg rolls back a failed block by itself before it drops one of its statements, and it has ways to drop any error.
func (l *Loss) Hidden(c *Client, prepared *session.Statements) bool {
	if !l.Holds(c) {
		return false
	}
	for name := range prepared.Named() {
		if strings.HasPrefix(name, "dbdpg_") {
			return true
		}
	}
	return false
}

// Admits reports whether a lost block runs a statement of that kind. COMMIT and PREPARE TRANSACTION fail, but must end it.
func (l *Loss) Admits(c *Client, kind effects.Kind) bool {
	switch kind {
	case effects.RollbackTo, effects.Rollback, effects.Commit, effects.PrepareTransaction:
		return l.Holds(c)
	case effects.Savepoint, effects.Release, effects.Deallocate, effects.DeallocateAll:
		return l.LooksOpen()
	}
	return false
}

// Weigh comes when an attempt is given up, ahead of Lose. known is the block as the client knows it, and onlyRead says
// that nothing is lost but reads. It reports whether the client takes the block for failed, with no savepoint to save it.
func (l *Loss) Weigh(known *Client, onlyRead bool) (over bool) {
	l.failedBefore, l.onlyRead = l.takenForFailed(known), onlyRead
	return l.failedBefore && known.savepoint == nil
}

// Lose fails a block that no server has any more. heard says that the client has had an error already.
func (l *Loss) Lose(c *Client, e *wire.Error, heard bool) {
	c.status, l.cause, l.untold = wire.Failed, e, !heard
}

// LoseImplicit keeps the error of a transaction outside any block for the next message; see TakeImplicit.
func (l *Loss) LoseImplicit(e *wire.Error) { l.cause = e }

// FailAsServer is for a block of which nothing has run, so that it has failed as it would directly.
func (l *Loss) FailAsServer() { l.cause = nil }

// Refuse follows the rollback of a block whose client has had an error of the proxy's.
func (l *Loss) Refuse(c *Client, e *wire.Error) { c.status, l.cause = wire.Failed, e }

// Raise follows an error that the proxy gives a request. looksUp says that this may be a driver's own question,
// of whose error the application does not hear. It returns what all further work in the block gets, if anything.
func (l *Loss) Raise(c *Client, e *wire.Error, looksUp bool) (again *wire.Error) {
	looksUp = looksUp && !l.takenForFailed(c)
	if l.untold = false; !c.open {
		return nil
	}
	if c.status = wire.Failed; l.cause == nil && !failure.ServerWouldGive(e) {
		l.cause = e
	}
	if l.cause != nil {
		l.cause, l.untold, l.failedBefore = failure.Repeated(l.cause), looksUp, false
	}
	return l.cause
}

// TakeImplicit returns the error of a lost implicit transaction, if a message of that kind must get it. It goes to the first that
// expects a reply, since a driver takes an error that comes unasked for a notice.
// One that has only read has nothing to commit, so a client that wants no more of it need not hear.
func (l *Loss) TakeImplicit(c *Client, kind byte) *wire.Error {
	e := l.cause
	if e == nil || c.open || l.onlyRead && kind == wire.Close {
		return nil
	}
	if l.cause = nil; l.onlyRead && kind == wire.Sync {
		return nil
	}
	return e
}

// RunSavepoint runs a savepoint command in a lost block, and reports whether it succeeds.
func (l *Loss) RunSavepoint(c *Client, st *effects.Statement) bool {
	if !l.Admits(c, st.Kind) || !c.FollowSavepoint(st) {
		return false
	}
	l.untold, l.failedBefore = true, false
	return true
}

// Outcome is what becomes of a COMMIT or ROLLBACK that needs no backend.
type Outcome struct {
	Tag     string      // if it succeeds
	Failure *wire.Error // if not
	Chains  bool
}

// End answers st for a block that no backend has. One that has only read its snapshot commits, unless its client has had the error.
func (l *Loss) End(c *Client, st *effects.Statement) Outcome {
	commits, cause, failed := st.Kind == effects.Commit, l.cause, c.status == wire.Failed
	if cause != nil && !cause.Repeated && l.untold && l.onlyRead && (!st.Chain || c.chainsByItsBegin()) {
		cause, failed = nil, false
	}
	if commits && cause != nil {
		return Outcome{Failure: cause} // the client must not take a quiet ROLLBACK for success
	}
	return Outcome{Tag: Tag(commits && !failed), Chains: st.Chain}
}

// Forget follows the end of the client's block.
func (l *Loss) Forget() { l.cause, l.untold = nil, false }

// Tag is the command tag for the end of a block.
func Tag(commits bool) string {
	if commits {
		return "COMMIT"
	}
	return "ROLLBACK"
}

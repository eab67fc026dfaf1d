package block

// Backend says how the backend's transaction block differs from the client's. Each attempt begins AsClients.
//
//	AsClients     -> Unbegun       an error, such as a cancel, skips the BEGIN that the client has had its answer to
//	              -> ForQuery      a marker, or the Query's next piece, must join a piece's transaction
//	              -> UntilSync     a Query of one statement follows an Execute without a Sync
//	              -> ForTriggers   deferred triggers are fired outside a block
//	Unbegun       -> AsClients     the backend is given a failed block
//	UntilSync     -> ForQuery      a longer Query follows, and will end it
//	ForQuery,
//	UntilSync     -> AsClients     the client sends BEGIN
//	any           -> ToRollBack    the block has failed, and the client is not in it
type Backend uint8

const (
	AsClients Backend = iota
	Unbegun
	ForQuery
	UntilSync
	ForTriggers
	ToRollBack
)

// Wrap follows a BEGIN of the proxy's own, for one of ForQuery, UntilSync and ForTriggers.
func (b *Backend) Wrap(why Backend) { *b = why }

// SkipBegin follows an error that has kept the client's BEGIN from running.
func (b *Backend) SkipBegin() { *b = Unbegun }

// Reopen reports whether the BEGIN was skipped, which the caller then makes good.
func (b *Backend) Reopen() bool { return b.move(Unbegun, AsClients) }

// MeetLongerQuery follows a Query of several statements.
func (b *Backend) MeetLongerQuery() { b.move(UntilSync, ForQuery) }

// Yield leaves no block of the proxy's: the client has begun one, or the backend is gone.
func (b *Backend) Yield() { *b = AsClients }

// Abort is for a block that has failed and must be rolled back.
func (b *Backend) Abort() { *b = ToRollBack }

func (b *Backend) move(from, to Backend) (moved bool) {
	if moved = *b == from; moved {
		*b = to
	}
	return moved
}

// Wrapped reports whether the client's statements run in a block of the proxy's.
func (b *Backend) Wrapped() bool { return b.CommitsQuery() || b.StaysOpen() }

// CommitsQuery reports whether the end of the block is part of a Query's last statement.
func (b *Backend) CommitsQuery() bool { return *b == ForQuery }

// StaysOpen reports whether the transaction goes on after the present Query, though the client has begun no block.
func (b *Backend) StaysOpen() bool { return *b == UntilSync }

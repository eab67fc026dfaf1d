package relay

import "holdfast/internal/proxy/relay/exchange"

// backendBlock says how the backend's transaction block differs from the client's, which cursor.block follows.
// Each attempt begins asClients.
//
//	asClients     -> unbegun       an error, such as a cancel, skips the BEGIN that the client has had its answer to
//	              -> forQuery      a marker, or the Query's next piece, must join a piece's transaction
//	              -> untilSync     a Query of one statement follows an Execute without a Sync (pipeline.go)
//	              -> forTriggers   deferred triggers are fired outside a block
//	unbegun       -> asClients     the backend is given a failed block
//	untilSync     -> forQuery      a longer Query follows, and will end it
//	forQuery,
//	untilSync     -> asClients     the client sends BEGIN
//	any           -> toRollBack    the block has failed, and the client is not in it
type backendBlock uint8

const (
	asClients backendBlock = iota
	unbegun
	forQuery
	untilSync
	forTriggers
	toRollBack
)

// move changes the state, if it is from.
func (b *backendBlock) move(from, to backendBlock) (moved bool) {
	if moved = *b == from; moved {
		*b = to
	}
	return moved
}

// wrap opens a block of the proxy's own.
func (s *Session) wrap(why backendBlock) {
	role := exchange.Support
	if s.w.backendBlock = why; why == forTriggers {
		role = exchange.Closing
	}
	s.run(sqlBegin, role)
}

// wrapped reports whether the client's statements run in such a block.
func (w *work) wrapped() bool { return w.commitsQuery() || w.staysOpen() }

// inBlock reports whether they run in any.
func (w *work) inBlock() bool { return w.block || w.wrapped() }

// commitsQuery reports whether the end of the block is part of a Query's last statement.
func (w *work) commitsQuery() bool { return w.backendBlock == forQuery }

// staysOpen reports whether the transaction goes on after the present Query, though the client has begun no block.
func (w *work) staysOpen() bool { return w.backendBlock == untilSync }

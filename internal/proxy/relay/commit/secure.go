package commit

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// Secure comes ahead of the COMMIT of a block that the proxy has put around
// a write that leads, so that the next write does not find the block open. That
// COMMIT then cannot time out. After an error it is not skipped, and rolls back.
func Secure(to exchange.Sender) {
	to.Run(LiftLimit, exchange.Closing)
	to.Message(syncMessage, exchange.Closing, exchange.Nothing)
	to.Message(exchange.CloseOwnPortal, exchange.Closing, exchange.Nothing)
}

// LiftLimit ends the transaction's statement_timeout.
var LiftLimit = session.Own(probe.LiftLimit)

var syncMessage = wire.Begin(nil, wire.Sync)

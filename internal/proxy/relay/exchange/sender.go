package exchange

import (
	"encoding/json"

	"holdfast/internal/proxy/session"
)

// Sender sends the proxy's own messages to a session's backend, in the order of the calls.
type Sender interface {
	// Run sends a statement whose rows nobody wants.
	Run(st *session.Statement, role Role, args ...[]byte)
	// Ask sends one whose rows are to be read so, about that name.
	Ask(st *session.Statement, role Role, reads Reading, name string, args ...[]byte)
	// Command returns the statement for a text that is made on the spot.
	Command(text []byte) *session.Statement
	// Lend gives a setting a value until the end of the transaction.
	Lend(name, value string, role Role)
	// Message sends one as it is.
	Message(msg []byte, role Role, reads Reading)
	// Close closes a statement or a portal.
	Close(kind byte, name string, role Role)
}

// JSON is for a value of numbers and strings that a statement is lent.
func JSON(v any) []byte {
	data, _ := json.Marshal(v)
	return data
}

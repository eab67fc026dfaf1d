package exchange

import (
	"bytes"
	"encoding/binary"

	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/wire"
)

const (
	// OwnPortal keeps the proxy's statements off the client's unnamed portal.
	OwnPortal = session.ReservedPrefix + "portal"
	// NoStatement is never prepared.
	NoStatement = session.ReservedPrefix + "none"
)

// Messages that never change.
var (
	ExecuteOwnPortal = wire.End(append(wire.AppendString(wire.Begin(nil, wire.Execute), OwnPortal), 0, 0, 0, 0), 0)
	ExecuteUnnamed   = wire.End(append(wire.Begin(nil, wire.Execute), 0, 0, 0, 0, 0), 0)
	CloseOwnPortal   = wire.AppendText(nil, wire.Close, "P"+OwnPortal)
)

// Scratch is the memory for one outgoing message. Each is valid until the next is built.
type Scratch struct{ buffer []byte }

// Empty starts a message that the caller builds, and gives to Keep.
func (s *Scratch) Empty() []byte { return s.buffer[:0] }

// Keep takes the memory that a message has grown into, and returns the message.
func (s *Scratch) Keep(msg []byte) []byte {
	s.buffer = msg
	return msg
}

// Shrink follows a message that may have been large.
func (s *Scratch) Shrink() {
	if cap(s.buffer) > replay.KeptBuffer {
		s.buffer = nil
	}
}

// Named builds a Close or a Describe, of a statement ('S') or a portal ('P').
func (s *Scratch) Named(message, kind byte, name string) []byte {
	return s.Keep(wire.End(wire.AppendString(append(wire.Begin(s.Empty(), message), kind), name), 0))
}

// Bind builds one whose arguments and results are binary. A nil argument is NULL.
func (s *Scratch) Bind(portal, statement string, args [][]byte) []byte {
	m := wire.AppendString(wire.AppendString(wire.Begin(s.Empty(), wire.Bind), portal), statement)
	m = binary.BigEndian.AppendUint16(append(m, 0, 1, 0, 1), uint16(len(args)))
	for _, arg := range args {
		length := uint32(len(arg))
		if arg == nil {
			length--
		}
		m = append(binary.BigEndian.AppendUint32(m, length), arg...)
	}
	return s.Keep(wire.End(append(m, 0, 1, 0, 1), 0))
}

// BindHead builds the start of a client's Bind for a statement of another name. So many bytes of its own follow.
func (s *Scratch) BindHead(portal []byte, statement string, rest int) []byte {
	return s.Keep(wire.EndBefore(wire.AppendString(wire.AppendString(wire.Begin(s.Empty(), wire.Bind), portal), statement), rest))
}

// Statements has those of the proxy's own that are made as they are needed, so that backends can keep them prepared.
type Statements struct {
	byText   map[string]*session.Statement
	variants map[variant]*session.Statement
}

// variant is a statement of the proxy's under one search path.
type variant struct {
	st      *session.Statement
	schemas uint32
}

// NewStatements returns none.
func NewStatements() Statements {
	return Statements{map[string]*session.Statement{}, map[variant]*session.Statement{}}
}

// Of returns a command, such as the client's BEGIN, as a statement of the proxy's own.
func (own *Statements) Of(text []byte) *session.Statement {
	const most, longest = 256, 1024
	if len(text) > longest {
		return session.Own(string(text))
	}
	if st := own.byText[string(text)]; st != nil {
		return st
	}
	return bounded.Put(own.byText, most, string(text), session.Own(string(text)))
}

// UnderPath returns the copy of st for the search path that it will most likely run under.
// The server would plan it again each time that the path leads to other schemas.
func (own *Statements) UnderPath(st *session.Statement, schemas uint32) *session.Statement {
	const most = 4096
	if schemas == 0 || !bytes.HasPrefix(st.Text, []byte("select")) {
		return st
	}
	key := variant{st, schemas}
	if known := own.variants[key]; known != nil {
		return known
	}
	return bounded.Put(own.variants, most, key, st.Copy(uint64(schemas)))
}

// UnderLoan reports whether a message runs under the settings that its transaction has borrowed, if it has. executed says that a statement has been bound.
func (r Role) UnderLoan(executed bool) bool {
	return r == Support || r == Closing || r == Loan && executed
}

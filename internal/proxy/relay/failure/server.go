package failure

import (
	"strconv"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// CodeReadOnly is a standby's answer to a write.
const CodeReadOnly = "25006"

// WorthRetrying reports whether a read's error may be due to the standby, or
// to the reads ahead of it, and not to the statement.
func WorthRetrying(code []byte) bool {
	switch string(code[:min(2, len(code))]) {
	case "0A", "25", "26", "40", "53", "55", "58", "72", "XX":
		return true
	}
	return false
}

// Blame is what a server's error says of the statement that it has hit.
type Blame struct {
	Position int // in the text
	Placed   bool
	Mistake  bool // in the text of a Query: none of it ran

	MayHaveMade bool // a setting's name
	MayHaveRun  bool
}

// BlameOf reads the error for a message of that type, which was to run stmts.
func BlameOf(msg []byte, sent byte, stmts []effects.Statement) (b Blame) {
	code := wire.Field(msg, 'C')
	position, err := strconv.Atoi(string(wire.Field(msg, 'P')))
	b.Position, b.Placed = position, err == nil && len(code) == 5
	b.Mistake = b.Placed && sent == wire.Query && code[0] == '4' && code[1] == '2' && len(stmts) > 0
	if len(stmts) > 0 && string(code) != CodeFailedBlock {
		// A SET that fails has made nothing. But DDL may find a mistake in one part after it has run another, and so may a cast to regtype.
		b.MayHaveRun = !b.Mistake || len(wire.Field(msg, 'W')) > 0
		b.MayHaveMade = !stmts[0].Assigns && (b.MayHaveRun || stmts[0].Flags&effects.Schema != 0)
	}
	return b
}

// InClientsText gives the error the position in what the client has sent. The backend was given that
// from shift characters on, with the stand-ins of rewritten, if any.
func (b Blame) InClientsText(msg []byte, rewritten *effects.Rewritten, shift int) []byte {
	if rewritten != nil {
		b.Position = rewritten.PositionBefore(b.Position)
	}
	return wire.ReplaceField(msg, 'P', strconv.Itoa(b.Position+shift))
}

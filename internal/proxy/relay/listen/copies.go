package listen

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strconv"

	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A commit can survive a failover before any hub has had its notifications. So where the proxy knows them all,
// the transaction writes a copy to the WAL, which the new primary's agent gives to the hubs that have missed it.

// mostCopied is the bytes of one transaction's.
const mostCopied = 8 << 10

// Copies is the notifications of a transaction.
type Copies struct {
	expected, known int              // statements that notify by their own text
	unfinished      int              // executions of them that have been sent and have not succeeded
	within          *block.Savepoint // the innermost under which the latest has succeeded
	doubted         bool             // some may have been undone
	messages        []byte           // as a listener gets them
}

// Note follows a statement that is being sent.
func (c *Copies) Note(st *effects.Statement) {
	if st.Needs&effects.Notifies != 0 {
		c.expected++
	}
}

// NoteRun follows a statement that is being executed.
func (c *Copies) NoteRun(st *effects.Statement) {
	if st.Needs&effects.Notifies != 0 {
		c.unfinished++
	}
}

// NoteSuccess follows a statement that has succeeded under that savepoint.
func (c *Copies) NoteSuccess(st *effects.Statement, within *block.Savepoint) {
	if st.Needs&effects.Notifies != 0 {
		c.unfinished, c.within = c.unfinished-1, within
	}
}

// NoteRollbackTo follows one that has succeeded. It undoes no notification if its savepoint is known to be younger than all.
func (c *Copies) NoteRollbackTo(to *block.Savepoint, found bool) {
	younger := found && to.Name != block.AnySavepoints && c.unfinished == 0
	for older := c.within; younger && older != nil; older = older.Outer {
		younger = older != to
	}
	c.doubted = c.doubted || !younger && c.expected+c.known > 0
}

// Add follows the first execution of a statement that notifies. types are those that its parameters were given.
func (c *Copies) Add(st *effects.Statement, text, bind []byte, types []uint32, lexing effects.Lexing, from Notifier) {
	const oidVarchar = 1043
	channel, payload, known := st.Notification(text, lexing, func(digits string) (string, bool) {
		param, _ := strconv.Atoi(digits)
		if len(bind) == 0 || param < 1 || param <= len(types) && !slices.Contains([]uint32{0, exchange.OIDText, oidVarchar}, types[param-1]) {
			return "", false
		}
		value, _ := exchange.BoundValue(bind, param)
		return string(value), true
	})
	if !known || len(c.messages)+len(payload) > mostCopied || !effects.IsASCII(payload) && (lexing.Encoding != "UTF8" || !from.UTF8) {
		return
	}
	msg := binary.BigEndian.AppendUint32(wire.Begin(nil, wire.NotificationResponse), from.PID)
	msg = wire.End(wire.AppendString(wire.AppendString(msg, channel), payload), 0)
	c.known++
	for earlier := range wire.Messages(c.messages) {
		if bytes.Equal(earlier, msg) { // the server drops repeats
			return
		}
	}
	c.messages = append(c.messages, msg...)
}

// Notifier is the session that runs it.
type Notifier struct {
	PID  uint32
	UTF8 bool // its encoding is sure to be that
}

// Expected reports whether a statement notifies by its own text.
func (c *Copies) Expected() bool { return c.expected > 0 }

// Record is what the transaction writes to the WAL. It is nil unless each such statement has its copy.
func (c *Copies) Record(database string, key *control.AuthorKey) []byte {
	if c.known > 0 && c.known == c.expected && !c.doubted {
		return fmt.Appendf(nil, "%x %x %x", c.messages, database, key.Seal(database, c.messages))
	}
	return nil
}

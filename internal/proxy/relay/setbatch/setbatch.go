// Package setbatch changes and reads many settings of a backend with few statements, whatever their encoding.
package setbatch

import (
	"iter"
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

// AtOnce is the most settings that one statement changes or reads. Executing a
// statement costs the server several times what one more setting in it does.
const AtOnce = 16

var sqlCopyEncoded = session.Own(probe.CopyEncoded, exchange.OIDBytea, exchange.OIDBytea)

// nameSeparator joins the names of the settings that one statement reads.
const nameSeparator = "\x00"

// The statements for each number of settings.
var sqlSetASCII, sqlSet, sqlGet, sqlGetEncoded = func() (setASCII, set, get, getEncoded [AtOnce + 1]*session.Statement) {
	for n := 1; n <= AtOnce; n++ {
		setASCII[n] = session.Own(probe.Set(n, true), append([]uint32{exchange.OIDBool}, slices.Repeat([]uint32{exchange.OIDText, exchange.OIDText}, n)...)...)
		set[n] = session.Own(probe.Set(n, false), append([]uint32{exchange.OIDBool}, slices.Repeat([]uint32{exchange.OIDBytea, exchange.OIDBytea}, n)...)...)
		get[n] = session.Own(probe.Get(n), slices.Repeat([]uint32{exchange.OIDText}, n)...)
		getEncoded[n] = session.Own(probe.GetEncoded(n), slices.Repeat([]uint32{exchange.OIDBytea}, n)...)
	}
	return setASCII, set, get, getEncoded
}()

// SQLCopy gives the setting that is its first argument the value of the second, if both names are ASCII.
var SQLCopy = session.Own(probe.Copy, exchange.OIDText, exchange.OIDText)

// A Sender sends a backend the proxy's own statements.
type Sender interface {
	// Run sends one whose rows nobody wants.
	Run(st *session.Statement, role exchange.Role, args ...[]byte)
	// Ask sends one whose rows are to be read so, about that name.
	Ask(st *session.Statement, role exchange.Role, reads exchange.Reading, name string, args ...[]byte)
}

// A Batch collects changes of settings for a backend. It is used again and again, so each must be sent before the next is begun.
type Batch struct {
	to   Sender
	role exchange.Role
	args [][]byte
	text []byte // which args point into
	sent int    // bytes of text that belong to earlier statements
}

// Begin starts one, whose changes may last only until the end of the transaction.
func (b *Batch) Begin(to Sender, local bool, role exchange.Role) {
	if cap(b.text) > replay.KeptBuffer {
		b.text = nil
	}
	b.to, b.role, b.text, b.sent = to, role, append(b.text[:0], 0), 0
	if local {
		b.text[0] = 1
	}
	b.args = append(b.args[:0], b.text[:1])
}

// Role returns that of its statements.
func (b *Batch) Role() exchange.Role { return b.role }

// Local returns whether its changes are, as an argument.
func (b *Batch) Local() []byte { return b.args[0] }

// Add changes a setting, or with nil resets it.
func (b *Batch) Add(name string, value *string) {
	start := len(b.text)
	b.text = append(b.text, name...)
	b.args = append(b.args, b.text[start:], nil)
	if start = len(b.text); value != nil && *value != session.Blank {
		b.text = append(b.text, *value...)
		b.args[len(b.args)-1] = b.text[start:]
	}
	if len(b.args)/2 == AtOnce {
		b.Send()
	}
}

// Send sends what has been added since it was last called.
func (b *Batch) Send() {
	switch n := len(b.args) / 2; {
	case n == 0:
	case effects.IsASCII(b.text[b.sent:]):
		b.to.Run(sqlSetASCII[n], b.role, b.args...)
	default:
		b.to.Run(sqlSet[n], b.role, b.args...)
	}
	b.args, b.sent = b.args[:1], len(b.text)
}

// Copy gives one setting the value of another, until the end of the transaction.
func Copy(by Sender, to, from string) {
	st := SQLCopy
	if !effects.IsASCII(to) || !effects.IsASCII(from) {
		st = sqlCopyEncoded
	}
	by.Run(st, exchange.Support, []byte(to), []byte(from))
}

// Read asks the backend for the values of settings.
func Read(by Sender, names []string, role exchange.Role) {
	for some := range slices.Chunk(names, AtOnce) {
		args := make([][]byte, len(some))
		for i, name := range some {
			args[i] = []byte(name)
		}
		st, joined := sqlGet[len(some)], strings.Join(some, nameSeparator)
		if !effects.IsASCII(joined) {
			st = sqlGetEncoded[len(some)]
		}
		by.Ask(st, role, exchange.SettingValue, joined, args...)
	}
}

// Names yields those that one statement of Read has asked for, in the order of its columns.
func Names(joined string) iter.Seq[string] { return strings.SplitSeq(joined, nameSeparator) }

// SQLGet returns the statement that reads so many settings, at most AtOnce, whose names are ASCII.
func SQLGet(n int) *session.Statement { return sqlGet[n] }

// KeptPrefix starts the names of the settings that hold others' values for a while.
const KeptPrefix = session.ReservedPrefix + "kept_"

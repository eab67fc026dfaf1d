package relay

import (
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// atOnce is the most settings that one statement changes or reads. Executing a
// statement costs the server several times what one more setting in it does.
const atOnce = 16

// The statements for each number of settings.
var sqlSetASCII, sqlSet, sqlGet, sqlGetEncoded = func() (setASCII, set, get, getEncoded [atOnce + 1]*session.Statement) {
	for n := 1; n <= atOnce; n++ {
		setASCII[n] = session.Own(probe.Set(n, true), append([]uint32{exchange.OIDBool}, slices.Repeat([]uint32{exchange.OIDText, exchange.OIDText}, n)...)...)
		set[n] = session.Own(probe.Set(n, false), append([]uint32{exchange.OIDBool}, slices.Repeat([]uint32{exchange.OIDBytea, exchange.OIDBytea}, n)...)...)
		get[n] = session.Own(probe.Get(n), slices.Repeat([]uint32{exchange.OIDText}, n)...)
		getEncoded[n] = session.Own(probe.GetEncoded(n), slices.Repeat([]uint32{exchange.OIDBytea}, n)...)
	}
	return setASCII, set, get, getEncoded
}()

var sqlCopyEncoded = session.Own(probe.CopyEncoded, exchange.OIDBytea, exchange.OIDBytea)

// setBatch collects changes of settings for a backend. The relay has one, so
// each must be sent before the next is begun.
type setBatch struct {
	s    *Session
	role exchange.Role
	args [][]byte
	text []byte // which args point into
	sent int    // bytes of text that belong to earlier statements
}

func (s *Session) batch(local bool, role exchange.Role) *setBatch {
	b := &s.r.sets
	b.s, b.role, b.text, b.sent = s, role, append(small(b.text), 0), 0
	if local {
		b.text[0] = 1
	}
	b.args = append(b.args[:0], b.text[:1])
	return b
}

// add changes a setting, or with nil resets it.
func (b *setBatch) add(name string, value *string) {
	if b.s.r.counters.SettingsApplied++; value != nil && b.s.isOtherRole(name, *value) {
		b.addRole(name, *value)
		return
	}
	start := len(b.text)
	b.text = append(b.text, name...)
	b.args = append(b.args, b.text[start:], nil)
	b.s.backend.reuse.Define(name)
	if start = len(b.text); value != nil && *value != session.Blank {
		b.text = append(b.text, *value...)
		b.args[len(b.args)-1] = b.text[start:]
	}
	if len(b.args)/2 == atOnce {
		b.send()
	}
}

func (b *setBatch) send() {
	switch n := len(b.args) / 2; {
	case n == 0:
	case effects.IsASCII(b.text[b.sent:]):
		b.s.run(sqlSetASCII[n], b.role, b.args...)
	default:
		b.s.run(sqlSet[n], b.role, b.args...)
	}
	b.args, b.sent = b.args[:1], len(b.text)
}

// set changes one setting on the backend, or with nil resets it.
func (s *Session) set(name string, value *string, local bool, role exchange.Role) {
	b := s.batch(local, role)
	b.add(name, value)
	b.send()
}

// copySetting gives one setting the value of another, until the end of the transaction.
func (s *Session) copySetting(to, from string) {
	st := sqlCopy
	if !effects.IsASCII(to) || !effects.IsASCII(from) {
		st = sqlCopyEncoded
	}
	s.run(st, exchange.Support, []byte(to), []byte(from))
}

// nameSeparator joins the names of the settings that one statement reads.
const nameSeparator = "\x00"

// readValues asks the backend for the values of settings.
func (s *Session) readValues(names []string, role exchange.Role) {
	for some := range slices.Chunk(names, atOnce) {
		args := make([][]byte, len(some))
		for i, name := range some {
			args[i] = []byte(name)
		}
		st, joined := sqlGet[len(some)], strings.Join(some, nameSeparator)
		if !effects.IsASCII(joined) {
			st = sqlGetEncoded[len(some)]
		}
		e := s.run(st, role, args...)
		e.reads, e.name = exchange.SettingValue, joined
	}
}

// gotValues takes the row that answers one statement of readValues.
func (s *Session) gotValues(names string, row *wire.Reader) {
	w := s.w

	for name := range strings.SplitSeq(names, nameSeparator) {
		if value := row.Value(); value != nil {
			w.delta.Read(name, new(s.r.shareText(value)))
		} else if w.delta.Read(name, nil); !w.seat.Followed() { // the next session may have been sent it since
			s.backend.reuse.NoteAbsent(name)
		}
	}
}

package relay

import (
	"holdfast/internal/probe"
	"holdfast/internal/session"
)

// setsAtOnce is the most settings that one statement changes. Executing a
// statement costs the server several times what one more setting in it does.
const setsAtOnce = 8

// sqlSet has the statement for each number of settings.
var sqlSet = func() (statements [setsAtOnce + 1]*session.Statement) {
	types := []uint32{oidBool}
	for n := 1; n <= setsAtOnce; n++ {
		types = append(types, oidText, oidBytea)
		statements[n] = session.Own(probe.Set(n), types...)
	}
	return statements
}()

// setBatch collects changes of settings for a backend. The relay has one, so
// each must be sent before the next is begun.
type setBatch struct {
	s    *Session
	role role
	args [][]byte
	text []byte // which args point into
}

func (s *Session) batch(local bool, role role) *setBatch {
	b := &s.r.sets
	b.s, b.role, b.text = s, role, append(small(b.text), 0)
	if local {
		b.text[0] = 1
	}
	b.args = append(b.args[:0], b.text[:1])
	return b
}

// add changes a setting, or with nil resets it.
func (b *setBatch) add(name string, value *string) {
	start := len(b.text)
	b.text = append(b.text, name...)
	b.args = append(b.args, b.text[start:], nil)
	if start = len(b.text); value != nil {
		b.text = append(b.text, *value...)
		b.args[len(b.args)-1] = b.text[start:]
	}
	b.s.r.counters.SettingsApplied++
	if len(b.args)/2 == setsAtOnce {
		b.send()
	}
}

func (b *setBatch) send() {
	if n := len(b.args) / 2; n > 0 {
		b.s.run(sqlSet[n], b.role, b.args...)
	}
	b.args = b.args[:1]
}

// set changes one setting on the backend, or with nil resets it.
func (s *Session) set(name string, value *string, local bool, role role) {
	b := s.batch(local, role)
	b.add(name, value)
	b.send()
}

package login

import (
	"encoding/binary"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"

	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

const (
	greetingLife = 10 * time.Second
	maxGreetings = 256
)

// greeting is what a server reported for one set of startup settings.
type greeting struct {
	params *session.Parameters
	until  time.Duration
}

// Greeting returns what a server has lately reported for the startup settings with that hash, or nil.
func (c *Class) Greeting(key uint64, now time.Duration) *session.Parameters {
	if g := c.greetings[key]; now < g.until {
		return g.params
	}
	return nil
}

// Greeted takes what one has reported now.
func (c *Class) Greeted(key uint64, params *session.Parameters, now time.Duration) {
	bounded.Put(c.greetings, maxGreetings, key, greeting{params, now + greetingLife})
}

// warnings are those that a shared backend got at its login, as of a collation's version or a default that cannot be applied. Each client of its class would have.
type warnings struct {
	messages []byte
	version  uint32 // of the database's row, which the remedy for a collation changes
}

func warningsIn(notices []byte, version uint32) warnings {
	w := warnings{version: version}
	for msg := range wire.Messages(notices) {
		if string(wire.Field(msg, 'V')) == wire.SeverityWarning {
			w.messages = append(w.messages, msg...)
		}
	}
	return w
}

// Warnings returns the messages for a client with those settings, if any.
func (c *Class) Warnings(settings *session.Settings) []byte {
	if level, _ := settings.Get("client_min_messages"); c.warnings.version != c.latest.Version || level == "error" {
		return nil
	}
	return c.warnings.messages
}

// CompleteDateStyle keeps a partial one in the startup packet from taking the rest from a role's
// or database's default. A server applies the packet first, to the value from its configuration.
func (c *Class) CompleteDateStyle(startup, settings *session.Settings) {
	const name = "datestyle"
	if value, has := startup.Get(name); has {
		if d := findDefault(c.outset.Defaults, name); d != nil && d.HasWithout {
			value = session.DateStyle(string(d.Without), value)
			startup.Set(name, value)
			settings.Set(name, value)
		}
	}
}

// CleanApplicationName does what the server would with one that is not UTF-8, which it takes from a startup packet but not from SQL.
func CleanApplicationName(startup, settings *session.Settings, version string) (changed bool) {
	const name = "application_name"
	value, _ := startup.Get(name)
	if utf8.ValidString(value) {
		return false
	}
	var clean []byte
	for _, c := range []byte(value) {
		switch {
		case c >= ' ' && c <= '~':
			clean = append(clean, c)
		case strings.HasPrefix(version, "15"):
			clean = append(clean, '?')
		default:
			clean = fmt.Appendf(clean, `\x%02x`, c)
		}
	}
	startup.Set(name, string(clean))
	settings.Set(name, string(clean))
	return true
}

// AppendReady appends the messages that end a client's login.
func AppendReady(dst []byte, params *session.Parameters, key control.CancelKey) []byte {
	m := params.AppendChanges(dst, nil)
	start := len(m)
	m = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(wire.Begin(m, wire.BackendKeyData), key.PID), key.Secret)
	return wire.AppendReady(wire.End(m, start), wire.Idle)
}

package standin

import (
	"fmt"
	"net/netip"
	"strings"
	"time"
	"unicode/utf8"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wire"
)

// Session is what pg_stat_activity shows of one, where no backend of the primary has a better row. Times are readings of the relay's clock.
type Session struct {
	PID                                  uint32
	User, Database, Application, Address string
	Encryption                           Encryption
	Since                                time.Duration // its login

	Active  bool          // within a request
	Changed time.Duration // when it became so, or idle
	Status  byte          // as in a ReadyForQuery
	Query   []byte
}

// Row returns that row. origin is the time at which the clock read zero.
func (s *Session) Row(origin time.Time, ascii bool) control.Activity {
	at := func(d time.Duration) time.Time { return origin.Add(d).UTC().Truncate(time.Microsecond) }
	a := control.Activity{PID: s.PID, User: s.User, Database: s.Database, Application: s.Application}
	if address, err := netip.ParseAddrPort(s.Address); err == nil {
		a.Client.Addr, a.Client.Port = address.Addr().WithZone("").String(), address.Port()
	}
	state := &a.State
	a.Client.TLS = s.Encryption.row(ascii)
	a.Client.Start, state.Change, state.Query = at(s.Since), at(s.Changed), printable(s.Query, ascii)
	if s.Active {
		state.State, state.Start, state.Transaction = "active", state.Change, state.Change
		return a
	}
	switch state.State, state.WaitType, state.Wait = "idle", "Client", "ClientRead"; s.Status {
	case wire.InBlock:
		state.State, state.Transaction = "idle in transaction", state.Change
	case wire.Failed:
		state.State = "idle in transaction (aborted)"
	}
	return a
}

// Address returns the value of probe.AddressSetting. A client on the Unix socket has none.
func Address(client string) string {
	address, err := netip.ParseAddrPort(client)
	if err != nil {
		return "{}"
	}
	return fmt.Sprintf(`{"client_addr": "%s", "client_port": %d}`, address.Addr().WithZone(""), address.Port())
}

// LongestQuery is where the server cuts the text of one.
const LongestQuery = 1023

// printable cuts a client's text, and leaves in it only what the asker's database can hold.
func printable(text []byte, ascii bool) string {
	return strings.Map(func(c rune) rune {
		if c == 0 || c == utf8.RuneError || ascii && c >= utf8.RuneSelf {
			return '?'
		}
		return c
	}, string(text[:min(len(text), LongestQuery)]))
}

package relay

import (
	"strings"

	"holdfast/internal/effects"
	"holdfast/internal/wire"
)

// What can pin a session to its backend.
const (
	pinOpaque = "whatever a statement that is not understood, or a login trigger, left behind"
	pinListen = "the channels that it listens on"

	pinTemporary = "temporary tables" // among others
)

// nextPin says what will tie the session to its backend, by what the transaction is known to leave there.
func (s *Session) nextPin() string {
	w, pin := s.w, s.pin
	switch {
	case s.hub != nil && w.executed:
		pin = pinListen
	case w.opaque, w.blind, pin == pinOpaque, w.mayCommit && w.commit.ByItself():
		pin = pinOpaque
	case w.holdings == noHoldings:
		pin = ""
	case w.holdings != "":
		pin = w.holdings
	}
	return pin
}

func (s *Session) setPin(pin string) {
	if s.pin == "" && pin != "" {
		s.r.pinned++
	} else if s.pin != "" && pin == "" {
		s.r.pinned--
	}
	s.pin = pin
}

// mayHaveAcquired reports whether the transaction may have left something that pins. Plain DDL does if the search path says so.
func (s *Session) mayHaveAcquired() bool {
	w, path := s.w, s.searchPath()
	if value, _ := w.delta.Value("search_path"); value != nil {
		path += *value
	}
	return w.flags&effects.Acquires != 0 || w.flags&effects.Holds != 0 && (w.holdings != "" || strings.Contains(path, "pg_temp"))
}

func (w *work) gotHoldings(row *wire.Reader) {
	var held []string
	for _, what := range [...]string{pinTemporary, "advisory locks", "held cursors"} {
		if isTrue(row.Value()) {
			held = append(held, what)
		}
	}
	w.holdings = "its " + strings.Join(held, ", ")
}

// noHoldings is what gotHoldings makes of an empty list.
const noHoldings = "its "

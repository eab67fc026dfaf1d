package relay

import (
	"strings"

	"holdfast/internal/wire"
)

// What can pin a session to its backend.
const (
	pinOpaque = "whatever a statement that is not understood left behind"
	pinListen = "the channels that it listens on"
)

// nextPin says what will tie the session to its backend, by what the transaction is known to leave there.
func (s *Session) nextPin() string {
	w, pin := s.w, s.pin
	switch {
	case s.hub != nil && w.executed:
		pin = pinListen
	case w.opaque, w.blind, pin == pinOpaque:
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

// mayDefaultToTemp reports whether plain DDL may create temporary objects.
func (s *Session) mayDefaultToTemp() bool {
	path, _ := s.settings.Get("search_path")
	return strings.Contains(path, "pg_temp") || s.w.hasOwn("search_path")
}

func (w *work) gotHoldings(row *wire.Reader) {
	var held []string
	for _, what := range [...]string{"temporary tables", "advisory locks", "held cursors"} {
		if isTrue(row.Value()) {
			held = append(held, what)
		}
	}
	w.holdings = "its " + strings.Join(held, ", ")
}

// noHoldings is what gotHoldings makes of an empty list.
const noHoldings = "its "

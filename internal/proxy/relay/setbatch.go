package relay

import (
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/setbatch"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/wire"
)

// sender is a setbatch.Sender.
type sender Session

func (o *sender) Run(st *session.Statement, role exchange.Role, args ...[]byte) {
	(*Session)(o).run(st, role, args...)
}

func (o *sender) Ask(st *session.Statement, role exchange.Role, reads exchange.Reading, name string, args ...[]byte) {
	e := (*Session)(o).run(st, role, args...)
	e.wants(want{reads: reads, name: name})
}

// gotValues takes the row that answers one statement of setbatch.Read.
func (w *work) gotValues(b *Backend, names string, row *wire.Reader) {
	for name := range setbatch.Names(names) {
		if value := row.Value(); value != nil {
			w.delta.Read(name, new(b.r.texts.Share(value)))
		} else if w.delta.Read(name, nil); !w.seat.Followed() { // the next session may have been sent it since
			b.reuse.NoteAbsent(name)
		}
	}
}

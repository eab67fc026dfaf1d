package relay

import (
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/wire"
)

// A syntax error takes back what its text was feared to do. That must not make
// a journal that overflowed meanwhile look whole.
func TestDroppedJournalIsNeverReplayed(t *testing.T) {
	w := newSimulation(t, 1, 2)
	s, link := w.connect()
	query := func(text string) (code string) {
		s.Receive(encode(&pgproto3.Query{String: text}))
		for range 100 {
			w.turn(1)
		}
		for msg := link.next(); msg != nil; msg = link.next() {
			if msg[0] == wire.ErrorResponse {
				code = string(wire.Field(msg, 'C'))
			}
		}
		return code
	}
	for _, text := range []string{"begin", "insert into t values (1)", "savepoint a", noisyMistake, "rollback to a"} {
		query(text)
	}
	if w.relay.counters.JournalOverflows != 1 {
		t.Fatal("the journal did not overflow")
	}
	w.crash()
	w.promote()
	if code := query("commit"); code != codeSerialization || len(w.rows) > 0 {
		t.Errorf("COMMIT got %q, and the table has %v", code, w.rows)
	}
}

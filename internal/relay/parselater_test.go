package relay

import (
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
)

func TestAParseDoesNotWaitForItsOwnProgramWhileOthersPassIt(t *testing.T) {
	const share = 16
	w := newSimulation(t, 1, share)
	for range share - 1 {
		blockQueue(w)
	}
	preparer, other := w.newClient(), w.newClient()
	preparer.s.Receive(encode(&pgproto3.Parse{Name: "s", Query: insertRow}, &pgproto3.Sync{}))
	w.want("the answer while the last backend is kept from it", preparer.answer(), noAnswer)
	for began := w.now; preparer.answer() == noAnswer; {
		w.want("another's transaction", other.query("begin")+other.query(readCount)+other.query("commit"), "")
		if w.now-began > time.Second {
			t.Fatal("it still waits")
		}
	}
}

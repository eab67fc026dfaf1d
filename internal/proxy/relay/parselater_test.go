package relay

import (
	"io"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/shared/control"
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

func TestTheNextRequestDoesNotOverwriteATextThatHasBeenJudged(t *testing.T) {
	w := newSimulation(t, 1, 1)
	preparer := w.newClient()
	blockQueue(w)
	w.want("the block", preparer.query("begin"), "")
	preparer.s.Receive(encode(&pgproto3.Parse{Name: "s", Query: insertRow}, &pgproto3.Sync{}))
	w.play(5 * placing.StalledAfter)
	w.want("the Parse", preparer.answer(), "")
	preparer.s.Receive(encode(&pgproto3.Close{ObjectType: 'S', Name: "an older statement"}))
	work := preparer.s.w
	w.want("the text that is judged again", string(work.judgement.Relied()[0].Text()), insertRow)
}

// failingLogins fails every dial with its error, unless that is nil.
type failingLogins struct {
	*simulation
	err error
}

func (w *failingLogins) Dial(b *Backend, node control.Node, who Identity) func() {
	if err := w.err; err != nil {
		w.later(func() { b.DialFailed(err) })
		return func() {}
	}
	return w.simulation.Dial(b, node, who)
}

func TestAParseWaitsForTheServerWhileThePoolCanGrow(t *testing.T) {
	for name, c := range map[string]struct {
		err     error
		starved time.Duration
		early   bool
	}{
		"logins break":         {err: io.ErrUnexpectedEOF},
		"the proxy is starved": {starved: 3 * placing.StalledAfter},
		"the server is full":   {err: failure.New(failure.CodeTooMany, "sorry, too many clients already"), early: true},
	} {
		w := &failingLogins{simulation: newSimulation(t, 1, 16)}
		w.relay.world = w
		preparer := w.newClient()
		for blockQueue(w.simulation); preparer.s.class.Primary.Open() > w.relay.sched.Count(pool.Busy); {
			blockQueue(w.simulation)
		}
		w.err = c.err
		preparer.s.Receive(encode(&pgproto3.Parse{Name: "s", Query: insertRow}, &pgproto3.Sync{}))
		w.now += c.starved
		w.play(5 * placing.StalledAfter)
		w.err = nil
		w.want(name, preparer.answer(), "")
		if early := preparer.s.statements.Get([]byte("s")).Shape == 0; early != c.early {
			t.Errorf("%s: answered without a server: %t", name, early)
		}
	}
}

package relay

import (
	"testing"
	"time"
)

// stoppedWriter returns a client whose second insert the log's lag keeps in the queue.
func stoppedWriter(t *testing.T) (*simulation, simpleClient) {
	w := newAsyncSimulation(t)
	c := w.newClient()
	w.want("the first answer", c.query("insert into t values (1)"), "")
	w.quorumDelay, w.written = never, w.written+w.window*3/4
	w.wait(50 * time.Millisecond)
	w.want("the answer while the log lags", c.query("insert into t values (2)"), noAnswer)
	w.want("rows on the primary", len(w.rows), 1)
	return w, c
}

func TestWritesWaitForALaggingLogBeforeTheyTakeLocks(t *testing.T) {
	w, c := stoppedWriter(t)

	// Some other writer keeps the log just as far ahead.
	w.safe, w.flushed, w.written = w.written, w.written, w.written+w.window*3/4
	w.wait(50 * time.Millisecond)
	w.want("rows once a commit would have ended", len(w.rows), 2)
	w.quorumDelay = 1
	w.want("the answer", c.answer(), "")
}

// A busy agent answers several requests at once.
func TestWritesThatTheLogLetsGoAreSentBeforeTheyAreStoppedAgain(t *testing.T) {
	w, _ := stoppedWriter(t)

	w.answerDelay = time.Hour
	for w.wait(5 * time.Millisecond); len(w.answers) > 0; w.answers = w.answers[1:] {
		w.feed.Receive(w.answers[0].frame)
	}
	w.safe, w.flushed, w.written = w.written, w.written, w.written+w.window*3/4
	w.wait(20 * time.Millisecond)
	w.want("answers on their way", len(w.answers) > 1, true)
	for _, a := range w.answers {
		w.feed.Receive(a.frame)
	}
	w.answers, w.answerDelay = nil, 0
	w.wait(20 * time.Millisecond)
	w.want("rows", len(w.rows), 2)
}

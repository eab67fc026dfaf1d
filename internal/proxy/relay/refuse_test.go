package relay

import (
	"testing"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/shared/effects"
)

// asksLost is answered as if a failover had lost the value.
const asksLost = "select lastval() as lost"

// knows has texts parsed beforehand, since a seed must not depend on the real clock.
func (c simpleClient) knows(texts ...string) {
	for _, text := range texts {
		c.s.class.db.Analyzer().Analyze([]byte(text), effects.Lexing{Encoding: "UTF8"})
	}
}

func TestALostValueAfterACommitDoesNotPassForARequestUndone(t *testing.T) {
	for text, want := range map[string]string{
		asksLost:                        failure.CodeNotRunnable,
		"rollback;" + asksLost:          failure.CodeNotRunnable,
		"commit;" + asksLost:            failure.CodeOutcomeUnknown,
		"commit; begin;" + asksLost:     failure.CodeOutcomeUnknown,
		"commit; deallocate never_made": failure.CodeNoStatement,
		"commit; select 1/0":            "22012",
	} {
		w := newSimulation(t, 1, 2)
		c := w.newClient()
		c.knows(text)
		w.want(text, c.query("begin")+c.query(insertRow)+c.query(text), want)
	}
}

func TestOnlyTheRequestThatHasCommittedIsToldSo(t *testing.T) {
	const text = "commit; begin;" + lockRow
	w := newSimulation(t, 1, 2)
	c := w.newClient()
	c.knows(text)
	w.rowHolder = &server{}
	w.want("the request", c.query("begin")+c.query(insertRow)+c.query(text), noAnswer)
	w.crash()
	w.want("its answer", c.await(w.now), failure.CodeOutcomeUnknown)
	w.want("a later request", c.query("commit"), failure.CodeNoPrimary)
}

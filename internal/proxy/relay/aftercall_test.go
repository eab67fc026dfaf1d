package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/failure"
)

// shortages each leave the relay without a server for a request.
var shortages = map[string]func(*simulation){
	failure.CodeNoPrimary: (*simulation).crash,
	failure.CodeTooMany:   func(w *simulation) { blockQueue(w) },
}

func TestAPoolsResetIsNeverRefusedForWantOfAServer(t *testing.T) {
	const reset = "SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;"
	for code, begin := range shortages {
		for _, test := range []struct {
			request      []byte
			want, tenant string
		}{
			{simpleQuery(reset), "ok ok ok ok I", ""},
			{simpleQuery("DISCARD ALL"), "ok I", ""},
			{slices.Concat(extendedRun("DISCARD ALL"), syncMessage), "ok I", ""},
			{simpleQuery(reset + insertRow), code + " I", "a"},
			{slices.Concat(extendedRun(insertRow), simpleQuery(reset), syncMessage), code + " I", "a"},
		} {
			w := newSimulation(t, 1, 1)
			c := w.newClient()
			c.knows(reset, reset+insertRow, "DISCARD ALL")
			c.s.settings.Set("search_path", "a")
			begin(w)
			c.s.Receive(test.request)
			w.wait(w.relay.cfg.Hold)
			w.want("the answer", c.outcome(), test.want)
			tenant, _ := c.s.settings.Get("search_path")
			w.want("the setting", tenant, test.tenant)
		}
	}
}

func TestAPoolsResetOutlivesItsBackendAtAnyLevel(t *testing.T) {
	const reset = "SELECT pg_advisory_unlock_all();\nCLOSE ALL;\nUNLISTEN *;\nRESET ALL;"
	w := newSimulation(t, 1, 2)
	c := w.newClient()
	c.knows(reset)
	w.want("a write", c.query(insertRow), "")
	c.s.settings.Set("default_transaction_isolation", "serializable")
	c.s.eager.Outdate()
	c.s.Receive(simpleQuery(reset))
	w.crash()
	w.want("the answer", c.outcome(), "ok ok ok ok I")
}

func TestALoneDeallocateNeedsNoServer(t *testing.T) {
	for code, begin := range shortages {
		w := newSimulation(t, 1, 1)
		c := w.newClient()
		c.knows("DEALLOCATE s")
		w.want("the Parse", c.exchange(encode(&pgproto3.Parse{Name: "s", Query: insertRow}, &pgproto3.Sync{})), "1Z")
		begin(w)
		w.want(code, c.exchange(runs("DEALLOCATE s")), "12CZ")
		w.want("a second", c.exchange(runs("DEALLOCATE s")), "12E26000Z")
	}
}

func TestAPreparedTransactionThatCannotBeFinishedIsNotTakenForRolledBack(t *testing.T) {
	for code, begin := range shortages {
		for protocol, request := range protocols {
			for _, text := range []string{"COMMIT PREPARED 'x'", "ROLLBACK PREPARED 'x'"} {
				w := newSimulation(t, 1, 1)
				c := w.newClient()
				c.knows(text)
				begin(w)
				w.wait(2 * time.Second)
				c.s.Receive(request(text))
				w.want(code+", "+protocol+", "+text, c.await(w.now), failure.CodeOutcomeUnknown)
			}
		}
	}
}

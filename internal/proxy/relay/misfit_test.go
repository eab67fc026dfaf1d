package relay

import (
	"math"
	"testing"

	"holdfast/internal/proxy/relay/failure"
)

func TestAPreludeThatTimesOutEndsNoSession(t *testing.T) {
	for name, each := range map[string]struct {
		set      string
		slowSets int
		want     string
	}{
		"by others' timeouts": {"set statement_timeout = 0", 6, ""},
		"within its own":      {"set statement_timeout = 5000", 6, ""},
		"twice":               {"set statement_timeout = 1", 2, ""},
		"past its own":        {"set statement_timeout = 1", math.MaxInt, failure.CodeCanceled},
		"past any limit":      {"set statement_timeout = 0", math.MaxInt, failure.NoBackend.Code},
	} {
		t.Run(name, func(t *testing.T) {
			w := newAsyncSimulation(t)
			c := w.newClient()
			w.want("its setting", c.query(each.set), "")
			for _, s := range w.servers {
				w.cut(s)
			}
			w.slowSets = each.slowSets
			sent, got := w.now, c.query(insertRow)
			for got == noAnswer && w.now-sent < w.relay.cfg.Hold {
				got = c.answer()
			}
			w.want("the answer", got, each.want)
			w.want("every timeout was met", w.slowSets == 0, each.want == "")
			w.slowSets = 0
			w.want("the next answer", c.query("insert into t values (2)"), "")
		})
	}
}

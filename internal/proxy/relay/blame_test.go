package relay

import (
	"strings"
	"testing"

	"holdfast/internal/proxy/relay/takeover"
)

func TestACrashIsBlamedOnAParseAndNotOnAWaitForAnAgent(t *testing.T) {
	for _, test := range []struct{ name, text, want string }{
		{"a wait for the census", "select pg_cancel_backend(1)", noAnswer},
		{"a long parse", "select 1 /*" + strings.Repeat("x", 200<<10) + "*/", "XX000"},
	} {
		w := newSimulation(t, 1, 2)
		c := w.newClient().keep()
		c.s.Receive(runs(test.text))
		for range takeover.MaxCrashes {
			if test.want == noAnswer {
				w.want(test.name, c.answer(), noAnswer)
			}
			c.checkpoint()
			c.inherit()
		}
		w.want(test.name, c.answer(), test.want)
	}
}

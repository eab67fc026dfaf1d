package custom

import (
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// No rollback takes back the name of a custom setting, and a block that is lost has no epilogue. So a request that has run hidden code
// in a block ends by asking for those that the session lacks and that something reads. A read of any other is then as in unasked.go.

var sqlMade = session.Own(probe.Made, exchange.OIDText)

// madeSoFar is what an attempt's hidden code has made, until the epilogue has told.
type madeSoFar struct {
	unasked       bool     // some has run since the last question
	asking        []string // until that is answered
	made, mayMake []string // as for KeepEarlier
}

// MadeSoFar returns those names, as KeepEarlier takes them.
func (k *Doubts) MadeSoFar() (made, mayMake []string) { return k.soFar.made, k.soFar.mayMake }

// OwesMadeSoFar reports whether AskMadeSoFar may have something to ask.
func (k *Doubts) OwesMadeSoFar() bool { return k.soFar.unasked }

func (c *Scope) lackedNames() []string {
	return slices.DeleteFunc(c.namesToAsk(), func(name string) bool { return !c.Lacks(name) })
}

// AskMadeSoFar ends a request, and reports whether it has asked.
func (c *Scope) AskMadeSoFar() bool {
	m := &c.Doubts.soFar
	if !c.Block || c.Pin == session.Unnamed {
		return false
	}
	if m.unasked, m.asking = false, c.lackedNames(); c.Doubts.unnamed == anySettings {
		m.mayMake = []string{askedSince + strings.Join(c.namesToAsk(), " ")}
	}
	if len(m.asking) > 0 {
		c.Sender.Ask(sqlMade, exchange.Support, exchange.MadeSoFar, "", []byte(strings.Join(m.asking, " ")))
	}
	return len(m.asking) > 0
}

// GotMadeSoFar takes the answer. An empty value is the session's own only if the backend cannot have had it from another.
func (c *Scope) GotMadeSoFar(row *wire.Reader) {
	m := &c.Doubts.soFar
	made, empty := strings.Fields(string(row.Value())), strings.Fields(string(row.Value()))
	if c.Triggers.by.IsFreeFor(c.User) {
		made = append(made, slices.DeleteFunc(empty, c.Backend.Knows)...)
	}
	m.asking, m.made = nil, outline.SortedUnion(m.made, made)
}

// keepMadeSoFar ends the transaction. Nothing can be asked behind a statement that fails.
func (c *Scope) keepMadeSoFar() {
	m := c.Doubts.soFar
	if (m.unasked || len(m.asking) > 0) && c.Block && c.HadError {
		m.mayMake = slices.Concat(m.mayMake, c.lackedNames())
	}
	c.KeepEarlier(m.made, m.mayMake, true)
}

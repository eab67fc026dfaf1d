package custom

import (
	"bytes"
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// A statement that computes a setting's name may read any that its backend knows, so sessions with different
// settings would each need a backend of their own. In the client's text the call is rewritten instead, and is lent
// the names to give NULL for. With none it does what it did.

var sqlHide = session.Own(probe.Hide, exchange.OIDText)

// mayHide reports whether the list can hold a name.
func (c *Scope) mayHide(name string) bool {
	return name != reuse.AnyName && effects.IsASCII(name) && !strings.Contains(name, ",") && c.Analyzer.MayHide(name)
}

// LendHidden comes ahead of statements that have been rewritten to read the list.
func (c *Scope) LendHidden(stmts []effects.Statement, bind []byte) {
	var names []string
	if c.Request.Hides(stmts, bind) && !c.backendKnowsBest() {
		for name := range c.Backend.Defined() {
			if c.Lacks(name) && c.mayHide(name) && c.reads(&stmts[0], name, bind) {
				names = append(names, name)
			}
		}
		slices.Sort(names) // so that a run can be repeated
	}
	if c.Doubts.hiding = c.Doubts.hiding || names != nil; c.Doubts.hiding { // a list lasts as long as the transaction
		c.Sender.Run(sqlHide, exchange.Support, append([]byte{}, strings.Join(names, ",")...))
	}
}

// IsRewritten reports whether a Bind's statement reads the list. One that was prepared under another catalog, or by an older release, may not.
func IsRewritten(statements *session.Statements, bind []byte) bool {
	body := wire.Body(bind)
	body.String()
	st := statements.Get(body.String())
	return st != nil && st.Source != nil && bytes.Contains(st.Text, []byte(probe.HiddenSetting))
}

// MayHide reports whether statements are one that could be lent the list. That is made beforehand, so nothing may make a setting until it has run to its end.
func MayHide(stmts []effects.Statement) bool {
	const unsure = effects.Opaque | effects.OwnTransaction | effects.ReadsSequence | effects.CopyIn
	if len(stmts) != 1 || stmts[0].Needs != effects.ComputedNames {
		return false
	}
	st := &stmts[0]
	return st.Kind == effects.Plain && !st.IsCursor && st.Flags&unsure == 0 && len(st.Sets) == 0 && !st.SetsAny && !st.Fetches
}

package cursors

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// Code that runs on a backend can use only the cursors that are there. So the proxy then declares its own, and gives them up.

// OnlyHere reports whether there is one that the backend lacks.
func (k *Kept) OnlyHere() bool {
	return k.Any() && slices.ContainsFunc(k.now, func(c session.Cursor) bool { return !c.Returned })
}

// NeedBackend reports whether statements may use cursors in a way that only a backend can answer. They include what they execute, and so do their flags.
func NeedBackend(stmts []effects.Statement, flags effects.Flags) bool {
	return flags&effects.Opaque != 0 && flags&effects.Unparsed == 0 ||
		slices.ContainsFunc(stmts, func(st effects.Statement) bool {
			return st.Fetches && !st.IsFetch || st.RunsCode && (st.Splices || st.Flags&(effects.Holds|effects.Acquires|effects.Schema|effects.SessionLock) == effects.Holds)
		})
}

// NamedIn reports whether a text, or its parameters, spell the name of one.
func (k *Kept) NamedIn(text, bind []byte) bool {
	words := func(of string) string {
		return " " + strings.Join(strings.FieldsFunc(strings.ToLower(of), func(r rune) bool { return r != '_' && !unicode.IsLetter(r) && !unicode.IsDigit(r) }), " ") + " "
	}
	spelt := words(string(text))
	if len(bind) > 0 {
		values := exchange.Parameters(bind)
		for range values.Uint16() {
			spelt += words(string(values.Value()))
		}
	}
	return slices.ContainsFunc(k.now, func(c session.Cursor) bool { return strings.Contains(spelt, words(c.Name)) })
}

// Return declares each that the backend lacks.
// Only those that have failed are left. Unless they go ahead of the transaction, its rollback may bring the rest back.
func (k *Kept) Return(to exchange.Sender, role exchange.Role, store *Store, ahead bool) {
	var failed, lent session.Cursors
	for _, c := range k.now {
		if c.Failed {
			failed = append(failed, session.Cursor{Result: c.Result, Name: c.Name, Failed: true, Returned: true})
		}
		if c.Returned {
			continue
		}
		lent = append(lent, c)
		scroll := " no scroll"
		if c.Scrolls {
			scroll = " scroll"
		}
		if ReadBack(to, "declare "+quoteName(c.Name)+scroll+" cursor with hold for ", c.Result, c.Rows, none, role, exchange.Nothing); c.Position > 0 {
			to.Run(to.Command(fmt.Appendf(nil, "move %d in %s", c.Position, quoteName(c.Name))), role)
		}
	}
	k.now = failed
	if k.Settle(store); !ahead {
		k.kept = cmp.Or(k.kept, &kept{})
		k.lent = lent
	}
}

// NoteUse follows statements that are being sent, or an Execute or a Close with none. No rollback moves a cursor back, so the copies stand only after a mere look at pg_cursors.
func (k *Kept) NoteUse(stmts []effects.Statement, text func() []byte) {
	if !k.Any() || k.lent == nil {
		return
	}
	mayUse := func(st effects.Statement) bool {
		hides := st.RunsCode || st.Secured || st.Flags&effects.Writes != 0 || st.Traits&effects.ReadsView != 0
		return st.IsFetch || st.Splices || st.Kind == effects.Execute || st.Flags&(effects.Holds|effects.Opaque) != 0 ||
			st.Fetches && (hides || bytes.Contains(bytes.ToLower(text()), []byte("cursor_to_xml")))
	}
	if len(stmts) == 0 || slices.ContainsFunc(stmts, mayUse) {
		k.lent = nil
	}
}

// TakeBack follows a rollback that has closed those.
func (k *Kept) TakeBack(store *Store) {
	if k.Any() && k.lent != nil {
		for _, c := range k.lent {
			k.now = k.now.With(c)
		}
		k.Settle(store)
	}
}

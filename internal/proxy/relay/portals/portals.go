// Package portals has those that a client has bound in its transaction.
package portals

import (
	"holdfast/internal/proxy/generated"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// Portal is one of them. Its exported fields are given at its Bind. F is an answer to a FETCH.
type Portal[F any] struct {
	Statement *session.Statement
	Query     *effects.Query
	Bind      []byte // if ReadsItsBind
	Local     bool   // the backend does not know it
	Replayed  bool   // a replay has bound it again
	Delegated []byte // its Bind, if a replica has run it in the backend's place
	Values    generated.Ticket
	Plan      *generated.Plan

	sent    bool // the backend has been sent an Execute of it
	done    bool // a command that the proxy runs has been executed
	fetched *F   // what it has yet to give, if it has fetched from a cursor that the proxy keeps
}

func (p *Portal[F]) Sent() bool  { return p.sent }
func (p *Portal[F]) Done() bool  { return p.done }
func (p *Portal[F]) Fetched() *F { return p.fetched }

// Execute follows an Execute that goes to the backend.
func (p *Portal[F]) Execute() { p.sent = true }

// RunCommand follows one that the proxy has run. again says that it may be executed once more.
func (p *Portal[F]) RunCommand(again bool) { p.done = !again }

// Fetch is RunCommand for a FETCH or a MOVE in a cursor that the proxy keeps.
func (p *Portal[F]) Fetch(answer *F, moves bool) { p.fetched, p.done = answer, moves }

// ResultFormats returns the end of the portal's Bind. Without one, all is text.
func (p *Portal[F]) ResultFormats() []byte {
	if p == nil || p.Bind == nil {
		return allText
	}
	values := exchange.Parameters(p.Bind)
	for range values.Uint16() {
		values.Value()
	}
	if len(values.Rest) < len(allText) {
		return allText
	}
	return values.Rest
}

var allText = []byte{0, 0}

// ReadsItsBind reports whether that may name a setting, a lock or a notification, be free text, or ask for a cursor's rows.
func ReadsItsBind(st *effects.Statement) bool {
	return len(st.Sets) > 0 || st.Flags&effects.SessionLock != 0 || st.Needs&effects.Notifies != 0 || st.Fetches || st.Splices
}

// Set is those of a transaction. Nearly all have only the unnamed one.
type Set[F any] struct {
	unnamed Portal[F] // its Statement is nil if there is none
	named   map[string]*Portal[F]
}

// Get returns nil if there is none of that name.
func (ps *Set[F]) Get(name []byte) *Portal[F] {
	if len(name) > 0 {
		return ps.named[string(session.Truncate(name))]
	} else if ps.unnamed.Statement == nil {
		return nil
	}
	return &ps.unnamed
}

// Unnamed is zero if there is none.
func (ps *Set[F]) Unnamed() *Portal[F] { return &ps.unnamed }

// Named returns the others, which are also cursors.
func (ps *Set[F]) Named() map[string]*Portal[F] { return ps.named }

// FetchedBy returns those that a statement may read as cursors.
func (ps *Set[F]) FetchedBy(st *effects.Statement) map[string]*Portal[F] {
	if !st.Fetches {
		return nil
	}
	return ps.named
}

// Put follows a Bind.
func (ps *Set[F]) Put(name []byte, p Portal[F]) {
	if len(name) == 0 {
		ps.unnamed = p
		return
	}
	if ps.named == nil {
		ps.named = map[string]*Portal[F]{}
	}
	ps.named[string(session.Truncate(name))] = new(p)
}

// Remove follows a Close.
func (ps *Set[F]) Remove(name []byte) {
	if delete(ps.named, string(session.Truncate(name))); len(name) == 0 {
		ps.unnamed = Portal[F]{}
	}
}

// Clear follows the end of the transaction.
func (ps *Set[F]) Clear() { *ps = Set[F]{} }

// KeepLocal leaves only the portal of from that no backend knows, if there is one. Only the unnamed one can be.
func (ps *Set[F]) KeepLocal(from *Set[F]) {
	if ps.named = nil; from.unnamed.Local {
		ps.unnamed = from.unnamed
	} else {
		ps.unnamed = Portal[F]{}
	}
}

// Empty reports whether there are none.
func (ps *Set[F]) Empty() bool { return ps.unnamed.Statement == nil && len(ps.named) == 0 }

// Size is the memory that the named ones hold. A statement may be closed or replaced, and live on in a portal.
func (ps *Set[F]) Size() (n int) {
	const fixed = 192
	counted := map[*session.Statement]bool{}
	for _, p := range ps.named {
		if n += fixed + len(p.Bind) + len(p.Delegated); !counted[p.Statement] {
			n, counted[p.Statement] = n+p.Statement.Size(), true
		}
	}
	return n
}

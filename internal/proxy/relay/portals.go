package relay

import (
	"holdfast/internal/proxy/generated"
	"holdfast/internal/proxy/relay/cursors"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// portal is one that the client has bound.
type portal struct {
	st    *session.Statement
	query *effects.Query
	bind  []byte // its Bind, if readsItsBind
	done  bool   // a command that the proxy runs has been executed
	local bool   // the backend does not know it

	fetched *cursors.Answer // what it has yet to give, if it has fetched from a cursor that the proxy keeps

	sent     bool // the backend has been sent an Execute of it
	replayed bool // a replay has bound it again

	delegated []byte // its Bind, if a replica has run it in the backend's place

	values generated.Ticket
	plan   *generated.Plan
}

// portals is those of a transaction. Nearly all have only the unnamed one.
type portals struct {
	unnamed portal // its st is nil if there is none
	named   map[string]*portal
}

func (ps *portals) get(name []byte) *portal {
	if len(name) > 0 {
		return ps.named[string(session.Truncate(name))]
	} else if ps.unnamed.st == nil {
		return nil
	}
	return &ps.unnamed
}

func (ps *portals) put(name []byte, p portal) {
	if len(name) == 0 {
		ps.unnamed = p
		return
	}
	if ps.named == nil {
		ps.named = map[string]*portal{}
	}
	ps.named[string(session.Truncate(name))] = new(p)
}

func (ps *portals) remove(name []byte) {
	if delete(ps.named, string(session.Truncate(name))); len(name) == 0 {
		ps.unnamed = portal{}
	}
}

// size is the memory that the named ones hold. A statement may be closed or replaced, and live on in a portal.
func (ps *portals) size() (n int) {
	const fixed = 192
	counted := map[*session.Statement]bool{}
	for _, p := range ps.named {
		if n += fixed + len(p.bind) + len(p.delegated); !counted[p.st] {
			n, counted[p.st] = n+p.st.Size(), true
		}
	}
	return n
}

func (ps *portals) empty() bool { return ps.unnamed.st == nil && len(ps.named) == 0 }

// local returns the portal that no backend knows, if there is one. Only the unnamed one can be.
func (ps *portals) local() portals {
	if ps.unnamed.local {
		return portals{unnamed: ps.unnamed}
	}
	return portals{}
}

// readsItsBind reports whether that may name a setting, a lock or a notification, be free text, or ask for a cursor's rows.
func readsItsBind(st *effects.Statement) bool {
	return len(st.Sets) > 0 || st.Flags&effects.SessionLock != 0 || st.Needs&effects.Notifies != 0 || st.Fetches || st.Splices
}

package relay

import (
	"encoding/binary"
	"slices"

	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// PL/pgSQL checks USAGE on the schema of a variable's type only at a backend's first call, and DISCARD PLANS does not undo that.
// So before such code runs where another role may have compiled it, the backend is asked whether this one has
// the right too. If not, the session moves to a backend on which the server makes the check.

var (
	sqlClosedSchemas        = session.Own(probe.ClosedSchemas, exchange.OIDText)
	sqlClosedSchemasByLists = session.Own(probe.ClosedSchemasByLists, exchange.OIDText)
)

// schemaUse is a backend's part in that.
type schemaUse struct {
	by map[uint32]choice // who may have passed the check of each schema

	asked  []uint64 // the hashes of the TypeRights of the statements that are about to be sent
	closed []uint32 // the answers
}

// schemaRights is the rights that a class's roles, and those that their functions switch to, have been seen to have.
type schemaRights struct {
	asOf    effects.Version
	granted map[schemaRight]bool
}

type schemaRight struct{ role, needs uint64 }

func setsRole(st effects.Statement) bool {
	return slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return session.Identity(set.Name) || set.Param != 0 })
}

// checkSchemaRights follows the checkout, which gives the backend the session's role.
func (s *Session) checkSchemaRights(stmts []effects.Statement, bind []byte) step {
	const most = 4096
	var declaring []*effects.Statement
	for i := range stmts {
		if st := &stmts[i]; st.TypeRights != nil && !s.w.skips(st) && !effects.IsBare(st) && (bind == nil || len(bind) > 0) {
			declaring = append(declaring, st)
		}
	}
	if s.w.Status() == wire.Failed {
		s.backend.plans.schemas.asked = nil // the question may have been skipped
	}
	if declaring == nil {
		return step{}
	}
	use, rights, who := &s.backend.plans.schemas, &s.class.rights, s.backend.plans.present(s, ofRole)
	if slices.ContainsFunc(stmts, setsRole) {
		who = unknownChoice
	}
	if now := s.class.db.analyzer.Version(); rights.asOf != now || rights.granted == nil {
		*rights = schemaRights{now, map[schemaRight]bool{}}
	}
	passedByAnother := func(schema uint32) bool {
		by := use.by[schema]
		return !by.isFreeFor(s)
	}
	var doubted []*effects.TypeRights
	for _, st := range declaring {
		right := schemaRight{who, st.TypeRights.Hash}
		switch {
		case rights.granted[right] || !slices.ContainsFunc(st.TypeSchemas, passedByAnother):
		case !slices.Contains(use.asked, right.needs):
			doubted = append(doubted, st.TypeRights)
		case slices.ContainsFunc(use.closed, passedByAnother):
			use.asked = nil
			return s.needsFreshBackend(errCompiledForAnother)
		case who != unknownChoice && use.closed == nil:
			bounded.Put(rights.granted, most, right, true)
		}
	}
	if doubted != nil && (s.w.seat != alone || s.w.joined > 0) {
		return step{kind: restartUnstacked}
	}
	if use.asked == nil {
		use.closed = nil
	}
	if doubted != nil {
		question := sqlClosedSchemas
		if !s.class.db.analyzer.TellsChanges() {
			question = sqlClosedSchemasByLists
		}
		s.runAheadOf(stmts, func(role exchange.Role) {
			for _, needs := range doubted {
				if !slices.Contains(use.asked, needs.Hash) {
					use.asked = append(use.asked, needs.Hash)
					s.run(question, role, needs.Lists).reads = exchange.SchemaClosed
				}
			}
		})
		return waitUntil(forReplies)
	}
	if use.asked = nil; use.by == nil {
		use.by = map[uint32]choice{}
	}
	for _, st := range declaring {
		for _, schema := range st.TypeSchemas {
			by := use.by[schema]
			by.note(s, unknownChoice)
			use.by[schema] = by
		}
	}
	return step{}
}

func (u *schemaUse) gotClosed(oid []byte) {
	if len(oid) == 4 {
		u.closed = append(u.closed, binary.BigEndian.Uint32(oid))
	}
}

// needsFreshBackend moves the transaction to a backend that has run no other session's code, or else the session's next.
func (s *Session) needsFreshBackend(refusal *wire.Error) step {
	if s.compilesAnew = true; s.movable() {
		return restartWith(needs{})
	}
	return refuseWith(refusal)
}

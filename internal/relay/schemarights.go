package relay

import (
	"encoding/binary"
	"slices"
	"strconv"

	"holdfast/internal/effects"
	"holdfast/internal/probe"
	"holdfast/internal/session"
	"holdfast/internal/wire"
)

// PL/pgSQL checks USAGE on the schema of a variable's type only at a backend's first call, and DISCARD PLANS does not undo that.
// So before such code runs where another role may have compiled it, the backend is asked whether this one has
// the right too. If not, the session moves to a backend on which the server makes the check.

var sqlClosedSchemas = session.Own(probe.ClosedSchemas, oidText)

// schemaUse is a backend's part in that.
type schemaUse struct {
	by map[uint32]choice // who may have passed the check of each schema

	asked  []uint32 // for the statements that are about to be sent
	closed []uint32 // the answer
}

// schemaRights is the rights that a class's roles have been seen to have.
type schemaRights struct {
	asOf    effects.Version
	granted map[schemaRight]bool
}

type schemaRight struct {
	role   uint64
	schema uint32
}

func setsRole(st effects.Statement) bool {
	return slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return session.Identity(set.Name) || set.Param != 0 })
}

// checkSchemaRights follows the checkout, which gives the backend the session's role.
func (s *Session) checkSchemaRights(stmts []effects.Statement, bind []byte) step {
	const most = 4096
	var schemas []effects.TypeSchema
	for i := range stmts {
		if st := &stmts[i]; !s.w.skips(st) && !isBare(st) && (bind == nil || len(bind) > 0) {
			schemas = append(schemas, st.TypeSchemas...)
		}
	}
	if s.w.status == wire.Failed {
		s.backend.plans.schemas.asked = nil // the question may have been skipped
	}
	if schemas == nil {
		return step{}
	}
	use, rights, who := &s.backend.plans.schemas, &s.class.rights, s.backend.plans.present(s, ofRole)
	if slices.ContainsFunc(stmts, setsRole) {
		who = unknownChoice
	}
	if now := s.class.db.analyzer.Version(); rights.asOf != now || rights.granted == nil {
		*rights = schemaRights{now, map[schemaRight]bool{}}
	}
	var doubted []uint32
	var list []byte
	for _, schema := range schemas {
		by, right := use.by[schema.OID], schemaRight{who, schema.OID}
		switch {
		case !schema.Caller || by.isFreeFor(s) || rights.granted[right]:
		case !slices.Contains(use.asked, schema.OID):
			doubted, list = append(doubted, schema.OID), strconv.AppendUint(append(list, ','), uint64(schema.OID), 10)
		case slices.Contains(use.closed, schema.OID):
			use.asked = nil
			return s.needsFreshBackend(errCompiledForAnother)
		case who != unknownChoice:
			remember(rights.granted, most, right, true)
		}
	}
	if doubted != nil && (s.w.seat != alone || s.w.joined > 0) {
		return step{kind: restartUnstacked}
	}
	if use.asked == nil {
		use.closed = nil
	}
	if doubted != nil {
		use.asked = append(use.asked, doubted...)
		s.runAheadOf(stmts, func(role role) { s.run(sqlClosedSchemas, role, list[1:]).reads = schemaClosed })
		return waitUntil(forReplies)
	}
	if use.asked = nil; use.by == nil {
		use.by = map[uint32]choice{}
	}
	for _, schema := range schemas {
		by := use.by[schema.OID]
		by.note(s, unknownChoice)
		use.by[schema.OID] = by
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

package reuse

import (
	"encoding/binary"
	"slices"

	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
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
	by map[uint32]Choice // who may have passed the check of each schema

	asked  []uint64 // the hashes of the TypeRights of the statements that are about to be sent
	closed []uint32 // the answers
}

// schemaRights is the rights that a class's roles, and those that their functions switch to, have been seen to have.
type schemaRights struct {
	asOf    effects.Version
	granted map[schemaRight]bool
}

type schemaRight struct{ role, needs uint64 }

// SetsRole reports whether a statement may change who the session is.
func SetsRole(st effects.Statement) bool {
	return slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return session.Identity(set.Name) || set.Param != 0 })
}

// NeedRights reports whether statements run code that has such variables.
func NeedRights(stmts []effects.Statement) bool {
	for i := range stmts {
		if stmts[i].TypeRights != nil {
			return true
		}
	}
	return false
}

// CheckSchemaRights follows the checkout, which gives the backend the session's role.
// It may return lists of rights, for each of which RightsQuestion must be sent. stacked says that other requests share the backend.
func (b *Backend) CheckSchemaRights(r *Request, stmts []effects.Statement, bind []byte, stacked bool) (_ flow.Step, lists [][]byte) {
	const most = 4096
	var declaring []*effects.Statement
	for i := range stmts {
		if st := &stmts[i]; st.TypeRights != nil && !r.Source.Skips(st) && !effects.IsBare(st) && (bind == nil || len(bind) > 0) {
			declaring = append(declaring, st)
		}
	}
	if r.Failed {
		b.plans.schemas.asked = nil // the question may have been skipped
	}
	if declaring == nil {
		return flow.Step{}, nil
	}
	use, rights, who := &b.plans.schemas, &r.Class.rights, b.plans.present(r, ofRole)
	if slices.ContainsFunc(stmts, SetsRole) {
		who = UnknownChoice
	}
	if now := r.Analyzer.Version(); rights.asOf != now || rights.granted == nil {
		*rights = schemaRights{now, map[schemaRight]bool{}}
	}
	passedByAnother := func(schema uint32) bool {
		by := use.by[schema]
		return !by.IsFreeFor(r.User)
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
			return r.NeedsFreshBackend(errCompiledForAnother), nil
		case who != UnknownChoice && use.closed == nil:
			bounded.Put(rights.granted, most, right, true)
		}
	}
	if doubted != nil && stacked {
		return flow.Step{Kind: flow.RestartUnstacked}, nil
	}
	if use.asked == nil {
		use.closed = nil
	}
	if doubted != nil {
		for _, needs := range doubted {
			if !slices.Contains(use.asked, needs.Hash) {
				use.asked, lists = append(use.asked, needs.Hash), append(lists, needs.Lists)
			}
		}
		return flow.WaitUntil(flow.ForReplies), lists
	}
	if use.asked = nil; use.by == nil {
		use.by = map[uint32]Choice{}
	}
	for _, st := range declaring {
		for _, schema := range st.TypeSchemas {
			by := use.by[schema]
			by.Note(r.User, UnknownChoice)
			use.by[schema] = by
		}
	}
	return flow.Step{}, nil
}

// RightsQuestion returns the statement that finds the schemas which are closed to the session.
func RightsQuestion(a *effects.Analyzer) *session.Statement {
	if a.TellsChanges() {
		return sqlClosedSchemas
	}
	return sqlClosedSchemasByLists
}

// GotClosedSchema takes a row of its answer.
func (b *Backend) GotClosedSchema(oid []byte) {
	if u := &b.plans.schemas; len(oid) == 4 {
		u.closed = append(u.closed, binary.BigEndian.Uint32(oid))
	}
}

package relay

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/frontend"
	"holdfast/internal/proxy/relay/script"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// A backend has most statements under aliases, and some of other sessions under their own names. Code that
// goes by those names is first given a backend that has the session's, and what it leaves is then read back.

var (
	sqlStatements = session.Own(probe.Statements, exchange.OIDText)
	// sqlSentinel is never run. Only DEALLOCATE ALL makes it go.
	sqlSentinel = session.Own("-- sentinel")
)

// nobodys stands for whatever a backend may have under a client's name. It is closed before any code or SQL can name it.
var nobodys = new(session.Statement)

// mayStillHave follows a message about a statement that has failed, or that the server has skipped.
func (b *Backend) mayStillHave(name string) {
	if name != "" && !frontend.Reserved([]byte(name)) {
		b.statements[name] = &prepared{st: nobodys, doubted: true}
	}
}

type namedStatement struct {
	name string
	st   *session.Statement
}

// namedStatements lists the session's, oldest first. The result is never nil.
func (s *Session) namedStatements() []namedStatement {
	list := make([]namedStatement, 0, s.statements.Len())
	for name, st := range s.statements.Named() {
		list = append(list, namedStatement{name, st})
	}
	slices.SortFunc(list, func(a, b namedStatement) int {
		return cmp.Or(cmp.Compare(a.st.Made, b.st.Made), cmp.Compare(a.name, b.name))
	})
	return list
}

// describeStatements gives the rows of pg_prepared_statements, for its stand-in.
func (s *Session) describeStatements() []map[string]any {
	rows := []map[string]any{}
	for _, n := range s.namedStatements() {
		st := n.st
		row := map[string]any{
			"name": inHex(n.name), "statement": inHex(st.Written()), "encoding": st.Parsed.Lexing.Encoding, "from_sql": st.SQL,
			"prepare_time": time.UnixMicro(st.Made).UTC(), "alias": st.Alias,
		}
		if st.Within != nil {
			row["statement"] = inHex(st.Within)
		}
		if p := s.backend.statements[n.name]; p != nil && p.st == st {
			row["alias"] = n.name
		}
		if st.Types != nil {
			row["parameter_types"] = st.ParameterTypes()
		}
		if st.Shape != 0 {
			row["result_types"] = st.ResultTypes()
		}
		rows = append(rows, row)
	}
	return rows
}

// exposeStatements comes ahead of code that is known to use statements' names, or may change what they stand for.
func (s *Session) exposeStatements(uses, changes bool) {
	b := s.backend
	for name, p := range b.statements {
		if p.st != nil && p.st != s.statements.Get([]byte(name)) || uses && p.st == nil && !changes {
			delete(b.statements, name)
			s.sendClose('S', name, exchange.Support)
		}
	}
	if !uses && s.statements.Len() == 0 {
		return
	}
	own := s.namedStatements()
	for i := 0; uses && i < len(own); i++ {
		s.mirror(own[i].name)
	}
	if changes {
		s.ensure(sqlSentinel, exchange.Support)
		s.w.exposed = own
	}
}

// relistStatements asks what has become of the exposed statements.
func (s *Session) relistStatements(role exchange.Role) {
	if s.w.exposed != nil {
		s.run(sqlStatements, role, []byte(sqlSentinel.Alias)).readAs(exchange.StatementList)
	}
}

// parseStatements returns the texts in an answer, by name.
func parseStatements(list []byte) map[string][]byte {
	listed := map[string][]byte{}
	for entry := range strings.FieldsSeq(string(list)) {
		name, source, _ := strings.Cut(entry, ":")
		key, _ := hex.DecodeString(name)
		listed[string(key)], _ = hex.DecodeString(source)
	}
	return listed
}

// gotStatements takes the answer.
func (s *Session) gotStatements(list []byte) {
	w, b, listed := s.w, s.backend, parseStatements(list)
	_, someLeft := listed[sqlSentinel.Alias]
	for _, n := range w.exposed {
		p := b.statements[n.name]
		mirrored := p != nil && p.st == n.st
		if _, has := listed[n.name]; has && mirrored {
			p.doubted = false
		} else if (mirrored || !someLeft) && s.statements.Get([]byte(n.name)) == n.st {
			delete(b.statements, n.name)
			s.statements.Put(n.name, nil)
		}
	}
	w.exposed = nil
	s.adoptStatements(listed)
}

// adoptStatements gives the session those that its code has prepared. Only those have a text in the answer.
func (s *Session) adoptStatements(listed map[string][]byte) {
	b, lexing := s.backend, s.reported().Lexing
	for name, source := range listed {
		text, known := effects.FindPrepare(source, name, lexing), s.statements.Get([]byte(name))
		if p := b.statements[name]; text == nil || p != nil && p.st != known ||
			known != nil && known.SQL && bytes.Equal(text, effects.FindPrepare(known.Text, name, lexing)) {
			continue
		}
		st := &session.Statement{Text: text, Within: source, SQL: true, Parsed: s.reported(), Query: script.UnknownCall, Made: s.r.world.Clock().UnixMicro()}
		s.statements.Put(name, st)
		s.keepUnderOwnName(name, st)
	}
}

// withOwnName gives an error about a Bind the client's name for the statement, in place of its alias.
// unnamed is that name, if the backend had it under none.
func (s *Session) withOwnName(msg []byte, unnamed string) []byte {
	text := wire.Field(msg, 'M')
	if unnamed != "" {
		return wire.ReplaceField(msg, 'M', strings.Replace(string(text), `""`, `"`+unnamed+`"`, 1))
	}
	if !bytes.Contains(text, []byte(session.ReservedPrefix)) {
		return msg
	}
	for _, n := range s.namedStatements() {
		if n.st.Alias != "" && bytes.Contains(text, []byte(n.st.Alias)) {
			return wire.ReplaceField(msg, 'M', strings.Replace(string(text), n.st.Alias, n.name, 1))
		}
	}
	return msg
}

package prepared

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"slices"
	"strings"
	"time"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/script"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A backend has most statements under aliases, and some of other sessions under their own names. Code that
// goes by those names is first given a backend that has the session's, and what it leaves is then read back.

// Sentinel is never run. Only DEALLOCATE ALL makes it go.
var Sentinel = session.Own("-- sentinel")

// Exposed is a session's statements, as they were before code that may change them.
type Exposed struct{ list []namedStatement }

// Any reports whether such code has run since they were last read back.
func (e *Exposed) Any() bool { return e.list != nil }

// Take comes ahead of it, and behind the Sentinel.
func (e *Exposed) Take(own *session.Statements) { e.list = byAge(own) }

// Forget says that they have been read back, or that the code has not run.
func (e *Exposed) Forget() { e.list = nil }

// Expose comes ahead of code that is known to use statements' names, or may change what they stand for.
func (b *Set) Expose(to Link, own *session.Statements, exposed *Exposed, uses, changes bool) {
	for name, p := range b.byName {
		if p.st != nil && p.st != own.Get([]byte(name)) || uses && p.st == nil && !changes {
			delete(b.byName, name)
			to.Close(name, exchange.Support)
		}
	}
	if !uses && own.Len() == 0 {
		return
	}
	list := byAge(own)
	for i := 0; uses && i < len(list); i++ {
		b.Mirror(to, list[i].name, list[i].st)
	}
	if changes {
		b.Ensure(to, Sentinel, exchange.Support)
		exposed.list = list
	}
}

type namedStatement struct {
	name string
	st   *session.Statement
}

// byAge lists a session's, oldest first. The result is never nil.
func byAge(own *session.Statements) []namedStatement {
	list := make([]namedStatement, 0, own.Len())
	for name, st := range own.Named() {
		list = append(list, namedStatement{name, st})
	}
	slices.SortFunc(list, func(a, b namedStatement) int {
		return cmp.Or(cmp.Compare(a.st.Made, b.st.Made), cmp.Compare(a.name, b.name))
	})
	return list
}

// Rows gives the rows of pg_prepared_statements, for its stand-in.
func (b *Set) Rows(own *session.Statements) []map[string]any {
	rows := []map[string]any{}
	for _, n := range byAge(own) {
		st := n.st
		row := map[string]any{
			"name": hex.EncodeToString([]byte(n.name)), "statement": hex.EncodeToString(st.Written()), "encoding": st.Parsed.Lexing.Encoding, "from_sql": st.SQL,
			"prepare_time": time.UnixMicro(st.Made).UTC(), "alias": st.Alias,
		}
		if st.Within != nil {
			row["statement"] = hex.EncodeToString(st.Within)
		}
		if p := b.byName[n.name]; p != nil && p.st == st {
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

// ParseList returns the texts in an answer, by name.
func ParseList(list []byte) map[string][]byte {
	listed := map[string][]byte{}
	for entry := range strings.FieldsSeq(string(list)) {
		name, source, _ := strings.Cut(entry, ":")
		key, _ := hex.DecodeString(name)
		listed[string(key)], _ = hex.DecodeString(source)
	}
	return listed
}

// GotList takes the answer to probe.Statements. The session has those parameters.
func (b *Set) GotList(to Link, list []byte, exposed *Exposed, own *session.Statements, params *session.Parameters) {
	listed := ParseList(list)
	_, someLeft := listed[Sentinel.Alias]
	for _, n := range exposed.list {
		p := b.byName[n.name]
		mirrored := p != nil && p.st == n.st
		if _, has := listed[n.name]; has && mirrored {
			p.doubted = false
		} else if (mirrored || !someLeft) && own.Get([]byte(n.name)) == n.st {
			delete(b.byName, n.name)
			own.Put(n.name, nil)
		}
	}
	exposed.Forget()
	b.adopt(to, listed, own, params)
}

// adopt gives the session those that its code has prepared. Only those have a text in the answer.
func (b *Set) adopt(to Link, listed map[string][]byte, own *session.Statements, params *session.Parameters) {
	lexing := params.Lexing
	for name, source := range listed {
		text, known := effects.FindPrepare(source, name, lexing), own.Get([]byte(name))
		if p := b.byName[name]; text == nil || p != nil && p.st != known ||
			known != nil && known.SQL && bytes.Equal(text, effects.FindPrepare(known.Text, name, lexing)) {
			continue
		}
		_, _, now := to.Stamp()
		st := &session.Statement{Text: text, Within: source, SQL: true, Parsed: params, Query: script.UnknownCall, Made: now}
		own.Put(name, st)
		b.KeepUnderOwnName(to, name, st)
	}
}

// WithOwnName gives an error about a Bind the client's name for the statement, in place of its alias.
// unnamed is that name, if the backend had it under none.
func WithOwnName(own *session.Statements, msg []byte, unnamed string) []byte {
	text := wire.Field(msg, 'M')
	if unnamed != "" {
		return wire.ReplaceField(msg, 'M', strings.Replace(string(text), `""`, `"`+unnamed+`"`, 1))
	}
	if !bytes.Contains(text, []byte(session.ReservedPrefix)) {
		return msg
	}
	for _, n := range byAge(own) {
		if n.st.Alias != "" && bytes.Contains(text, []byte(n.st.Alias)) {
			return wire.ReplaceField(msg, 'M', strings.Replace(string(text), n.st.Alias, n.name, 1))
		}
	}
	return msg
}

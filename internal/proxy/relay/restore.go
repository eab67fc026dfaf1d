package relay

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/proxy/relay/setbatch"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// The proxy follows a RESET with the value from the startup packet. A query would take the snapshot, which the
// client's RESET has not. So SET does it, unless that would spell the value otherwise, or put a custom
// setting's in a statement's text: it may be a secret. If the client could tell that a query has done it instead, the
// transaction starts over on backends that log in with the value. If it could not start over, the value is put back with its first query.
// A rollback to a savepoint from before that makes it due again.

// restoration is what an attempt knows of that.
type restoration struct {
	queried  bool           // its client has sent a statement for which the server takes the snapshot
	early    []string       // the settings that a query has put back before that
	putOff   []startupValue // and those that are still to be put back
	putOffAt []putOffAt     // the same, at the savepoints that had some

	used         bool // it has sent another statement than FETCH or MOVE
	fetchedEarly bool // a query has written out the rows of a kept cursor, ahead of the snapshot
}

type startupValue struct {
	name, value string
	local       bool
	masked      bool // a local value has been set on top of it
}

type putOffAt struct {
	mark   int // in the delta, just after the savepoint
	values []startupValue
}

// setAgain puts a value from the startup packet back after a RESET.
func (s *Session) setAgain(name, value string, local bool) {
	w := s.w
	if s.logsInWith(name, value) {
		return // the backend has gone back to it
	}
	if w.snapshotTaken || !w.HasBlock() && w.Script.Active() && !w.Script.Unfinished() || s.class.db.Analyzer().Builtin() {
		s.set(name, &value, local, exchange.Support)
		return
	}
	command, exact := setCommand(name, value, local)
	mayWait := !w.queried && !s.mayStartOver() && (w.HasBlock() || w.snapshot)
	switch secret := outline.IsCustom(name) && !s.class.db.Analyzer().OfModule(name); {
	case exact && !outline.IsCustom(name):
		s.run(s.r.control(command), exchange.Support)
	case mayWait && secret && w.HasBlock():
		w.putOff = append(w.putOff, startupValue{name: name, value: value, local: local})
	case mayWait && !secret && command != nil:
		s.backend.reuse.Define(name)
		s.run(&session.Statement{Text: command, Types: noParameters}, exchange.Support) // which no backend keeps
		s.run(sqlNothing, exchange.Support)                                             // and pg_stat_activity does not go on showing
	default:
		s.set(name, &value, local, exchange.Support)
		w.noteEarly(name)
	}
}

func (r *restoration) noteEarly(name string) {
	if !r.queried && !slices.Contains(r.early, name) {
		r.early = append(r.early, name)
	}
}

// putBackBefore sends what has been put off, unless the statements can do without it. A mere Parse need not take the snapshot.
func (s *Session) putBackBefore(stmts []effects.Statement, onlyParsed bool) {
	switch w := s.w; {
	case w.putOff == nil:
	case w.Status() == wire.Failed:
		w.putOff = nil // any rollback goes by putOffAt
	case slices.ContainsFunc(stmts, func(st effects.Statement) bool { return !w.mayOvertake(&st, onlyParsed) }):
		if !effects.AnyQuery(stmts) {
			for _, v := range w.putOff {
				w.noteEarly(v.name)
			}
		}
		s.putBackByQuery()
	}
}

// mayOvertake reports whether it makes no difference if the values are put back after a statement.
func (r *restoration) mayOvertake(st *effects.Statement, onlyParsed bool) bool {
	mayBePutOff := func(get effects.Setting) bool {
		return get.Computed || get.Param != 0 || !effects.IsASCII(get.Name) || slices.ContainsFunc(r.putOff, func(v startupValue) bool { return v.name == get.Name })
	}
	switch {
	case st.Kind == effects.Savepoint, st.Kind == effects.Release, st.Kind == effects.RollbackTo,
		st.Kind == effects.Listen, st.Kind == effects.Unlisten, st.Kind == effects.Begin, st.Kind == effects.StartTransaction:
		return true
	case st.IsFetch:
		return !r.queried // so its cursor is a held one, whose query has run
	case st.RunsCode || slices.ContainsFunc(st.Gets, mayBePutOff):
		return false
	}
	return onlyParsed || effects.IsBare(st) && !st.SetsAny && st.Flags&(effects.ReadsAnySetting|effects.Opaque) == 0 &&
		!slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return !effects.IsASCII(set.Name) })
}

// notePutOff follows a statement that is being executed, and may have overtaken the values.
func (w *work) notePutOff(st *effects.Statement) {
	if st.Kind == effects.Savepoint {
		mark := w.delta.Len()
		if w.putOffAt = slices.DeleteFunc(w.putOffAt, func(at putOffAt) bool { return at.mark >= mark }); w.putOff != nil {
			w.putOffAt = append(w.putOffAt, putOffAt{mark, slices.Clone(w.putOff)})
		}
	}
	var left []startupValue
	for _, v := range w.putOff {
		replaced := st.Flags&effects.ResetsAll != 0
		for _, set := range st.Sets {
			if set.Name == v.name {
				replaced, v.masked = replaced || v.local || !set.Local, true
			}
		}
		if !replaced {
			left = append(left, v)
		}
	}
	w.putOff = left
}

// putOffAgain follows a rollback to a savepoint.
func (w *work) putOffAgain() {
	w.putOff = nil
	if i := slices.IndexFunc(w.putOffAt, func(at putOffAt) bool { return at.mark == w.delta.Len() }); i >= 0 {
		w.putOff = slices.Clone(w.putOffAt[i].values)
	}
}

func (s *Session) putBackByQuery() {
	for _, v := range s.w.putOff {
		if v.masked {
			setbatch.Copy((*sender)(s), keptPrefix+v.name, v.name)
		}
		if s.set(v.name, &v.value, v.local, exchange.Support); v.masked {
			setbatch.Copy((*sender)(s), v.name, keptPrefix+v.name)
		}
	}
	s.w.putOff = nil
}

// checkSnapshot starts the transaction over before its client could tell that a query has put a value back, or before it no longer can.
func (s *Session) checkSnapshot(stmts []effects.Statement) step {
	w := s.w
	if next := s.checkFetchedEarly(); next.kind != proceed && effects.AnyQuery(stmts) {
		return next
	}
	if w.early == nil || w.queried || w.Status() == wire.Failed {
		return step{}
	}
	// A client that has had no reply cannot tell when within its request the snapshot was taken.
	tells := w.snapshot && w.journal.Told() && effects.AnyQuery(stmts) ||
		slices.ContainsFunc(stmts, func(st effects.Statement) bool { return precedesSnapshot(&st) })
	switch {
	case s.mayStartOver() && (tells || !effects.AnyQuery(stmts) && effects.AnyOf(stmts, markable|effects.Holds)):
		return restartWith(reuse.Needs{Startup: w.early})
	case tells && s.pin != 0:
		return refuseWith(errSnapshotTaken)
	case tells:
		return giveUpWith(errSnapshotTaken)
	}
	return step{}
}

var errSnapshotTaken = failure.Explained(failure.Because(replay.BackendUnfit, failure.New(failure.CodeSerialization, "the snapshot has been taken too early")),
	"A query has put back a setting from the startup packet after RESET, and the transaction cannot start over.", "Reset it before the transaction.")

func (s *Session) mayStartOver() bool {
	return s.movable() && s.w.flags&markable == 0 && !s.w.journal.Dropped()
}

// listEntry matches a name of a list, as the server splits it.
var listEntry = regexp.MustCompile(`"(?:[^"]|"")*"|[^\s,]+`)

// setCommand returns the SET that gives a setting a value, if there is one. exact says that the server then also spells it so.
func setCommand(name, value string, local bool) (command []byte, exact bool) {
	const longestName = 63
	parts := strings.Split(name, ".")
	if !effects.IsASCII(name) || strings.Contains(name, `"`) || slices.ContainsFunc(parts, func(part string) bool { return len(part) > longestName }) {
		return nil, false
	}
	values, exact := []string{value}, true
	if isFiles := strings.HasSuffix(name, "_libraries"); len(parts) == 1 && (isFiles || name == "search_path" || name == "temp_tablespaces") {
		values = listEntry.FindAllString(value, -1)
		exact = plainList.MatchString(value) && !slices.ContainsFunc(values, effects.NeedsQuotes)
		for i, entry := range values {
			if len(entry) > 1 && entry[0] == '"' {
				values[i] = strings.ReplaceAll(entry[1:len(entry)-1], `""`, `"`)
			} else if !isFiles {
				values[i] = effects.LowerASCII(entry)
			}
		}
	}
	scope := "SESSION"
	if local {
		scope = "LOCAL"
	}
	for i := range values {
		values[i] = escaped(values[i])
	}
	return fmt.Appendf(nil, `SET %s "%s" = E'%s'`, scope, strings.Join(parts, `"."`), strings.Join(values, "', E'")), exact
}

// plainList is one that the server spells in the same way, unless a name in it needs quotes.
var plainList = regexp.MustCompile(`^[a-z_][a-z0-9_]{0,62}(, [a-z_][a-z0-9_]{0,62})*$`)

// escaped gives the inside of an E'...' constant with these bytes of the database's encoding, whatever the client's is.
func escaped(value string) string {
	var text []byte
	for _, c := range []byte(value) {
		if c < ' ' || c > '~' || c == '\'' || c == '\\' {
			text = fmt.Appendf(text, `\x%02x`, c)
		} else {
			text = append(text, c)
		}
	}
	return string(text)
}

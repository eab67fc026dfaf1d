package relay

import (
	"slices"
	"strings"
	"time"

	"holdfast/internal/effects"
	"holdfast/internal/session"
	"holdfast/internal/wire"
)

// The proxy never works out what a SET does. It notes which names a
// transaction may change and reads their values back once it has committed,
// which leaves rollback, SET LOCAL and the spelling of values to the server.
//
// A custom setting can only matter to a statement that reads it, so a backend
// is given one only then. It never keeps another session's value, though.

// eagerSettings is the settings that a backend must have for any statement.
type eagerSettings struct {
	session.Settings
	analyzer    *effects.Analyzer // by whose word the others can wait
	idleTimeout time.Duration
	context     uint64 // identifies those that can affect how text is parsed
	agreed      uint64 // identifies a backend's parameters and the client's that differed only by these
	schemas     uint32 // identifies the search path, as far as it names schemas that exist
	isolation   effects.Isolation
}

func (s *Session) eagerSettings() *eagerSettings {
	if a := s.class.db.analyzer; s.eager.analyzer != a {
		eager := s.settings.Only(func(name string) bool { return !strings.Contains(name, ".") || !a.Inert(name) })
		eager.Pack()
		// The server plans a statement again if the path leads to other schemas than
		// last time. So sessions share statements when theirs lead to the same.
		parsing, schemas := eager.Only(affectsParsing), uint64(0)
		if path, has := parsing.Get("search_path"); has {
			path = a.KnownSchemas(path)
			parsing.Set("search_path", path)
			schemas = session.HashPair("search_path", path)
		}
		timeout, _ := eager.Get("idle_session_timeout")
		s.eager = eagerSettings{Settings: eager, analyzer: a, idleTimeout: parseTimeout(timeout), context: parsing.Hash(), schemas: uint32(schemas)}
		if level, has := eager.Get("default_transaction_isolation"); has && isSnapshot(level) {
			s.eager.isolation = effects.Snapshot
		} else if has {
			s.eager.isolation = effects.ReadCommitted
		}
	}
	return &s.eager
}

func affectsParsing(name string) bool {
	switch name {
	case "search_path", "role", "session_authorization", "datestyle", "intervalstyle", "timezone", "timezone_abbreviations",
		"client_encoding", "standard_conforming_strings", "backslash_quote", "transform_null_equals", "array_nulls",
		"lc_monetary", "xmloption":
		return true
	}
	return false
}

// changeKind is a kind of event in a transaction that a rollback undoes.
type changeKind uint8

const (
	lent      changeKind = iota // the proxy gave the backend the session's value
	lentAll                     // the same, for every setting
	assigned                    // the client may have changed it
	localized                   // the same, until the end of the transaction
	unsure                      // an assigned change may have been a localized one
	resetAll
	savepoint
	listened
	unlistened
)

type change struct {
	kind changeKind
	name string
}

// changed reports whether the transaction has made a change since any RESET ALL.
func (w *work) changed(kind changeKind, name string) bool {
	for _, c := range slices.Backward(w.changes) {
		if c.kind == kind && c.name == name {
			return true
		}
		if c.kind == resetAll {
			break
		}
	}
	return false
}

func (w *work) hasSavepoint() bool {
	return slices.ContainsFunc(w.changes, func(c change) bool { return c.kind == savepoint && c.name != "" })
}

func (w *work) addChange(kind changeKind, name string) {
	if !w.changed(kind, name) {
		w.changes = append(w.changes, change{kind, name})
	}
}

// changedParsing reports whether the transaction may have changed how text is parsed.
func (s *Session) changedParsing() bool {
	return slices.ContainsFunc(s.w.changes, func(c change) bool {
		return c.kind == resetAll || (c.kind == assigned || c.kind == localized) && affectsParsing(c.name)
	})
}

// followSavepoint keeps the changes in step with a savepoint command that has
// succeeded. SAVEPOINT has left its mark when it was sent.
func (s *Session) followSavepoint(st *effects.Statement, sentAt int) {
	w := s.w
	if st.Kind == effects.Savepoint {
		return
	}
	at := min(sentAt, len(w.changes)) - 1
	for at >= 0 && w.changes[at] != (change{savepoint, st.Name}) {
		at--
	}
	if at < 0 {
		return
	}
	if st.Kind == effects.RollbackTo {
		w.changes, w.aborted = w.changes[:at+1], false
		return
	}
	for i := at; i < sentAt; i++ {
		if w.changes[i].kind == savepoint {
			w.changes[i].name = "" // no savepoint can have this name
		}
	}
	for last := len(w.changes) - 1; last >= 0 && w.pending <= 1 && w.changes[last] == (change{savepoint, ""}); last-- {
		w.changes = w.changes[:last]
	}
}

// notYetBound stands for the Bind of a statement that is only being prepared or described.
var notYetBound = []byte{}

// settingName returns the name of a setting, which may be a bound value.
func settingName(set effects.Setting, bind []byte) (name string, known bool) {
	if set.Param == 0 {
		return set.Name, true
	}
	if len(bind) == 0 {
		return "", bind != nil
	}
	value, _ := boundValue(bind, set.Param)
	return strings.ToLower(string(value)), true
}

// boundValue returns a parameter, counted from 1, or nil if the Bind will fail for lack of it.
func boundValue(bind []byte, param int) (value []byte, binary bool) {
	values := parameters(bind)
	if param > values.Uint16() {
		return nil, false
	}
	for range param - 1 {
		values.Value()
	}
	formats := wire.Body(bind)
	formats.String()
	formats.String()
	for range min(formats.Uint16(), param) {
		binary = formats.Uint16() != 0
	}
	return values.Value(), binary
}

// withBoundScope settles whether a change is local, if a bound value plainly says.
func withBoundScope(set effects.Setting, bind []byte) effects.Setting {
	if set.Local || set.LocalParam == 0 || len(bind) == 0 {
		return set
	}
	switch value, binary := boundValue(bind, set.LocalParam); {
	case binary && len(value) == 1 && value[0] <= 1:
		set.Local, set.MayBeLocal = value[0] == 1, false
	case !binary && slices.Contains([]string{"t", "true", "f", "false"}, string(value)):
		set.Local, set.MayBeLocal = value[0] == 't', false
	}
	return set
}

// noteSettings records the names that a statement may change.
func (s *Session) noteSettings(st *effects.Statement, bind []byte) {
	w := s.w
	if st.Kind == effects.Savepoint {
		w.changes = append(w.changes, change{savepoint, st.Name})
	}
	if st.Flags&effects.ResetsAll != 0 && st.Kind != effects.DiscardAll {
		w.changes, w.unreported = append(w.changes, change{kind: resetAll}), true
	}
	for _, set := range st.Sets {
		name, known := settingName(set, bind)
		switch {
		case !known:
			w.flags, w.blind = w.flags|effects.Opaque, true
		case name == "transaction_isolation":
			w.snapshot = w.snapshot || st.Isolation != effects.ReadCommitted
		case name == "seed":
			w.opaque = true
		case name == "synchronous_commit":
			w.needBarrier = w.needBarrier || st.Flags&effects.Writes != 0
			fallthrough
		case name != "" && session.Lasting(name):
			w.unreported = w.unreported || slices.ContainsFunc(session.ParseTime, func(other string) bool { return strings.EqualFold(name, other) })
			kind := assigned
			if set = withBoundScope(set, bind); set.Local {
				kind = localized
			}
			w.triggersMaySet = w.triggersMaySet || !set.Local && st.Flags&effects.Writes != 0
			if set.MayBeLocal {
				w.addChange(unsure, name)
			}
			if st.Assigns && w.script.active && !w.block {
				// Looking for a repeat would be quadratic, and the text bounds how many there are.
				w.changes = append(w.changes, change{kind, name})
			} else {
				w.addChange(kind, name)
			}
			if name == "session_authorization" {
				w.addChange(kind, "role")
			}
		}
	}
}

// wanted calls want for each of the session's settings that the statements can
// read, or can change without replacing. It stops and returns true if that is all of them.
func (s *Session) wanted(stmts []effects.Statement, bind []byte, want func(name string)) (all bool) {
	for i := range stmts {
		st := &stmts[i]
		if st.Flags&(effects.ReadsAnySetting|effects.Opaque) != 0 || s.w.flags&effects.Schema != 0 || s.w.stale {
			return true
		}
		if i == 0 && s.onlyReplaces(stmts) {
			return false
		}
		if st.Flags&effects.NeedsBlock != 0 && len(st.Gets) == 0 && len(st.Sets) == 1 && st.Sets[0].Local && st.Sets[0].Param == 0 {
			continue // SET LOCAL replaces the value, and a loan would take the snapshot
		}
		for _, list := range [...][]effects.Setting{st.Gets, st.Sets} {
			for _, set := range list {
				name, known := settingName(set, bind)
				if !known {
					return true
				}
				want(name)
			}
		}
	}
	return false
}

// onlyReplaces reports whether the statements are SETs that make up a whole transaction.
func (s *Session) onlyReplaces(stmts []effects.Statement) bool {
	w := s.w
	return stmts[0].Assigns && w.script.active && !w.block && !w.executed &&
		(w.script.sets != nil || len(stmts) == len(w.script.query.Statements)) &&
		!slices.ContainsFunc(stmts, func(st effects.Statement) bool { return !st.Assigns })
}

// needsUnusedBackend reports whether the backend would refuse the session's
// temp_buffers, which is fixed once a temporary table has been used.
func (s *Session) needsUnusedBackend(stmts []effects.Statement) bool {
	const name = "temp_buffers"
	if !s.backend.usedTemp {
		return false
	}
	want, wanted := s.settings.Get(name)
	have, _ := s.backend.settings.Get(name)
	return wanted && want != have || slices.ContainsFunc(stmts, func(st effects.Statement) bool {
		return slices.Contains(st.Sets, effects.Setting{Name: name})
	})
}

// lend gives the backend, in the middle of a transaction, the custom settings
// that the next statements need.
func (s *Session) lend(stmts []effects.Statement, bind []byte) {
	w, b := s.w, s.backend
	shows := func(st effects.Statement) bool { return st.Shows || st.Flags&effects.Unparsed != 0 }
	if bind != nil && len(bind) == 0 && !w.block && !w.implicit && !slices.ContainsFunc(stmts, shows) {
		// Nothing has run yet, and from PostgreSQL 18 a query of the proxy's would
		// keep the rest of the batch from running outside a block.
		return
	}
	if w.borrower != nil {
		// Those stacked behind it count on the backend's settings staying as they are.
		if len(stmts) > 0 && &stmts[0] != w.borrower {
			if s.borrow(s.neededSettings(stmts, bind)); w.limited {
				s.run(sqlLimitTime, support)
			}
		}
		s.claimSequences(stmts, support)
		return
	}
	one := func(name string) {
		value, has := s.settings.Get(name)
		if have, held := b.settings.Get(name); !has || held && have == value || w.hasOwn(name) {
			return
		}
		s.set(name, &value, false, support)
		w.changes = append(w.changes, change{lent, name})
	}
	if s.wanted(stmts, bind, one) && !w.changed(lentAll, "") {
		for name := range s.settings.All() {
			one(name)
		}
		w.changes = append(w.changes, change{kind: lentAll})
	}
	s.claimSequences(stmts, support)
	if w.script.active {
		s.lendSequences(stmts)
	}
}

// hasOwn reports whether the transaction has already settled a setting's value.
func (w *work) hasOwn(name string) bool {
	return slices.ContainsFunc(w.changes, func(c change) bool {
		return c.kind == resetAll || c.name == name && c.kind <= localized
	})
}

// undoesStartup reports whether a statement resets a setting from the startup
// packet. The backend did not get that packet, and would go back too far.
func (s *Session) undoesStartup(st *effects.Statement) bool {
	if s.startup.Len() == 0 {
		return false
	}
	return st.Flags&effects.ResetsAll != 0 || slices.ContainsFunc(st.Sets, func(set effects.Setting) bool {
		_, has := s.startup.Get(set.Name)
		return set.Reset && has
	})
}

// restoreStartup follows a RESET with the values from the startup packet.
func (s *Session) restoreStartup(st *effects.Statement) {
	if !s.undoesStartup(st) || !s.w.open && !s.w.block && !s.w.wrapped {
		return
	}
	for name, value := range s.startup.All() {
		i := slices.IndexFunc(st.Sets, func(set effects.Setting) bool { return set.Reset && set.Name == name })
		if i >= 0 {
			s.set(name, &value, st.Sets[i].Local, support)
		} else if st.Flags&effects.ResetsAll != 0 && !session.Identity(name) {
			s.set(name, &value, false, support)
			s.w.addChange(assigned, name)
		}
	}
}

// readSettings asks for the values of the settings that the client may have changed.
func (s *Session) readSettings(role role) {
	names := s.r.names[:0]
	for _, c := range s.w.changes {
		if c.kind == assigned && !privileged(c.name) {
			names = append(names, c.name)
		}
	}
	s.r.names = names
	s.readValues(names, role)
	for _, c := range s.w.changes {
		if c.kind == assigned && privileged(c.name) && role == epilogue {
			s.set("session_authorization", nil, true, role)
			s.set("role", nil, true, role)
			s.readSetting(c.name, role)
		}
	}
}

// privileged reports whether a role that the session has since taken may be unable to read a setting.
func privileged(name string) bool {
	return name == "dynamic_library_path" || name == "extension_control_path" || name == "session_preload_libraries"
}

func (s *Session) readSetting(name string, role role) { s.readValues([]string{name}, role) }

// unreadSetting names a changed setting whose value was not read after the
// commit, and cannot be told from what was read before it.
func (w *work) unreadSetting() string {
	for _, c := range w.changes {
		if _, read := w.values[c.name]; c.kind == assigned && (!read || w.masked(c.name)) {
			return c.name
		}
	}
	return ""
}

// masked reports whether a local value may hide the session's until the commit.
func (w *work) masked(name string) bool {
	return slices.Contains(w.changes, change{localized, name}) || slices.Contains(w.changes, change{unsure, name})
}

// keepChanges makes a committed transaction's changes the session's. held is
// the backend's settings, if it is still there.
func (s *Session) keepChanges(held *session.Settings) {
	w := s.w
	for _, c := range w.changes {
		switch c.kind {
		case lent:
			value, _ := s.settings.Get(c.name)
			held.Set(c.name, value)
		case resetAll:
			s.settings, *held = s.settings.Only(session.Identity), held.Only(session.Identity)
			s.eager = eagerSettings{}
		case assigned:
			s.keepSetting(c.name, w.values[c.name], held)
		case listened, unlistened:
			s.keepListening(c)
		}
	}
	if d := w.script.sets; d != nil {
		s.keepConstants(d.all, d.list)
	}
	if s.settings.Len() > s.r.cfg.MaxSettings {
		s.doom = errLimit("the number of settings", s.r.cfg.MaxSettings)
	}
}

// keepOnlyReadBack is for a transaction that failed, but may have committed in
// part. Only values that have been read back are known to stand.
func (s *Session) keepOnlyReadBack() {
	w := s.w
	all := slices.Clone(w.changes)
	w.changes = slices.DeleteFunc(w.changes, func(c change) bool {
		if c.kind == lent || c.kind == resetAll {
			s.backend.tainted = true
		}
		return c.kind != assigned || slices.Contains(all, change{lent, c.name})
	})
}

func (s *Session) keepSetting(name string, value *string, held *session.Settings) {
	if value == nil {
		return // a conditional change that did not happen
	}
	if a := s.eager.analyzer; a != nil && !a.Inert(name) {
		s.eager = eagerSettings{}
	}
	if held.Set(name, *value); session.Lasting(name) {
		s.settings.Set(name, *value)
	}
}

package relay

import (
	"encoding/hex"
	"maps"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/effects"
	"holdfast/internal/probe"
	"holdfast/internal/replay"
	"holdfast/internal/session"
	"holdfast/internal/wire"
)

// Some statements can change a setting that their analysis does not name: by C code of an unknown library, by free text in dynamic SQL, or through
// an object that no catalog has. Their transaction asks for all that the server lists, and for the custom ones that anything
// is known to read or change. If there can be more than those, the session's read of any other is refused.

// settingsReach is the custom settings that such a statement can make.
type settingsReach uint8

const (
	noSettings    settingsReach = iota // it is no such statement
	speltSettings                      // those that stored code or a client's text spells
	usedSettings                       // others too, but most likely none that stored code will only later come to read
	anySettings
)

// storedToo is in the list of askedSince if nothing has reached further than usedSettings.
const storedToo = "stored"

var sqlAssigned = session.Own(probe.Assigned, oidText)

// askedSince begins the entry of Session.unknown that lists, between spaces, what has been asked for since its first such statement.
const askedSince = "?" + followed

// unnamedTriggers is what such triggers may have left on a backend. A scrub empties a custom setting, but the backend keeps its name.
type unnamedTriggers struct {
	by     choice   // who has fired them
	unread *Session // who has since the backend last answered
	asked  []string // in order, the names that are known to have been made or not
	asking []string

	attached settingsReach // of its session's statements, by objects that are temporary or not committed
}

func (t *unnamedTriggers) fire(s *Session) {
	if t.by.note(s, unknownChoice); t.unread != nil && t.unread != s {
		t.asked = nil
	}
	t.unread = s
}

// mayShow reports whether a read could find a setting that another session's trigger has made.
func (t *unnamedTriggers) mayShow(s *Session, get effects.Setting, name string) bool {
	if get.Lenient || t.by.isFreeFor(s) {
		return false
	}
	_, asked := slices.BinarySearch(t.asked, name)
	_, configured := s.class.db.config.values[name]
	return get.Computed || isCustom(name) && (!asked || t.unread != nil && t.unread != s) && !configured && s.lacks(name)
}

// askedNames returns that list, if there is one.
func (s *Session) askedNames() (names []string, has bool) {
	for _, entry := range s.unknown {
		if list, is := strings.CutPrefix(entry, askedSince); is {
			return strings.Fields(list), true
		}
	}
	return nil, false
}

// noteUnnamed follows a statement that is being executed.
func (s *Session) noteUnnamed(st *effects.Statement, bind []byte) {
	k, t, a, reach := &s.w.doubts, &s.backend.plans.triggers, s.class.db.analyzer, noSettings
	if a.Builtin() {
		return
	}
	if !isBare(st) && s.unseen(st) {
		reach = t.attached
	}
	s.noteUncataloguedCode(st)
	if st.Traits&effects.AttachesCode != 0 {
		_, more := a.StoredSets()
		if t.attached = max(t.attached, speltSettings); s.noteSpelt(s.w.running()) || more {
			t.attached = usedSettings
		}
		if st.RunsCode {
			reach = t.attached
		}
	}
	if st.Splices {
		more := s.noteSpelt(s.w.running()) || s.hidesText(st, bind)
		for value := range boundValues(bind) {
			more = s.noteSpelt(value) || more
		}
		if reach = max(reach, speltSettings); more {
			reach, s.w.holdings.text.unasked = usedSettings, true
		}
	}
	if s.w.exposed != nil && (st.Splices || st.Fetches || s.w.firesText(st)) {
		s.backend.doubtStatements()
	}
	if text := &s.w.holdings.text; text.ran && st.Fetches {
		text.unasked = true
	}
	if st.Traits&effects.RunsStableC != 0 {
		reach = max(reach, speltSettings)
	}
	if st.Traits&effects.SetsUnnamed != 0 {
		t.fire(s)
		reach = anySettings
	}
	if reach != noSettings {
		k.unnamed, k.unnamedUnread = max(k.unnamed, reach), true
	}
}

// noteUncataloguedCode follows what such a statement does that no question before the commit can show.
func (s *Session) noteUncataloguedCode(st *effects.Statement) {
	k := &s.w.doubts
	if st.Traits&effects.AttachesCode != 0 || st.Validates {
		if k.spelt == nil {
			k.spelt = effects.SpeltChanges{}
		}
		text := s.w.running()
		k.spelt.Add(string(text[:min(len(text), longestSpelt)]))
	}
	mayFire := st.Flags&effects.Writes != 0 && (st.MayCommit || st.Flags&effects.Defines != effects.Defines)
	k.late = k.late || st.Traits&effects.DefersText != 0 || k.madeDeferrable && mayFire
	k.madeDeferrable = k.madeDeferrable || st.Traits&effects.AttachesDeferred != 0
}

// mayBeChangedToo reports whether such code may also have changed a setting that the transaction has. No value shows that, if it is for another span.
func (s *Session) mayBeChangedToo(name string) bool {
	k := &s.w.doubts
	return k.unnamed >= usedSettings || s.backend.plans.triggers.attached != noSettings &&
		(s.class.db.analyzer.SpellsChange(name) || k.spelt.Has(name) && s.w.delta.Masked(name))
}

// longestSpelt is how much of a text is searched for the names of settings.
const longestSpelt = 64 << 10

// noteSpelt has the settings asked for that a text may change by name, and reports whether it may change others.
func (s *Session) noteSpelt(text []byte) (more bool) {
	names, more := effects.SettingsChangedIn(string(text[:min(len(text), longestSpelt)]))
	for _, name := range names {
		s.class.db.noteUsedName(name)
	}
	return more || len(text) > longestSpelt
}

func (db *database) noteUsedName(name string) {
	const most = 1024
	if db.readNames == nil {
		db.readNames = map[string]bool{}
	}
	remember(db.readNames, most, name, true)
}

// readUnnamed asks, if the attempt has run such a statement.
func (s *Session) readUnnamed(role role) {
	w, db := s.w, s.class.db
	if w.doubts.unnamed == noSettings || s.pin == session.Unnamed || !s.listsSettings(role) {
		return
	}
	read, _ := db.analyzer.StoredReads()
	changed, _ := db.analyzer.StoredSets()
	names, _ := s.askedNames()
	for name := range s.settings.All() {
		names = append(names, name)
	}
	names = slices.DeleteFunc(sortedUnion(slices.AppendSeq(names, maps.Keys(db.readNames)), append(changed, read...)), func(name string) bool {
		return !isCustom(name) || !effects.IsASCII(name) || strings.ContainsAny(name, " \x00"+anyRest) || db.analyzer.OfModule(name)
	})
	list := strings.Join(names, " ")
	s.backend.plans.triggers.asking = names
	s.noteAsked(list)
	s.run(sqlAssigned, role, []byte(strings.TrimSpace(list+" "+strings.Join(identity[:], " ")))).reads = assignedSettings
}

// noteAsked keeps the list of askedSince.
func (s *Session) noteAsked(list string) {
	reach := s.w.doubts.unnamed
	switch i := slices.IndexFunc(s.unknown, func(entry string) bool { return strings.HasPrefix(entry, askedSince) }); {
	case i >= 0 && reach == anySettings:
		s.unknown[i] = strings.TrimSuffix(s.unknown[i], " "+storedToo)
	case i < 0 && reach == anySettings:
		s.unknown = append(s.unknown, askedSince+list)
	case i < 0 && reach == usedSettings:
		s.unknown = append(s.unknown, askedSince+list+" "+storedToo)
	}
}

// gotUnnamed takes the answer. Before the commit a value may be a local one, and only shows that there is something to lose.
func (s *Session) gotUnnamed(role role, list []byte) {
	d, k, b, listed := &s.w.delta, &s.w.doubts, s.backend, map[string]bool{}
	k.unsettled = ""
	for c := range d.Each(session.Changed) {
		if role != epilogue && s.mayBeChangedToo(c.Name) {
			k.unsettled = c.Name
		}
	}
	if t := &b.plans.triggers; role == epilogue && k.unnamed == anySettings {
		t.asked, t.unread = t.asking, nil
	}
	for entry := range strings.FieldsSeq(string(list)) {
		shown := parseShown(entry)
		name := shown.name
		switch listed[name] = true; {
		case d.Has(session.Assigned, name):
		case !session.Lasting(name), strings.HasPrefix(name, session.ReservedPrefix), role != epilogue && d.Has(session.Localized, name),
			s.wasGiven(shown) && !slices.Contains(k.altered, name):
			continue
		case role != epilogue:
			k.altered, k.unsettled = append(k.altered, name), name
			b.define(name)
		default:
			d.Add(session.Assigned, name)
			d.Numerals(name).Derived = true
			b.define(name)
		}
		if role == epilogue {
			// The marker gives some a local value, after which the server lists them again.
			if slices.Contains(k.unlisted, name) && !s.wasGiven(shown) {
				d.ReadSource(name, true)
			}
			d.Read(name, &shown.value)
			s.assign(name, false)
		}
	}
	for name := range b.settings.All() { // the server does not list one that has been reset
		switch {
		case listed[name], privileged(name), !session.Lasting(name), strings.Contains(name, "."), d.Any(session.ResetAll):
		case role == epilogue:
			d.Add(session.Assigned, name)
			d.ReadSource(name, true)
		case d.Has(session.Localized, name):
		case d.Has(session.Assigned, name):
			k.unlisted = append(k.unlisted, name)
		default:
			k.unlisted, k.unsettled = append(k.unlisted, name), name
		}
	}
}

// shownSetting is an entry of probe.Assigned.
type shownSetting struct{ name, value, hash, kind, unit string }

func parseShown(entry string) shownSetting {
	var parts [5]string
	copy(parts[:], strings.Split(entry, ":"))
	return shownSetting{fromHex(parts[0]), fromHex(parts[1]), parts[2], parts[3], parts[4]}
}

// wasGreetedWith reports whether the server reported just that at login, for this value from the startup packet.
func (s *Session) wasGreetedWith(shown shownSetting, given string) bool {
	first, has := s.startup.Get(shown.name)
	return has && first == given && slices.ContainsFunc(session.ParseTime, func(name string) bool {
		return strings.EqualFold(name, shown.name) && s.greeted.Get(name) == shown.value
	})
}

// wasGiven reports whether the backend shows a setting as it would without a change by the transaction's code.
func (s *Session) wasGiven(shown shownSetting) bool {
	d, b, name, value := &s.w.delta, s.backend, shown.name, shown.value
	had, has := b.settings.Get(name)
	if d.Stands(session.Lent, name) {
		had, has = s.settings.Get(name)
	} else if d.Any(session.ResetAll) && !session.Identity(name) {
		has = false
	}
	if has && had != session.Blank {
		return value == had || s.mayBeReal(name) && value == session.Shown(had) ||
			session.SurelyMeans(had, value, shown.kind, shown.unit) || s.wasGreetedWith(shown, had)
	}
	configured, isConfigured := s.class.db.config.values[name]
	switch first, hasFirst := s.class.loginValue(name); {
	case name == "session_authorization":
		return value == s.class.User
	case hasFirst:
		return value == first
	case name == "role":
		return value == "none"
	case isConfigured:
		return isCustom(name) && shown.hash == strconv.FormatInt(configured, 10)
	}
	return value == "" && b.knows(name)
}

func fromHex(text string) string {
	decoded, _ := hex.DecodeString(text) // the server has encoded it
	return string(decoded)
}

// checkUnnamed refuses the read of a setting that such a statement may have made, on a backend that the session has left.
func (s *Session) checkUnnamed(stmts []effects.Statement, bind []byte) step {
	db := s.class.db
	for i := range stmts {
		for _, get := range stmts[i].Gets {
			name, _ := s.settingName(get, bind)
			named := !get.Computed && isCustom(name)
			if named {
				db.noteUsedName(name)
			}
			if s.backend.plans.triggers.mayShow(s, get, name) && stmts[i].Kind != effects.Prepare && !setsSurely(stmts[:i], name) {
				return s.needsFreshBackend(errTriggerOfAnother)
			}
			if !named {
				continue
			}
			_, configured := db.config.values[name]
			if s.neverAsked(name) && !configured && s.lacks(name) && !setsSurely(stmts[:i], name) && !s.beginsBySetting(stmts, i, bind, name) {
				return refuseWith(errSetByTrigger(name))
			}
		}
	}
	return step{}
}

// beginsBySetting reports whether a statement gives the setting a value before it reads it.
func (s *Session) beginsBySetting(stmts []effects.Statement, i int, bind []byte, name string) bool {
	switch c := &s.w.script; {
	case !slices.ContainsFunc(stmts[i].Sets, func(set effects.Setting) bool { return set.Name == name }):
		return false
	case bind != nil: // a Parse reads nothing
		return len(bind) == 0 || s.w.executing != nil && effects.BeginsBySetting(boundText(s.w.executing), name, s.w.executing.Parsed.Lexing)
	default:
		return c.active && c.sets == nil && c.next+i < len(c.query.Statements) && &stmts[i] == &c.query.Statements[c.next+i] &&
			effects.BeginsBySetting(s.statementText(c.next+i), name, s.told.Lexing)
	}
}

func (s *Session) neverAsked(name string) bool {
	asked, has := s.askedNames()
	stored, _ := s.class.db.analyzer.StoredReads()
	return has && !slices.Contains(asked, name) && (!slices.Contains(asked, storedToo) || !slices.Contains(stored, name) && !slices.Contains(s.class.db.analyzer.StoredGets(), name))
}

var errTriggerOfAnother = explained(because(replay.BackendUnfit, newError(codeSerialization, "cannot tell whether a setting is unset or empty")),
	"Another session has fired a C trigger of an unknown extension, on the server connection to which the transaction is tied.", "Run the transaction again, or connect again.")

func errSetByTrigger(name string) *wire.Error {
	return explained(newError(codeNotRunnable, `cannot tell whether an earlier statement has made the setting "%s"`, name),
		"The session has run code that can make any setting, such as dynamic SQL or a C trigger, before anything was known to read that setting.",
		"SET or RESET it, or connect again.")
}

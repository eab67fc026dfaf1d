package relay

import (
	"encoding/hex"
	"maps"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

// Some statements can change a setting that their analysis does not name: by C code of an unknown library, by free text in dynamic SQL, or through
// an object that no catalog has. Their transaction asks for all that the server lists, and for the custom ones that anything
// is known to read or change. If there can be more than those, unmade.go sees to the reads of any other.

// settingsReach is the custom settings that such a statement can make.
type settingsReach uint8

const (
	noSettings    settingsReach = iota // it is no such statement
	speltSettings                      // those that stored code or a client's text spells
	anySettings
)

var sqlAssigned = session.Own(probe.Assigned, exchange.OIDText)

// askedSince begins the entry of Session.unknown that lists, between spaces, what has been asked for since its first such statement.
const askedSince = "?" + followed

// unnamedTriggers is what the statements that reach anySettings may have left on a backend. A scrub empties a custom setting, but the backend keeps its name.
type unnamedTriggers struct {
	by     reuse.Choice // who has run them
	unread *Session     // who has since the backend last answered
	asked  []string     // in order, the names that are known to have been made or not
	asking []string

	attached settingsReach // of its session's statements, by objects that are temporary or not committed
	reads    []string      // the settings that the text of those objects reads
}

func (t *unnamedTriggers) fire(s *Session) {
	if t.by.Note(&s.user, reuse.UnknownChoice); t.unread != nil && t.unread != s {
		t.asked = nil
	}
	t.unread = s
}

// accountsFor reports whether the backend is known to have a name, or to lack it, whatever other sessions have run there.
func (t *unnamedTriggers) accountsFor(name string, s *Session) bool {
	_, asked := slices.BinarySearch(t.asked, name)
	return asked && (t.unread == nil || t.unread == s)
}

// getsOf returns a statement's reads of settings, with those of such objects if it may meet one.
func (t *unnamedTriggers) getsOf(st *effects.Statement, w *work) []effects.Setting {
	gets := slices.Clip(st.Gets)
	if t.attached != noSettings && t.reads != nil && st.Flags&effects.Defines != effects.Defines && (st.Unseen || w.query != nil && w.schema.Affects(w.query)) {
		for _, name := range t.reads {
			gets = append(gets, effects.Setting{Name: name, Lenient: true})
		}
	}
	return gets
}

// mayBeMet reports whether statements may run code through such an object.
func (t *unnamedTriggers) mayBeMet(stmts []effects.Statement) bool {
	attached := t.attached != noSettings
	return slices.ContainsFunc(stmts, func(st effects.Statement) bool {
		attached = attached || st.Traits&effects.AttachesCode != 0
		return attached && effects.TakesSnapshot(&st) && (st.RunsCode || st.Flags&effects.Defines != effects.Defines)
	})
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

// addAsked adds to it a name that the session has proved not to have made.
func (s *Session) addAsked(name string) {
	if asked, has := s.askedNames(); has && !slices.Contains(asked, name) && mayAskFor(name) {
		s.unknown[slices.IndexFunc(s.unknown, isAskedList)] += " " + name
	}
}

func isAskedList(entry string) bool { return strings.HasPrefix(entry, askedSince) }

func mayAskFor(name string) bool {
	return outline.IsCustom(name) && effects.IsASCII(name) && !strings.ContainsAny(name, " \x00"+anyRest)
}

// noteUnnamed follows a statement that is being executed.
func (s *Session) noteUnnamed(st *effects.Statement, bind []byte) {
	k, t, a, reach := &s.w.doubts, &s.backend.triggers, s.class.db.Analyzer(), noSettings
	if a.Builtin() {
		return
	}
	text := &s.w.holdings.text
	if !effects.IsBare(st) && s.unseen(st) {
		reach = t.attached
	}
	s.noteUncataloguedCode(st)
	if st.Traits&effects.AttachesCode != 0 {
		s.noteAttached()
		if st.RunsCode {
			reach = t.attached
		}
	}
	hidden := st.Splices && s.hidesText(st, bind)
	if text.watch.noteRun(st, hidden || text.ran && st.Fetches); st.Splices {
		more := s.noteSpelt(s.w.running()) || hidden
		for value := range outline.BoundValues(bind) {
			more = s.noteSpelt(value) || more
		}
		if reach = max(reach, speltSettings); more {
			reach, text.unasked = anySettings, true
		}
	}
	if s.w.exposed != nil && (st.Splices || st.Fetches || s.w.firesText(st)) {
		s.backend.doubtStatements()
	}
	if text.ran && st.Fetches {
		text.unasked = true
	}
	if st.Traits&(effects.RunsStableC|effects.SetsUnnamed) != 0 {
		reach = anySettings
	}
	_, earlier := s.askedNames()
	if reach == anySettings {
		if t.fire(s); !earlier {
			s.hiddenOn = s.backend
		} else if s.hiddenOn != s.backend {
			s.hiddenOn = nil
		}
	}
	if reach != noSettings {
		k.unnamed, k.unnamedUnread = max(k.unnamed, reach), true
	}
	// A transaction that does both would be refused the next time, so its session keeps the backend.
	k.readsComputed = k.readsComputed || !st.Splices && slices.ContainsFunc(st.Gets, func(get effects.Setting) bool { return get.Computed })
	if k.readsComputed && k.unnamed == anySettings && !earlier && s.hasRoomToPin() {
		s.w.opaque = true
	}
}

// noteAttached follows DDL through whose object a later statement may run code.
func (s *Session) noteAttached() {
	t, text := &s.backend.triggers, s.w.running()
	if t.attached == noSettings {
		t.reads = nil
	}
	_, more := s.class.db.Analyzer().StoredSets()
	if t.attached = max(t.attached, speltSettings); s.noteSpelt(text) || more {
		t.attached = anySettings
	}
	for _, name := range effects.SettingsReadIn(string(text[:min(len(text), longestSpelt)])) {
		s.class.db.noteUsedName(name)
		t.reads = outline.SortedUnion(t.reads, []string{name})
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
	return k.unnamed == anySettings || s.backend.triggers.attached != noSettings &&
		(s.class.db.Analyzer().SpellsChange(name) || k.spelt.Has(name) && s.w.delta.Masked(name))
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
	bounded.Put(db.readNames, most, name, true)
}

// readUnnamed asks, if the attempt has run such a statement.
func (s *Session) readUnnamed(role exchange.Role) {
	w, db := s.w, s.class.db
	if w.doubts.unnamed == noSettings || s.pin == session.Unnamed || !s.listsSettings(role) {
		return
	}
	read, _ := db.Analyzer().StoredReads()
	changed, _ := db.Analyzer().StoredSets()
	names, _ := s.askedNames()
	for name := range s.settings.All() {
		names = append(names, name)
	}
	names = slices.DeleteFunc(outline.SortedUnion(slices.AppendSeq(names, maps.Keys(db.readNames)), append(changed, read...)), func(name string) bool {
		return !mayAskFor(name) || db.Analyzer().OfModule(name)
	})
	list := strings.Join(names, " ")
	s.backend.triggers.asking = names
	if w.doubts.unnamed == anySettings && !w.opaque && !slices.ContainsFunc(s.unknown, isAskedList) {
		w.doubts.newList = askedSince + list
		s.unknown = append(s.unknown, w.doubts.newList)
	}
	s.run(sqlAssigned, role, []byte(strings.TrimSpace(list+" "+strings.Join(identity[:], " ")))).reads = exchange.AssignedSettings
}

// gotUnnamed takes the answer. Before the commit a value may be a local one, and only shows that there is something to lose.
func (s *Session) gotUnnamed(role exchange.Role, list []byte) {
	d, k, b, listed := &s.w.delta, &s.w.doubts, s.backend, map[string]bool{}
	k.unsettled = ""
	for c := range d.Each(session.Changed) {
		if role != exchange.Epilogue && s.mayBeChangedToo(c.Name) {
			k.unsettled = c.Name
		}
	}
	t := &b.triggers
	earlier := t.asked
	if role == exchange.Epilogue && k.unnamed == anySettings {
		t.asked, t.unread = t.asking, nil
	}
	for entry := range strings.FieldsSeq(string(list)) {
		shown := parseShown(entry)
		name := shown.name
		if _, asked := slices.BinarySearch(earlier, name); shown.value == "" && earlier != nil && !asked {
			b.reuse.Define(name) // a scrub has emptied what earlier code made
		}
		switch listed[name] = true; {
		case d.Has(session.Assigned, name):
		case !session.Lasting(name), strings.HasPrefix(name, session.ReservedPrefix), role != exchange.Epilogue && d.Has(session.Localized, name),
			s.wasGiven(shown) && !slices.Contains(k.altered, name):
			continue
		case role != exchange.Epilogue:
			k.altered, k.unsettled = append(k.altered, name), name
			b.reuse.Define(name)
		default:
			d.Add(session.Assigned, name)
			d.Numerals(name).Derived = true
			b.reuse.Define(name)
		}
		if role == exchange.Epilogue {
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
		case role == exchange.Epilogue:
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
	configured, isConfigured := s.class.db.config.Values()[name]
	switch first, hasFirst := s.class.loginValue(name); {
	case name == "session_authorization":
		return value == s.class.User
	case hasFirst:
		return value == first
	case name == "role":
		return value == "none"
	case isConfigured:
		return outline.IsCustom(name) && shown.hash == strconv.FormatInt(configured, 10)
	}
	return value == "" && b.reuse.Knows(name)
}

func fromHex(text string) string {
	decoded, _ := hex.DecodeString(text) // the server has encoded it
	return string(decoded)
}

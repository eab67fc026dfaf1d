package custom

import (
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/shared/effects"
)

// Some statements can change a setting that their analysis does not name: by C code of an unknown library, by free text in dynamic SQL, or through
// an object that no catalog has. Their transaction asks for all that the server lists, and for the custom ones that anything
// is known to read or change. If there can be more than those, unasked.go sees to the reads of any other.

// settingsReach is the custom settings that such a statement can make.
type settingsReach uint8

const (
	noSettings    settingsReach = iota // it is no such statement
	speltSettings                      // those that stored code or a client's text spells
	anySettings
)

// Triggers is what the statements that reach anySettings may have left on a backend. A scrub empties a custom setting, but the backend keeps its name.
type Triggers struct {
	by     reuse.Choice // who has run them
	unread *reuse.User  // who has since the backend last answered
	asked  []string     // in order, the names that are known to have been made or not
	asking []string

	attached settingsReach   // of its session's statements, by objects that are temporary or not committed
	reads    []string        // the settings that the text of those objects reads
	callers  effects.Callers // those of them that may call current_query() or statement_timestamp()
}

func (t *Triggers) fire(s *reuse.User) {
	if t.by.Note(s, reuse.UnknownChoice); t.unread != nil && t.unread != s {
		t.asked = nil
	}
	t.unread = s
}

// accountsFor reports whether the backend is known to have a name, or to lack it, whatever other sessions have run there.
func (t *Triggers) accountsFor(name string, s *reuse.User) bool {
	_, asked := slices.BinarySearch(t.asked, name)
	return asked && (t.unread == nil || t.unread == s)
}

// getsOf returns a statement's reads of settings, with those of such objects if it may meet one.
func (t *Triggers) getsOf(st *effects.Statement, r Request) []effects.Setting {
	gets := slices.Clip(st.Gets)
	if t.attached != noSettings && t.reads != nil && st.Flags&effects.Defines != effects.Defines && (st.Unseen || r.MeetsOwnChanges()) {
		for _, name := range t.reads {
			gets = append(gets, effects.Setting{Name: name, Lenient: true})
		}
	}
	return gets
}

// MayBeMet reports whether statements may run code through such an object.
func (t *Triggers) MayBeMet(stmts []effects.Statement) bool {
	attached := t.attached != noSettings
	return slices.ContainsFunc(stmts, func(st effects.Statement) bool {
		attached = attached || st.Traits&effects.AttachesCode != 0
		return attached && effects.TakesSnapshot(&st) && (st.RunsCode || st.Flags&effects.Defines != effects.Defines)
	})
}

// askedNames returns that list, if there is one.
func (c *Scope) askedNames() (names []string, has bool) {
	for _, entry := range *c.Unknown {
		if list, is := strings.CutPrefix(entry, askedSince); is {
			return strings.Fields(list), true
		}
	}
	return nil, false
}

// addAsked adds to it a name that the session has proved not to have made.
func (c *Scope) addAsked(name string) {
	if asked, has := c.askedNames(); has && !slices.Contains(asked, name) && mayAskFor(name) {
		(*c.Unknown)[slices.IndexFunc(*c.Unknown, isAskedList)] += " " + name
	}
}

func mayAskFor(name string) bool {
	return outline.IsCustom(name) && effects.IsASCII(name) && !strings.ContainsAny(name, " \x00"+anyRest)
}

// noteAttached follows DDL through whose object a later statement may run code.
func (c *Scope) noteAttached() {
	t, text := c.Triggers, c.Source.Running()
	if t.attached == noSettings {
		t.reads = nil
	}
	_, more := c.Analyzer.StoredSets()
	if t.attached = max(t.attached, speltSettings); c.noteSpelt(text) || more {
		t.attached = anySettings
	}
	for _, name := range effects.SettingsReadIn(string(text[:min(len(text), longestSpelt)])) {
		c.DB.noteUsedName(name)
		t.reads = outline.SortedUnion(t.reads, []string{name})
	}
}

// A search of a text is kept, since a migration's Query has thousands of statements.
type search struct {
	text    string
	by      *effects.Analyzer
	callers effects.Callers
}

// noteUncataloguedCode follows what such a statement does that no question before the commit can show.
func (c *Scope) noteUncataloguedCode(st *effects.Statement) {
	k := c.Doubts
	if st.Traits&effects.AttachesCode != 0 || st.Validates {
		if k.spelt == nil {
			k.spelt = effects.SpeltChanges{}
		}
		text := c.Source.Running()
		text = text[:min(len(text), longestSpelt)]
		if last := k.searched; last == nil || last.by != c.Analyzer || last.text != string(text) {
			k.searched = &search{string(text), c.Analyzer, c.Analyzer.CallersIn(st, text) &^ effects.DeferredCaller}
			k.spelt.Add(k.searched.text)
		}
		c.Triggers.noteCallers(k.searched.callers, st)
	}
	mayFire := st.Flags&effects.Writes != 0 && (st.MayCommit || st.Flags&effects.Defines != effects.Defines)
	k.late = k.late || st.Traits&effects.DefersText != 0 || k.madeDeferrable && mayFire
	k.madeDeferrable = k.madeDeferrable || st.Traits&effects.AttachesDeferred != 0
}

// noteCallers follows DDL. A trigger may call a function that is no more committed than itself.
func (t *Triggers) noteCallers(found effects.Callers, st *effects.Statement) {
	if t.callers |= found; t.callers != 0 && st.Traits&effects.AttachesDeferred != 0 {
		t.callers |= effects.AttachedCaller | effects.DeferredCaller
	}
}

// Callers returns those of the objects that may call current_query() or statement_timestamp().
func (t *Triggers) Callers() effects.Callers { return t.callers }

// mayBeChangedToo reports whether such code may also have changed a setting that the transaction has. No value shows that, if it is for another span.
func (c *Scope) mayBeChangedToo(name string) bool {
	k := c.Doubts
	return k.unnamed == anySettings || c.Triggers.attached != noSettings &&
		(c.Analyzer.SpellsChange(name) || k.spelt.Has(name) && c.Delta.Masked(name))
}

// longestSpelt is how much of a text is searched for the names of settings.
const longestSpelt = 64 << 10

// noteSpelt has the settings asked for that a text may change by name, and reports whether it may change others.
func (c *Scope) noteSpelt(text []byte) (more bool) {
	names, more := effects.SettingsChangedIn(string(text[:min(len(text), longestSpelt)]))
	for _, name := range names {
		c.DB.noteUsedName(name)
	}
	return more || len(text) > longestSpelt
}

func (db *Database) noteUsedName(name string) {
	const most = 1024
	if db.readNames == nil {
		db.readNames = map[string]bool{}
	}
	bounded.Put(db.readNames, most, name, true)
}

// Attached reports whether the session's statements may run code through objects that are temporary or not committed.
func (t *Triggers) Attached() bool { return t.attached != noSettings }

// MayRead reports whether statements may read or make a setting, if only through those.
func (t *Triggers) MayRead(stmts []effects.Statement) bool {
	return t.Attached() || outline.NamesSettings(stmts)
}

// Detach follows the end of those objects.
func (t *Triggers) Detach() { t.attached, t.callers = noSettings, 0 }

// Reach is what a statement can do beyond its analysis.
type Reach struct {
	Text  bool // its free text may do anything
	Any   bool // it can make any setting
	First bool // and no earlier transaction of its session could
}

// NoteUnnamed follows a statement that is being executed. hidden says that its free text may be more than plain words and constants.
func (c *Scope) NoteUnnamed(st *effects.Statement, bind []byte, hidden bool) (can Reach) {
	k, t, reach := c.Doubts, c.Triggers, noSettings
	if !effects.IsBare(st) && c.Source.Unseen(st) {
		reach = t.attached
	}
	c.noteUncataloguedCode(st)
	if st.Traits&effects.AttachesCode != 0 {
		c.noteAttached()
		if st.RunsCode {
			reach = t.attached
		}
	}
	if st.Splices {
		more := c.noteSpelt(c.Source.Running()) || hidden
		for value := range outline.BoundValues(bind) {
			more = c.noteSpelt(value) || more
		}
		if reach = max(reach, speltSettings); more {
			reach, can.Text = anySettings, true
		}
	}
	if st.Traits&(effects.RunsStableC|effects.SetsUnnamed) != 0 {
		reach = anySettings
	} else if st.Traits&effects.SetsKnown != 0 {
		reach = max(reach, speltSettings)
	}
	k.unnamedUnread = k.unnamedUnread || st.MaySeed()
	_, earlier := c.askedNames()
	if reach == anySettings {
		t.fire(c.User)
		can.Any, can.First = true, !earlier
	}
	if reach != noSettings {
		k.unnamed, k.unnamedUnread, k.soFar.unasked = max(k.unnamed, reach), true, true
	}
	// A transaction that does both would be refused the next time, so its session keeps the backend.
	k.readsComputed = k.readsComputed || !st.Splices && slices.ContainsFunc(st.Gets, func(get effects.Setting) bool { return get.Computed })
	if k.readsComputed && k.unnamed == anySettings && !earlier && c.Pool.RoomToPin() {
		k.opaque = true
	}
	return can
}

// NoteUnexecuted follows the Bind of a statement that may run with no Execute.
func (c *Scope) NoteUnexecuted(st *effects.Statement, bind []byte) {
	for _, set := range st.Sets {
		name, _ := c.SettingName(set, bind)
		c.DB.noteUsedName(name)
	}
	c.Doubts.RunsUnnoted()
	c.Backend.Soil(c.User)
}

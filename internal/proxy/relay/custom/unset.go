package custom

import (
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A custom setting is NULL until it is first made, and at least '' from then on: a
// backend never forgets a name. Row security often rests on the difference. So a session
// keeps the names that it has made, as session.Blank, and a statement that reads one
// which it has not made runs only on a backend that has never had it.

// NoteMade follows a statement that has run, or has failed and may have got far enough.
// changes is how long the delta was when it was sent, and byExecute says that it was not part of a Query.
func (c *Scope) NoteMade(st *effects.Statement, changes int, byExecute, cutShort bool) {
	made := func(name string) {
		if c.Backend.Define(name); outline.IsCustom(name) && !c.Settings.Has(name) {
			c.Delta.Make(name)
		}
	}
	if st.SetsFirst && len(st.Sets) > 0 && !cutShort && (byExecute || c.Doubts.running == st) {
		c.Delta.Prove(st.Sets[0].Name)
	}
	if body := c.Executes(st); body != nil {
		st = &body[0]
	} else if st.Kind == effects.Prepare {
		return
	}
	for _, name := range c.followedNames(st) {
		made(name)
	}
	for _, set := range st.Sets {
		if made(set.Name); set.Param == 0 {
			continue
		}
		for change := range c.Delta.Before(changes, session.Changed) {
			made(change.Name)
		}
	}
}

// AppendUnsure adds the names that the transaction may have made without leaving a value.
// Code may have skipped them, and a backend that still lacks one shows that.
func (c *Scope) AppendUnsure(names []string) []string {
	listed := map[string]bool{}
	for _, name := range names {
		listed[name] = true
	}
	add := func(name string) {
		if outline.IsCustom(name) && !c.Settings.Has(name) && !listed[name] {
			names, listed[name] = append(names, name), true
		}
	}
	for change := range c.Delta.Each(session.Localized) {
		add(change.Name)
	}
	for _, name := range c.Delta.Made {
		add(name)
	}
	return names
}

// KeepName has the session keep a name that it has made and has no value for. A
// session that keeps its backend for good leaves that to the backend.
func (c *Scope) KeepName(name string) {
	if outline.IsCustom(name) && !c.Settings.Has(name) && c.Pin != session.Unnamed {
		c.Settings.Set(name, session.Blank)
		c.Eager.Outdate()
	}
}

// ResetTo gives the session other settings, and leaves it the custom names of those that it had.
func (c *Scope) ResetTo(settings session.Settings) {
	for name := range c.Settings.All() {
		if outline.IsCustom(name) && !settings.Has(name) && c.Pin != session.Unnamed { // see keepName; a LOAD may have reserved it since
			settings.Set(name, session.Blank)
		}
	}
	*c.Settings = settings
	c.Eager.Outdate()
}

// Lacks reports whether a setting would be NULL on a connection of the session's own.
func (c *Scope) Lacks(name string) bool {
	d := c.Delta
	return !c.Pool.HasDefault(name) && !c.Settings.Has(name) && !c.mayHaveComputed(name) && (d.Fate(name) == session.Skipped || !d.HasMade(name) && !d.Has(session.Lent|session.Changed, name)) &&
		!c.Analyzer.OfModule(name)
}

// reads reports whether a statement may read a setting so that it can tell NULL from empty.
func (c *Scope) reads(st *effects.Statement, name string, bind []byte) bool {
	return slices.ContainsFunc(st.Gets, func(get effects.Setting) bool {
		get.Name, _ = c.SettingName(get, bind)
		return !get.Lenient && get.Covers(name)
	})
}

func setsSurely(stmts []effects.Statement, name string) bool {
	return slices.ContainsFunc(stmts, func(st effects.Statement) bool {
		return st.SetsSure && slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return set.Name == name })
	})
}

// misread returns the settings that the statements would find on the backend, and should not.
func (c *Scope) misread(stmts []effects.Statement, bind []byte) (names []string) {
	hides := c.Request.Hides(stmts, bind)
	for i := range stmts {
		for _, get := range stmts[i].Gets {
			add := func(name string) {
				if c.Backend.Knows(name) && c.Lacks(name) && !setsSurely(stmts[:i], name) && (!hides || !get.Hideable || !c.mayHide(name)) {
					names = append(names, name)
				}
			}
			switch name, known := c.SettingName(get, bind); {
			case !known, get.Lenient, stmts[i].Kind == effects.Prepare:
			case get.Computed:
				for name := range c.Backend.Defined() {
					if get.Covers(name) || name == reuse.AnyName {
						add(name)
					}
				}
			default:
				add(name)
			}
		}
	}
	return names
}

// mayMisread is misread for whatever the transaction may yet run. It is asked once, after the
// transaction has made its settings and before it takes a lock or a pin that would keep it from moving.
func (c *Scope) mayMisread(stmts []effects.Statement, bind []byte) (names []string) {
	onlySets := !slices.ContainsFunc(stmts, func(st effects.Statement) bool {
		return !outline.SetsAsTold(&st) && st.Kind != effects.Savepoint && st.Kind != effects.Release || st.Flags&commit.Markable != 0
	})
	pins := effects.AnyOf(stmts, effects.Acquires)
	endsAtOnce := !c.Block && !pins && c.Request.IsAllOfIt()
	if pins && !c.Started && !c.Pool.PinsRoutinely(stmts) || slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Flags&effects.Opaque != 0 || c.setsBlindly(&st, bind) }) {
		return c.lacking(slices.Collect(c.Backend.Defined())) // it will keep the backend, and may read anything
	}
	if c.Doubts.foreseen || onlySets || endsAtOnce || !c.Simple && len(bind) == 0 {
		return nil
	}
	names = append(c.lacking(c.Analyzer.StoredGets()), c.lacking(c.Readers.unset)...)
	names, c.Doubts.foreseen = c.withoutOwn(names, stmts, bind)
	return names
}

// lacking returns those of the names that the backend may know, and the session has never made.
func (c *Scope) lacking(names []string) (lacked []string) {
	for _, name := range names {
		if c.Backend.Knows(name) && c.Lacks(name) {
			lacked = append(lacked, name)
		}
	}
	return lacked
}

// setsBlindly reports whether a setting's name is one that the proxy cannot see, or cannot spell: SQL's EXECUTE gives it, or the server converts it.
func (c *Scope) setsBlindly(st *effects.Statement, bind []byte) bool {
	if body := c.Executes(st); body != nil {
		st, bind = &body[0], nil
	} else if len(bind) == 0 {
		return false
	}
	return slices.ContainsFunc(st.Sets, func(set effects.Setting) bool {
		_, known := c.SettingName(set, bind)
		return !known
	})
}

// backendKnowsBest reports whether the session may have made any name. It is then alone on a backend that had no other's.
func (c *Scope) backendKnowsBest() bool {
	return c.Pin == session.Unnamed || c.Doubts.opaque || c.Doubts.blind
}

// CheckNames says whether statements would find the custom settings of the session's backend as on one of its own.
func (c *Scope) CheckNames(stmts []effects.Statement, bind []byte) flow.Step {
	unknown := c.unknownReads(stmts, bind)
	// What only this attempt has left unknown, another backend can show.
	if len(unknown) > 0 && (!c.Source.Movable() || c.HadError || slices.ContainsFunc(unknown, c.Settings.Has) || slices.ContainsFunc(unknown, c.Unknown.MayHaveComputed)) {
		return flow.RefuseWith(c.refusalOfUnknown(unknown))
	}
	if !c.Backend.DefinesAny() || c.backendKnowsBest() {
		return flow.Step{}
	}
	// A backend that was chosen for lacking a name can have had it only from this attempt.
	sought := func(name string) bool { return c.Started && !c.Needs.Spare && slices.Contains(c.Needs.Unset, name) }
	names := append(slices.DeleteFunc(c.misread(stmts, bind), sought), unknown...)
	switch movable := c.Source.Movable(); {
	case !movable && len(names) > 0:
		return flow.RefuseWith(c.refusalOfMisread(names))
	case !movable:
		return flow.Step{}
	case !c.Request.InputDropped(): // or it could not start over, and is not failed on a mere chance
		names = append(names, slices.DeleteFunc(c.mayMisread(stmts, bind), sought)...)
	}
	if spare := c.precautions(stmts, bind); len(names)+len(spare) > 0 {
		return flow.RestartWith(flow.Needs{Unset: append(names, spare...), Spare: len(names) == 0})
	}
	return flow.Step{}
}

// NoteUnsetReads has later transactions prepared for what these statements read without the session having made it.
func (c *Scope) NoteUnsetReads(stmts []effects.Statement, bind []byte) {
	for i := range stmts {
		for _, get := range stmts[i].Gets {
			if name, _ := c.SettingName(get, bind); !get.Lenient && !get.Computed && !get.Hideable && c.mayBeFirst(name) {
				c.Readers.noteReadUnset(name)
			}
		}
	}
}

// Readers is the settings that any session has lately read without having made them.
type Readers struct{ unset []string }

// Len counts them.
func (r *Readers) Len() int { return len(r.unset) }

func (r *Readers) noteReadUnset(name string) {
	const most = 1024
	if !slices.Contains(r.unset, name) {
		r.unset = append(r.unset[max(0, len(r.unset)-most):], name)
	}
}

// refusalOfMisread also sees to it that a second try begins on a backend that will do.
func (c *Scope) refusalOfMisread(names []string) *wire.Error {
	for _, name := range names {
		if c.Readers.noteReadUnset(name); c.Delta.Fate(name) == session.Skipped {
			c.DB.noteHabit(habit{name: name}, true)
		}
	}
	code, hint := failure.CodeSerialization, "Run the transaction again."
	if c.Pin != 0 {
		code, hint = failure.CodeUnsupported, "Connect again."
	}
	return failure.Explained(failure.Because(replay.BackendUnfit, failure.New(code, `the setting "%s" cannot be shown as unset`, names[0])),
		"Another session has made it on the server connection to which this one is tied.", hint)
}

// Misreads reports whether statements would find a setting on the backend that they should not.
func (c *Scope) Misreads(stmts []effects.Statement) bool {
	return c.Pin != session.Unnamed && !c.Doubts.opaque && len(c.misread(stmts, nil)) > 0
}

// Assign notes a change that may outlast the transaction. A custom setting stays the session's own after a RESET, as ”.
func (c *Scope) Assign(name string, reset bool) {
	if c.Delta.Add(session.Assigned, name); !strings.Contains(name, ".") && !session.Identity(name) && !c.Startup.Has(name) {
		c.Delta.NoteReset(name, reset)
	}
}

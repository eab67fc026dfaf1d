package custom

import (
	"slices"
	"strings"
	"time"

	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/setbatch"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// A statement may skip a set_config, or fail before it, and the setting must then stay NULL. A backend that never
// had the name shows that. On any other it reads as empty, just as if the statement had made it so. There it is given
// the value session.Untouched for that statement, if nothing could see that. Where this proves nothing either, whether the
// session has made the name is unknown. It stays so until the session gives it a value, and a read that could tell is refused.

var sqlSwap = session.Own(probe.Swap, exchange.OIDText, exchange.OIDText, exchange.OIDText)

// Class is what the sessions of a class have lately met with custom settings.
type Class struct {
	missedAt map[string]time.Duration // when a statement that might have made a setting last did not, or not surely
}

func (u *Class) noteMissed(name string, now time.Duration) {
	const most = 1024
	if u.missedAt == nil {
		u.missedAt = map[string]time.Duration{}
	}
	bounded.Put(u.missedAt, most, name, now)
}

func (u *Class) missedLately(name string, now time.Duration) bool {
	at, missed := u.missedAt[name]
	return missed && now-at < 10*time.Minute
}

// isUnknown reports whether a setting may be NULL or empty on a connection of the session's own.
func (c *Scope) isUnknown(name string) bool {
	d := c.Delta
	switch fate := d.Fate(name); {
	case fate == session.Proven, d.Has(session.Sure, name):
		return false
	case fate == session.Doubted && !c.Lacks(name):
		return true
	}
	return slices.Contains(*c.Unknown, name) ||
		c.mayHaveComputed(name) && !c.Settings.Has(name) && c.Pin != session.Unnamed && !c.Doubts.opaque && !c.Analyzer.OfModule(name) && !c.Pool.HasDefault(name)
}

// mayBeFirst reports whether a statement that makes a setting may be the session's first to do so.
func (c *Scope) mayBeFirst(name string) bool {
	return outline.IsCustom(name) && (c.Lacks(name) || c.isUnknown(name))
}

// hasStrictReader reports whether anything is known to read a setting so that it can tell NULL from empty.
func (c *Scope) hasStrictReader(name string) bool {
	_, stored := slices.BinarySearch(c.Analyzer.StoredGets(), name)
	return stored || slices.Contains(c.Readers.unset, name)
}

// eachFirstSet yields the settings that statements may be the first to make, each with what runs and whether that could skip it.
func (c *Scope) eachFirstSet(stmts []effects.Statement, bind []byte, yield func(name string, set effects.Setting, st *effects.Statement, sure bool)) {
	for i := range stmts {
		st, values, sure := &stmts[i], bind, stmts[i].SetsSure
		if c.Source.Skips(st) {
			continue
		}
		sets := st.Sets
		if body := c.Executes(st); body != nil { // which EXPLAIN may not run
			st, sets, values, sure = &body[0], slices.Concat(sets, body[0].Sets), nil, false
		}
		for _, set := range sets {
			if name, _ := c.SettingName(set, values); c.mayBeFirst(name) {
				yield(name, set, st, sure)
			}
		}
		for _, name := range c.followedNames(st) {
			if c.mayBeFirst(name) {
				yield(name, effects.Setting{Name: name, Local: true}, st, false)
			}
		}
	}
}

// NoteFirstSets comes ahead of statements that are executed together.
func (c *Scope) NoteFirstSets(stmts []effects.Statement, bind []byte) {
	k := c.Doubts
	c.eachFirstSet(stmts, bind, func(name string, _ effects.Setting, st *effects.Statement, sure bool) {
		unknown := c.isUnknown(name)
		known := unknown || c.Backend.Knows(name)
		switch c.Delta.Expect(name, known); {
		case sure:
			c.Delta.Add(session.Sure, name)
		case slices.Contains(k.marked, name), (unknown || !known) && !c.hasStrictReader(name):
		case !known && !c.Block:
			k.fresh = append(k.fresh, name)
		case known && c.mayMark(name, stmts):
			k.marked, k.undone = append(k.marked, name), k.undone || st.Undoes || unknown
			c.Sender.Run(sqlSwap, exchange.Support, []byte(name), []byte{}, []byte(session.Untouched))
		default:
			k.others = append(k.others, name)
		}
	})
}

// MaySkipNew reports whether a statement may or may not be the first to make a setting. What follows it must wait to know.
func (c *Scope) MaySkipNew(st *effects.Statement) bool {
	return st.SetsAny || !st.SetsSure && slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return c.mayBeFirst(set.Name) })
}

// NeedsMarker reports whether only a marker could show if statements make a setting.
func (c *Scope) NeedsMarker(stmts []effects.Statement) (needs bool) {
	c.eachFirstSet(stmts, nil, func(name string, _ effects.Setting, _ *effects.Statement, sure bool) {
		needs = needs || !sure && c.Backend.Knows(name)
	})
	return needs
}

// mayMark reports whether statements cannot read a setting, and have made their last change to it by the time that they end.
func (c *Scope) mayMark(name string, stmts []effects.Statement) bool {
	const unsure = effects.ReadsAnySetting | effects.Opaque | effects.OwnTransaction | effects.Deferred | effects.NeedsBlock | effects.Acquires
	blind := func(st effects.Statement) bool {
		return st.Flags&unsure == 0 && !st.Fetches && !st.IsCursor && !c.Source.Unseen(&st) &&
			!slices.ContainsFunc(st.Gets, func(get effects.Setting) bool { return get.Covers(name) || get.Param != 0 })
	}
	return (c.InBlock || !c.Simple) && !effects.IsBare(&stmts[0]) && effects.IsASCII(name) && c.Analyzer.Inert(name) &&
		!slices.ContainsFunc(stmts, func(st effects.Statement) bool {
			body := c.Executes(&st)
			return st.Kind != effects.Plain && body == nil || !blind(st) || body != nil && !blind(body[0])
		})
}

// ReadDoubts asks for the settings in doubt, ahead of the next statements.
func (c *Scope) ReadDoubts(next []effects.Statement, bind []byte) {
	k := c.Doubts
	if k.asked || !c.Started || c.Failed || c.Erred {
		return
	}
	for _, name := range c.unknownReads(next, bind) { // a cursor, for one, may have made it since
		c.Delta.Expect(name, true)
		c.Delta.Make(name)
		c.Backend.Define(name)
		k.others = append(k.others, name)
	}
	if k.asked = len(k.marked)+len(k.others) > 0; k.asked {
		setbatch.Read(c.Sender, slices.Concat(k.marked, k.others), exchange.Support)
	}
	for _, name := range k.marked {
		c.Sender.Run(sqlSwap, exchange.Support, []byte(name), []byte(session.Untouched), []byte{})
	}
}

// unknownReads returns the unknown settings that statements read so that they could tell NULL from empty.
func (c *Scope) unknownReads(stmts []effects.Statement, bind []byte) (names []string) {
	if len(*c.Unknown)+len(c.Doubts.starts) == 0 && !c.Delta.Doubts() || bind != nil && len(bind) == 0 {
		return nil
	}
	named := slices.DeleteFunc(slices.Clone(*c.Unknown), func(entry string) bool { return strings.ContainsAny(entry, anyRest+followed) })
	for i := range stmts {
		for _, get := range stmts[i].Gets {
			if name, _ := c.SettingName(get, bind); outline.IsCustom(name) && !get.Computed {
				named = append(named, name)
			}
		}
	}
	for _, name := range outline.SortedUnion(named, c.Delta.Made) {
		for i := range stmts {
			if stmts[i].Kind != effects.Prepare && c.isUnknown(name) && c.reads(&stmts[i], name, bind) && !setsSurely(stmts[:i], name) {
				names = append(names, name)
				break
			}
		}
	}
	return names
}

// refusalOfUnknown also has the sessions that follow keep such a setting known.
func (c *Scope) refusalOfUnknown(names []string) *wire.Error {
	for _, name := range names {
		c.Readers.noteReadUnset(name)
		c.Class.noteMissed(name, c.Now)
	}
	return failure.Explained(failure.New(failure.CodeNotRunnable, `cannot tell whether the setting "%s" is unset or empty`, names[0]),
		"An earlier statement may or may not have set it, on a server connection that had it from another session.",
		"SET or RESET it, or connect again. A read within nullif(..., '') is not affected.")
}

// precautions returns the settings that statements could leave unknown on this backend, if it is worth a
// login to run them on another: for a known reader, and for a cursor or a procedure that commits, which get no marker.
// Only if a reader's setting has lately been missed is that worth a wait, so code that always makes it is never held back.
func (c *Scope) precautions(stmts []effects.Statement, bind []byte) (names []string) {
	if bind != nil && len(bind) == 0 || c.Request.IsPastMoving() {
		return nil
	}
	c.eachFirstSet(stmts, bind, func(name string, set effects.Setting, st *effects.Statement, sure bool) {
		if sure || !c.Lacks(name) || !c.Backend.Knows(name) || slices.Contains(c.Needs.Unset, name) {
			return
		}
		read := c.hasStrictReader(name)
		late := !set.Local && (st.IsCursor || st.Flags&effects.OwnTransaction != 0 && !c.InBlock)
		if read && c.Class.missedLately(name, c.Now) || (read || late) && c.Pool.CanSpare() {
			names = append(names, name)
		}
	})
	if names == nil || !c.Pool.MayOpenPrimary() {
		return nil
	}
	return names
}

// ProveSets follows the success of a statement that cannot have skipped its changes.
// changes is how long the delta was when it was sent.
func (c *Scope) ProveSets(st *effects.Statement, changes int) {
	d := c.Delta
	for _, set := range st.Sets {
		if d.Prove(set.Name); set.Param != 0 {
			for change := range d.Before(changes, session.Sure) {
				d.Prove(change.Name)
			}
		}
	}
}

// KeepMade gives the session the names that its transaction has made, or may have.
// left says that it may have committed or its client has seen it run. made and mayMake are as for KeepEarlier.
func (c *Scope) KeepMade(left bool, made, mayMake []string) {
	d := c.Delta
	for _, name := range d.Made {
		value, read := d.Value(name)
		switch fate := d.Fate(name); {
		case c.Settings.Has(name), c.Pin == session.Unnamed:
		case fate == session.Skipped, read && value == nil:
			c.Class.noteMissed(name, c.Now)
		case fate == session.Proven, fate == session.Unnoted, fate == session.Expected && read:
			c.KeepName(name)
		case read || left: // one that was lost with its backend has left nothing, unless its client has seen it run
			c.KeepName(name)
			*c.Unknown = append(*c.Unknown, name)
			c.Class.noteMissed(name, c.Now)
		}
	}
	c.KeepEarlier(made, mayMake, true)
	c.keepMadeSoFar()
	if len(*c.Unknown) > 0 {
		*c.Unknown = slices.DeleteFunc(*c.Unknown, func(name string) bool { return d.Fate(name) == session.Proven })
	}
	c.KeepComputed()
}

// KeepEarlier ends the transaction, with the names that its lost attempts have made or may have.
// Unless it has shown something or may have committed, the names that are in doubt count as skipped.
func (c *Scope) KeepEarlier(made, mayMake []string, shown bool) {
	for _, name := range made {
		c.KeepName(name)
	}
	for _, name := range mayMake {
		switch {
		case !shown, c.Pin == session.Unnamed:
		case isAskedList(name):
			if !slices.ContainsFunc(*c.Unknown, isAskedList) {
				*c.Unknown = append(*c.Unknown, name)
			}
		case !c.Settings.Has(name) && c.Delta.Fate(name) != session.Skipped:
			c.KeepName(name)
			*c.Unknown = append(*c.Unknown, name)
		}
	}
}

// Settle takes the answers to ReadDoubts.
func (c *Scope) Settle() {
	k := c.Doubts
	for _, name := range outline.SortedUnion(k.marked, k.others) {
		switch value, read := c.Delta.Take(name); {
		case !read:
		case value == nil:
			c.Delta.Skip(name)
		case !slices.Contains(k.marked, name):
		case *value != session.Untouched:
			c.Delta.Prove(name)
		case !k.undone:
			c.Delta.Skip(name)
		}
	}
	k.marked, k.undone, k.others, k.asked, k.running = nil, false, nil, false, nil
}

// ReadTheRest asks, ahead of the commit, for what could wait until then, and reports whether there was any.
func (c *Scope) ReadTheRest() bool {
	k := c.Doubts
	asks := k.HasRest() && !c.Erred
	if asks {
		setbatch.Read(c.Sender, k.fresh, exchange.Support)
		c.ReadUnnamed(exchange.Support)
	}
	k.fresh, k.unnamedUnread = nil, false
	return asks
}

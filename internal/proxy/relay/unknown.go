package relay

import (
	"slices"
	"strings"
	"time"

	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/takeover"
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

// doubts is the settings that an attempt's last statements may have been the first to make, and that are yet to be read.
type doubts struct {
	marked  []string
	undone  bool     // the statements could have taken a change back, so that only a marker that has gone proves anything
	others  []string // on a backend that knew them
	asked   bool
	fresh   []string           // on one that did not; those can wait for the commit
	running *effects.Statement // the latest of a Query that the server has begun to execute
	starts  []string           // of the names that any of its statements has computed
	foreign []string           // other sessions' names that the backend knew before the first of those

	unnamed       settingsReach // beyond those that its statements name
	unnamedUnread bool
	readsComputed bool     // a statement reads a setting whose name it computes
	newList       string   // the entry of askedSince, if this attempt has given it to the session
	unlisted      []string // the session's settings that such a statement had reset by the commit
	altered       []string // and those that it had changed, if only locally
	unsettled     string   // one whose lasting value only the epilogue can tell, until that has

	spelt          effects.SpeltChanges // by the code that the attempt has defined
	madeDeferrable bool                 // a trigger
	late           bool                 // code may run at the commit, of which only the epilogue can tell what it leaves
}

// nameUse is what the sessions of a class have lately met with custom settings.
type nameUse struct {
	missedAt map[string]time.Duration // when a statement that might have made a setting last did not, or not surely
}

func (u *nameUse) noteMissed(name string, now time.Duration) {
	const most = 1024
	if u.missedAt == nil {
		u.missedAt = map[string]time.Duration{}
	}
	bounded.Put(u.missedAt, most, name, now)
}

func (u *nameUse) missedLately(name string, now time.Duration) bool {
	at, missed := u.missedAt[name]
	return missed && now-at < 10*time.Minute
}

// isUnknown reports whether a setting may be NULL or empty on a connection of the session's own.
func (s *Session) isUnknown(name string) bool {
	d := &s.w.delta
	switch fate := d.Fate(name); {
	case fate == session.Proven, d.Has(session.Sure, name):
		return false
	case fate == session.Doubted && !s.lacks(name):
		return true
	}
	return slices.Contains(s.unknown, name) ||
		s.mayHaveComputed(name) && !s.settings.Has(name) && s.pin != session.Unnamed && !s.w.opaque && !s.class.db.Analyzer().OfModule(name) && !s.class.hasDefault(name)
}

func (c *class) hasDefault(name string) bool {
	_, has := c.defaultOf(name)
	return has
}

// mayBeFirst reports whether a statement that makes a setting may be the session's first to do so.
func (s *Session) mayBeFirst(name string) bool {
	return outline.IsCustom(name) && (s.lacks(name) || s.isUnknown(name))
}

// hasStrictReader reports whether anything is known to read a setting so that it can tell NULL from empty.
func (s *Session) hasStrictReader(name string) bool {
	_, stored := slices.BinarySearch(s.class.db.Analyzer().StoredGets(), name)
	return stored || slices.Contains(s.r.readUnset, name)
}

// eachFirstSet yields the settings that statements may be the first to make, each with what runs and whether that could skip it.
func (s *Session) eachFirstSet(stmts []effects.Statement, bind []byte, yield func(name string, set effects.Setting, st *effects.Statement, sure bool)) {
	for i := range stmts {
		st, values, sure := &stmts[i], bind, stmts[i].SetsSure
		if s.w.skips(st) {
			continue
		}
		sets := st.Sets
		if body := s.executes(st); body != nil { // which EXPLAIN may not run
			st, sets, values, sure = &body[0], slices.Concat(sets, body[0].Sets), nil, false
		}
		for _, set := range sets {
			if name, _ := s.outline().SettingName(set, values); s.mayBeFirst(name) {
				yield(name, set, st, sure)
			}
		}
		for _, name := range s.followedNames(st) {
			if s.mayBeFirst(name) {
				yield(name, effects.Setting{Name: name, Local: true}, st, false)
			}
		}
	}
}

// noteFirstSets comes ahead of statements that are executed together.
func (s *Session) noteFirstSets(stmts []effects.Statement, bind []byte) {
	w := s.w
	k := &w.doubts
	s.eachFirstSet(stmts, bind, func(name string, _ effects.Setting, st *effects.Statement, sure bool) {
		unknown := s.isUnknown(name)
		known := unknown || s.backend.reuse.Knows(name)
		switch w.delta.Expect(name, known); {
		case sure:
			w.delta.Add(session.Sure, name)
		case slices.Contains(k.marked, name), (unknown || !known) && !s.hasStrictReader(name):
		case !known:
			k.fresh = append(k.fresh, name)
		case s.mayMark(name, stmts):
			k.marked, k.undone = append(k.marked, name), k.undone || st.Undoes || unknown
			s.run(sqlSwap, exchange.Support, []byte(name), []byte{}, []byte(session.Untouched))
		default:
			k.others = append(k.others, name)
		}
	})
}

// maySkipNew reports whether a statement may or may not be the first to make a setting. What follows it must wait to know.
func (s *Session) maySkipNew(st *effects.Statement) bool {
	return st.SetsAny || !st.SetsSure && slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return s.mayBeFirst(set.Name) })
}

// needsMarker reports whether only a marker could show if statements make a setting.
func (s *Session) needsMarker(stmts []effects.Statement) (needs bool) {
	s.eachFirstSet(stmts, nil, func(name string, _ effects.Setting, _ *effects.Statement, sure bool) {
		needs = needs || !sure && s.backend.reuse.Knows(name)
	})
	return needs
}

// mayMark reports whether statements cannot read a setting, and have made their last change to it by the time that they end.
func (s *Session) mayMark(name string, stmts []effects.Statement) bool {
	const unsure = effects.ReadsAnySetting | effects.Opaque | effects.OwnTransaction | effects.Deferred | effects.NeedsBlock | effects.Acquires
	blind := func(st effects.Statement) bool {
		return st.Flags&unsure == 0 && !st.Fetches && !st.IsCursor && !s.unseen(&st) &&
			!slices.ContainsFunc(st.Gets, func(get effects.Setting) bool { return get.Covers(name) || get.Param != 0 })
	}
	w := s.w
	return (w.inBlock() || !w.Script.Active()) && !effects.IsBare(&stmts[0]) && effects.IsASCII(name) && s.class.db.Analyzer().Inert(name) &&
		!slices.ContainsFunc(stmts, func(st effects.Statement) bool {
			body := s.executes(&st)
			return st.Kind != effects.Plain && body == nil || !blind(st) || body != nil && !blind(body[0])
		})
}

// readDoubts asks for the settings in doubt, ahead of the next statements.
func (s *Session) readDoubts(next []effects.Statement, bind []byte) {
	w := s.w
	k := &w.doubts
	if k.asked || !w.started || w.Status() == wire.Failed || w.erred {
		return
	}
	for _, name := range s.unknownReads(next, bind) { // a cursor, for one, may have made it since
		w.delta.Expect(name, true)
		w.delta.Make(name)
		s.backend.reuse.Define(name)
		k.others = append(k.others, name)
	}
	if k.asked = len(k.marked)+len(k.others) > 0; k.asked {
		s.readValues(slices.Concat(k.marked, k.others), exchange.Support)
	}
	for _, name := range k.marked {
		s.run(sqlSwap, exchange.Support, []byte(name), []byte(session.Untouched), []byte{})
	}
}

// settlesDoubts takes the answers. If it returns false, the session is waiting for them.
func (s *Session) settlesDoubts(next []effects.Statement, bind []byte) bool {
	w := s.w
	k := &w.doubts
	if !w.holdings.text.watch.restored(s) {
		return false
	}
	if s.readDoubts(next, bind); len(k.marked)+len(k.others) == 0 || k.asked && !s.caughtUp() {
		return !k.asked
	}
	for _, name := range outline.SortedUnion(k.marked, k.others) {
		switch value, read := w.delta.Take(name); {
		case !read:
		case value == nil:
			w.delta.Skip(name)
		case !slices.Contains(k.marked, name):
		case *value != session.Untouched:
			w.delta.Prove(name)
		case !k.undone:
			w.delta.Skip(name)
		}
	}
	k.marked, k.undone, k.others, k.asked, k.running = nil, false, nil, false, nil
	return true
}

// knowsWhatItMade is settlesDoubts ahead of the commit. The rest are read too, since their backend may die in that.
func (s *Session) knowsWhatItMade() bool {
	k := &s.w.doubts
	if !s.settlesDoubts(nil, nil) {
		return false
	}
	if (k.fresh != nil || k.unnamedUnread) && !s.w.erred {
		s.readValues(k.fresh, exchange.Support)
		s.readUnnamed(exchange.Support)
		s.askWhatTextHolds()
		s.w.holdings.text.watch.ask(s, exchange.Support, true)
		s.flush()
	}
	k.fresh, k.unnamedUnread = nil, false
	return true
}

// unknownReads returns the unknown settings that statements read so that they could tell NULL from empty.
func (s *Session) unknownReads(stmts []effects.Statement, bind []byte) (names []string) {
	if len(s.unknown)+len(s.w.doubts.starts) == 0 && !s.w.delta.Doubts() || bind != nil && len(bind) == 0 {
		return nil
	}
	named := slices.DeleteFunc(slices.Clone(s.unknown), func(entry string) bool { return strings.ContainsAny(entry, anyRest+followed) })
	for i := range stmts {
		for _, get := range stmts[i].Gets {
			if name, _ := s.outline().SettingName(get, bind); outline.IsCustom(name) && !get.Computed {
				named = append(named, name)
			}
		}
	}
	for _, name := range outline.SortedUnion(named, s.w.delta.Made) {
		for i := range stmts {
			if stmts[i].Kind != effects.Prepare && s.isUnknown(name) && s.reads(&stmts[i], name, bind) && !setsSurely(stmts[:i], name) {
				names = append(names, name)
				break
			}
		}
	}
	return names
}

// refusalOfUnknown also has the sessions that follow keep such a setting known.
func (s *Session) refusalOfUnknown(names []string) *wire.Error {
	for _, name := range names {
		s.r.noteReadUnset(name)
		s.class.names.noteMissed(name, s.r.now)
	}
	return failure.Explained(failure.New(failure.CodeNotRunnable, `cannot tell whether the setting "%s" is unset or empty`, names[0]),
		"An earlier statement may or may not have set it, on a server connection that had it from another session.",
		"SET or RESET it, or connect again. A read within nullif(..., '') is not affected.")
}

// precautions returns the settings that statements could leave unknown on this backend, if it is worth a
// login to run them on another: for a known reader, and for a cursor or a procedure that commits, which get no marker.
// Only if a reader's setting has lately been missed is that worth a wait, so code that always makes it is never held back.
func (s *Session) precautions(stmts []effects.Statement, bind []byte) (names []string) {
	w, c, now := s.w, s.class, s.r.now
	if bind != nil && len(bind) == 0 || w.journal.Told() || w.journal.Verifying() || w.recovered || w.flags&markable != 0 || w.basis.Bar(w.asRun()) != "" {
		return nil
	}
	s.eachFirstSet(stmts, bind, func(name string, set effects.Setting, st *effects.Statement, sure bool) {
		if sure || !s.lacks(name) || !s.backend.reuse.Knows(name) || slices.Contains(w.needs.Unset, name) {
			return
		}
		read := s.hasStrictReader(name)
		late := !set.Local && (st.IsCursor || st.Flags&effects.OwnTransaction != 0 && !w.inBlock())
		if read && c.names.missedLately(name, now) || (read || late) && s.r.sched.CanSpare(c.Class) {
			names = append(names, name)
		}
	})
	if names == nil || c.primaryFailedAt != 0 && now-c.primaryFailedAt < time.Minute || c.planLogin().obstacle != "" {
		return nil
	}
	return names
}

// proveSets follows the success of a statement that cannot have skipped its changes.
func (s *Session) proveSets(e *expect, st *effects.Statement) {
	d := &s.w.delta
	for _, set := range st.Sets {
		if d.Prove(set.Name); set.Param != 0 {
			for c := range d.Before(int(e.changes), session.Sure) {
				d.Prove(c.Name)
			}
		}
	}
}

// keepMade gives the session the names that its transaction has made, or may have.
func (s *Session) keepMade() {
	w := s.w
	d := &w.delta
	for _, name := range d.Made {
		value, read := d.Value(name)
		switch fate := d.Fate(name); {
		case s.settings.Has(name), s.pin == session.Unnamed:
		case fate == session.Skipped, read && value == nil:
			s.class.names.noteMissed(name, s.r.now)
		case fate == session.Proven, fate == session.Unnoted, fate == session.Expected && read:
			s.keepName(name)
		case read || !w.commit.LeftNothing() || w.live.HasBlock(): // one that was lost with its backend has left nothing, unless its client has seen it run
			s.keepName(name)
			s.unknown = append(s.unknown, name)
			s.class.names.noteMissed(name, s.r.now)
		}
	}
	s.keepMadeNames(w.madeEarlier, true)
	if len(s.unknown) > 0 {
		s.unknown = slices.DeleteFunc(s.unknown, func(name string) bool { return d.Fate(name) == session.Proven })
	}
	s.keepComputed()
}

// giveTo ends the transaction. Unless it has shown something or may have committed, the names that are in doubt count as skipped.
func (s *Session) keepMadeNames(m takeover.MadeNames, shown bool) {
	for _, name := range m.Made {
		s.keepName(name)
	}
	for _, name := range m.MayMake {
		switch {
		case !shown, s.pin == session.Unnamed:
		case isAskedList(name):
			if !slices.ContainsFunc(s.unknown, isAskedList) {
				s.unknown = append(s.unknown, name)
			}
		case !s.settings.Has(name) && s.w.delta.Fate(name) != session.Skipped:
			s.keepName(name)
			s.unknown = append(s.unknown, name)
		}
	}
}

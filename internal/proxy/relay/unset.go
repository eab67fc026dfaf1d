package relay

import (
	"slices"

	"holdfast/internal/proxy/relay/failure"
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

// noteMade follows a statement that has run, or has failed and may have got far enough.
func (s *Session) noteMade(e *expect, st *effects.Statement) {
	w := s.w
	made := func(name string) {
		if s.backend.reuse.Define(name); outline.IsCustom(name) && !s.settings.Has(name) {
			w.delta.Make(name)
		}
	}
	if st.SetsFirst && len(st.Sets) > 0 && !w.cutShort && (e.sent == wire.Execute || w.doubts.running == st) {
		w.delta.Prove(st.Sets[0].Name)
	}
	if body := s.executes(st); body != nil {
		st = &body[0]
	} else if st.Kind == effects.Prepare {
		return
	}
	for _, name := range s.followedNames(st) {
		made(name)
	}
	for _, set := range st.Sets {
		if made(set.Name); set.Param == 0 {
			continue
		}
		for c := range w.delta.Before(int(e.changes), session.Changed) {
			made(c.Name)
		}
	}
}

// appendUnsure adds the names that the transaction may have made without leaving a value.
// Code may have skipped them, and a backend that still lacks one shows that.
func (s *Session) appendUnsure(names []string) []string {
	listed := map[string]bool{}
	for _, name := range names {
		listed[name] = true
	}
	add := func(name string) {
		if outline.IsCustom(name) && !s.settings.Has(name) && !listed[name] {
			names, listed[name] = append(names, name), true
		}
	}
	for c := range s.w.delta.Each(session.Localized) {
		add(c.Name)
	}
	for _, name := range s.w.delta.Made {
		add(name)
	}
	return names
}

// keepName has the session keep a name that it has made and has no value for. A
// session that keeps its backend for good leaves that to the backend.
func (s *Session) keepName(name string) {
	if outline.IsCustom(name) && !s.settings.Has(name) && s.pin != session.Unnamed {
		s.settings.Set(name, session.Blank)
		s.eager = eagerSettings{}
	}
}

// resetTo gives the session other settings, and leaves it the custom names of those that it had.
func (s *Session) resetTo(settings session.Settings) {
	for name := range s.settings.All() {
		if outline.IsCustom(name) && !settings.Has(name) && s.pin != session.Unnamed { // see keepName; a LOAD may have reserved it since
			settings.Set(name, session.Blank)
		}
	}
	s.settings, s.eager = settings, eagerSettings{}
}

// lacks reports whether a setting would be NULL on a connection of the session's own.
func (s *Session) lacks(name string) bool {
	d := &s.w.delta
	return !s.class.hasDefault(name) && !s.settings.Has(name) && !s.mayHaveComputed(name) && (d.Fate(name) == session.Skipped || !d.HasMade(name) && !d.Has(session.Lent|session.Changed, name)) &&
		!s.class.db.Analyzer().OfModule(name)
}

// reads reports whether a statement may read a setting so that it can tell NULL from empty.
func (s *Session) reads(st *effects.Statement, name string, bind []byte) bool {
	return slices.ContainsFunc(st.Gets, func(get effects.Setting) bool {
		get.Name, _ = s.outline().SettingName(get, bind)
		return !get.Lenient && get.Covers(name)
	})
}

func setsSurely(stmts []effects.Statement, name string) bool {
	return slices.ContainsFunc(stmts, func(st effects.Statement) bool {
		return st.SetsSure && slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return set.Name == name })
	})
}

// misread returns the settings that the statements would find on the backend, and should not.
func (s *Session) misread(stmts []effects.Statement, bind []byte) (names []string) {
	b, hides := s.backend, s.hides(stmts, bind)
	for i := range stmts {
		for _, get := range stmts[i].Gets {
			add := func(name string) {
				if b.reuse.Knows(name) && s.lacks(name) && !setsSurely(stmts[:i], name) && (!hides || !get.Hideable || !s.mayHide(name)) {
					names = append(names, name)
				}
			}
			switch name, known := s.outline().SettingName(get, bind); {
			case !known, get.Lenient, stmts[i].Kind == effects.Prepare:
			case get.Computed:
				for name := range b.reuse.Defined() {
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
func (s *Session) mayMisread(stmts []effects.Statement, bind []byte) (names []string) {
	w := s.w
	onlySets := !slices.ContainsFunc(stmts, func(st effects.Statement) bool {
		return !outline.SetsAsTold(&st) && st.Kind != effects.Savepoint && st.Kind != effects.Release || st.Flags&markable != 0
	})
	pins := effects.AnyOf(stmts, effects.Acquires)
	endsAtOnce := !w.HasBlock() && !pins && (w.read || w.lone || w.Script.Active() && len(w.Script.Query().Statements) == 1)
	if pins && !w.started && !s.needing().PinsRoutinely(stmts) || slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Flags&effects.Opaque != 0 || s.setsBlindly(&st, bind) }) {
		return s.lacking(slices.Collect(s.backend.reuse.Defined())) // it will keep the backend, and may read anything
	}
	if w.foreseen || onlySets || endsAtOnce || !w.Script.Active() && len(bind) == 0 {
		return nil
	}
	names = append(s.lacking(s.class.db.Analyzer().StoredGets()), s.lacking(s.r.readUnset)...)
	names, w.foreseen = s.withoutOwn(names, stmts, bind)
	return names
}

// lacking returns those of the names that the backend may know, and the session has never made.
func (s *Session) lacking(names []string) (lacked []string) {
	for _, name := range names {
		if s.backend.reuse.Knows(name) && s.lacks(name) {
			lacked = append(lacked, name)
		}
	}
	return lacked
}

// setsBlindly reports whether a setting's name is one that the proxy cannot see, or cannot spell: SQL's EXECUTE gives it, or the server converts it.
func (s *Session) setsBlindly(st *effects.Statement, bind []byte) bool {
	if body := s.executes(st); body != nil {
		st, bind = &body[0], nil
	} else if len(bind) == 0 {
		return false
	}
	return slices.ContainsFunc(st.Sets, func(set effects.Setting) bool {
		_, known := s.outline().SettingName(set, bind)
		return !known
	})
}

// backendKnowsBest reports whether the session may have made any name. It is then alone on a backend that had no other's.
func (s *Session) backendKnowsBest() bool { return s.pin == session.Unnamed || s.w.opaque || s.w.blind }

// noteReads comes ahead of the checks of statements.
func (s *Session) noteReads(stmts []effects.Statement, bind []byte) {
	s.noteUnsetReads(stmts, bind)
	s.backend.reuse.NoteLateModules(s.needing(), stmts, bind)
}

// checkNames says whether statements would find the custom settings of the session's backend as on one of its own.
func (s *Session) checkNames(stmts []effects.Statement, bind []byte) step {
	w := s.w
	unknown := s.unknownReads(stmts, bind)
	// What only this attempt has left unknown, another backend can show.
	if len(unknown) > 0 && (!s.movable() || w.hadError || slices.ContainsFunc(unknown, s.settings.Has) || slices.ContainsFunc(unknown, s.computedEarlier)) {
		return refuseWith(s.refusalOfUnknown(unknown))
	}
	if !s.backend.reuse.DefinesAny() || s.backendKnowsBest() {
		return step{}
	}
	// A backend that was chosen for lacking a name can have had it only from this attempt.
	sought := func(name string) bool { return w.started && !w.needs.Spare && slices.Contains(w.needs.Unset, name) }
	names := append(slices.DeleteFunc(s.misread(stmts, bind), sought), unknown...)
	switch movable := s.movable(); {
	case !movable && len(names) > 0:
		return refuseWith(s.refusalOfMisread(names))
	case !movable:
		return step{}
	case !w.journal.Dropped(): // or it could not start over, and is not failed on a mere chance
		names = append(names, slices.DeleteFunc(s.mayMisread(stmts, bind), sought)...)
	}
	if spare := s.precautions(stmts, bind); len(names)+len(spare) > 0 {
		return restartWith(reuse.Needs{Unset: append(names, spare...), Spare: len(names) == 0})
	}
	return step{}
}

// movable reports whether the transaction may start over on another backend.
func (s *Session) movable() bool {
	w := s.w
	return s.pin == 0 && w.basis.LockRefusal() == "" && w.flags&effects.Holds == 0 && (w.basis.Bar(w.asRun()) == "" || !w.snapshotTaken)
}

// noteUnsetReads has later transactions prepared for what these statements read without the session having made it.
func (s *Session) noteUnsetReads(stmts []effects.Statement, bind []byte) {
	for i := range stmts {
		for _, get := range stmts[i].Gets {
			if name, _ := s.outline().SettingName(get, bind); !get.Lenient && !get.Computed && !get.Hideable && s.mayBeFirst(name) {
				s.r.noteReadUnset(name)
			}
		}
	}
}

func (r *Relay) noteReadUnset(name string) {
	const most = 1024
	if !slices.Contains(r.readUnset, name) {
		r.readUnset = append(r.readUnset[max(0, len(r.readUnset)-most):], name)
	}
}

// refusalOfMisread also sees to it that a second try begins on a backend that will do.
func (s *Session) refusalOfMisread(names []string) *wire.Error {
	for _, name := range names {
		if s.r.noteReadUnset(name); s.w.delta.Fate(name) == session.Skipped {
			s.class.db.noteHabit(habit{name: name}, true)
		}
	}
	code, hint := failure.CodeSerialization, "Run the transaction again."
	if s.pin != 0 {
		code, hint = failure.CodeUnsupported, "Connect again."
	}
	return failure.Explained(failure.Because(replay.BackendUnfit, failure.New(code, `the setting "%s" cannot be shown as unset`, names[0])),
		"Another session has made it on the server connection to which this one is tied.", hint)
}

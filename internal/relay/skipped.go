package relay

import (
	"bytes"
	"slices"

	"holdfast/internal/effects"
	"holdfast/internal/probe"
	"holdfast/internal/session"
	"holdfast/internal/wire"
)

// Code may skip a set_config, and the setting must then stay NULL. On a backend that knew the name it reads as empty,
// just as if the code had made it so. So for one statement it is given the value session.Untouched. If the
// code could see that, or take its own change back, a transaction that has shown nothing starts over on a backend that can tell.
// So does one whose statement fails, since the rollback restores that value. Code that outlasts its statement begins on such a backend.
// A change that can only be local is worth no backend: triggers make those all the time, and each short session would use one up.

var sqlSwap = session.Own(probe.Swap, oidText, oidText, oidText)

// skips is the settings that an attempt's code may have been the first to make, on a backend that knew them.
type skips struct {
	marked, unmarked []string
	asked            bool
	lasting          []string // of both, those whose change could outlast the transaction
	failed           bool     // the code's statement, by an error that a second run would probably meet too
}

// noteSkippable comes ahead of statements that are executed together.
func (s *Session) noteSkippable(stmts []effects.Statement) {
	w := s.w
	k := &w.skippable
	for i := range stmts {
		if stmts[i].SetsAny {
			w.delta.ForgetSkipped()
		}
		for _, set := range stmts[i].Sets {
			name := set.Name
			if !s.maySkip(&stmts[i], name) || slices.Contains(k.marked, name) {
				continue
			}
			if !set.Local {
				k.lasting = append(k.lasting, name)
			}
			switch {
			case s.mayMark(name, stmts):
				k.marked = append(k.marked, name)
				s.run(sqlSwap, support, []byte(name), []byte{}, []byte(session.Untouched))
			case !set.Local && !slices.Contains(w.avoids, name):
				k.unmarked = append(k.unmarked, name)
			}
		}
	}
}

// maySkip reports whether a statement's code may be the first to make a setting that the backend knows already.
func (s *Session) maySkip(st *effects.Statement, name string) bool {
	return st.RunsCode && !s.w.skips(st) && s.backend.knows(name) && s.lacks(name)
}

// skippedUnseen returns such settings of a procedure that commits, which cannot run again, and of a cursor, which runs later.
func (s *Session) skippedUnseen(stmts []effects.Statement) (names []string) {
	w := s.w
	for i := range stmts {
		st := &stmts[i]
		commits := st.Flags&effects.OwnTransaction != 0 && !w.block && !w.wrapped
		for _, set := range st.Sets {
			if (commits || st.IsCursor) && !set.Local && s.maySkip(st, set.Name) && !slices.Contains(w.avoids, set.Name) && s.mayRunUnnoticed() {
				names = append(names, set.Name)
			}
		}
	}
	return names
}

// mayRunUnnoticed reports whether the transaction can start over, with no earlier reply that a second run could give otherwise.
func (s *Session) mayRunUnnoticed() bool {
	w := s.w
	return !w.journal.Told() && !w.journal.Verifying() && w.barred() == "" && s.movable()
}

// noteFailedCode follows the failure of a statement, with this SQLSTATE.
func (s *Session) noteFailedCode(st *effects.Statement, code []byte) {
	k := &s.w.skippable
	k.failed = !worthRetrying(code) && !bytes.HasPrefix(code, []byte("5")) && st.RunsCode && slices.ContainsFunc(st.Sets, func(set effects.Setting) bool {
		return slices.Contains(k.lasting, set.Name) && !slices.Contains(s.w.avoids, set.Name)
	})
}

// retriesFailedCode reports whether the failed transaction is to start over, on a backend that shows how far its code got.
// One that may have drawn on a sequence does not, since applications count failures in that way.
func (s *Session) retriesFailedCode() bool {
	w := s.w
	if !w.skippable.failed || !w.commit.Failed() || !w.commit.Covered() || len(w.delta.Advanced) > 0 || w.flags&effects.Opaque != 0 || !s.mayRunUnnoticed() {
		return false
	}
	w.avoid(w.skippable.lasting)
	return true
}

// maySkipNew reports whether a statement's code may be the first to make a setting. What follows it must wait to know.
func (s *Session) maySkipNew(st *effects.Statement) bool {
	return st.RunsCode && slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return isCustom(set.Name) && s.lacks(set.Name) })
}

// mayMark reports whether statements cannot read a setting, and leave it as they last made it by the time that they end.
func (s *Session) mayMark(name string, stmts []effects.Statement) bool {
	const unsure = effects.ReadsAnySetting | effects.Opaque | effects.OwnTransaction | effects.Deferred | effects.NeedsBlock | effects.Acquires
	w := s.w
	return (w.block || w.wrapped || !w.script.active) && takesSnapshot(&stmts[0]) && effects.IsASCII(name) && s.class.db.analyzer.Inert(name) &&
		!slices.ContainsFunc(stmts, func(st effects.Statement) bool {
			return st.Kind != effects.Plain || st.Flags&unsure != 0 || st.GetsAny || st.Fetches || st.Undoes || s.unseen(&st) ||
				slices.ContainsFunc(st.Gets, func(get effects.Setting) bool { return get.Name == name || get.Param != 0 })
		})
}

// knowsWhatItMade comes ahead of the next statement, or of the commit. If it returns false, the session is waiting or starts over.
func (s *Session) knowsWhatItMade() bool {
	w := s.w
	k := &w.skippable
	if len(k.marked)+len(k.unmarked) == 0 {
		return true
	}
	if !k.asked && w.status != wire.Failed && !w.erred {
		if !s.mayRunUnnoticed() {
			k.unmarked = nil
		}
		s.readValues(slices.Concat(k.marked, k.unmarked), support)
		for _, name := range k.marked {
			s.run(sqlSwap, support, []byte(name), []byte(session.Untouched), []byte{})
		}
		k.asked = len(k.marked)+len(k.unmarked) > 0
	}
	if k.asked && !s.caughtUp() {
		return false
	}
	for _, name := range k.marked {
		w.delta.Take(name)
	}
	empty := slices.DeleteFunc(k.unmarked, func(name string) bool {
		value := w.delta.Take(name)
		return value == nil || *value != "" || w.delta.Masked(name)
	})
	moves := k.asked && len(empty) > 0 && w.status != wire.Failed && !w.erred && !w.journal.Told()
	if *k = (skips{}); !moves {
		return true
	}
	w.avoid(empty)
	s.rerun()
	return false
}

package relay

import (
	"slices"

	"holdfast/internal/shared/effects"
)

// An application that connects for each request would use up a backend with each, if every
// transaction had to begin on one that lacks the settings which it is about to make itself.
// Many first look their user up, or compute a setting. After only those a transaction can still be moved,
// at the risk that they give other rows, so it is left in place if its like have gone on to make them.

// habit is a setting, and the shape of the read with which transactions begin. With no shape, it is one that code has skipped and then missed.
type habit struct{ opener, name string }

// withoutOwn takes out the names that the transaction makes itself. If some only may be, it must be asked again.
func (s *Session) withoutOwn(names []string, stmts []effects.Statement, bind []byte) (rest []string, settled bool) {
	w := s.w
	for i := range stmts {
		for _, set := range stmts[i].Sets {
			if own, _ := s.outline().SettingName(set, bind); stmts[i].Kind != effects.Prepare && (stmts[i].SetsSure || !s.class.db.habits[habit{name: own}]) {
				names = slices.DeleteFunc(names, func(name string) bool { return name == own })
			}
		}
	}
	if len(names) == 0 || !s.onlyLooksUp(stmts) {
		return names, true
	}
	if w.opener == "" {
		w.opener = w.query.Shape
	}
	all := len(names)
	names = slices.DeleteFunc(names, func(name string) bool { return s.class.db.habits[habit{w.opener, name}] })
	return names, len(names) == all
}

// onlyLooksUp reports whether the block can be run again after the statements.
func (s *Session) onlyLooksUp(stmts []effects.Statement) bool {
	w := s.w
	if !w.HasBlock() || w.query == nil || w.snapshot || slices.ContainsFunc(stmts, func(st effects.Statement) bool {
		return !effects.ProvenRead(&st) && (len(st.Sets) == 0 || st.Flags&markable != 0)
	}) {
		return false
	}
	level := w.OpenedBy().Effects.Isolation
	return level == effects.ReadCommitted || level == effects.DefaultIsolation && !s.defaultsToSnapshot(s.backend.snapshotDefault)
}

// noteHabits takes the names that a transaction has made, or has had to be moved for. One move settles it.
func (s *Session) noteHabits(names []string, made bool) {
	db, opener := s.class.db, s.w.opener
	for _, name := range names {
		if _, known := db.habits[habit{opener, name}]; opener != "" && (!known || !made) {
			db.noteHabit(habit{opener, name}, made)
		}
	}
}

func (db *database) noteHabit(h habit, holds bool) {
	const most = 4096
	if db.habits == nil || len(db.habits) >= most {
		db.habits = map[habit]bool{}
	}
	db.habits[h] = holds
}

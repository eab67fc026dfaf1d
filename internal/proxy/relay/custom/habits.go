package custom

import (
	"slices"

	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/shared/effects"
)

// An application that connects for each request would use up a backend with each, if every
// transaction had to begin on one that lacks the settings which it is about to make itself.
// Many first look their user up, or compute a setting. After only those a transaction can still be moved,
// at the risk that they give other rows, so it is left in place if its like have gone on to make them.

// habit is a setting, and the shape of the read with which transactions begin. With no shape, it is one that code has skipped and then missed.
type habit struct{ opener, name string }

// withoutOwn takes out the names that the transaction makes itself. If some only may be, it must be asked again.
func (c *Scope) withoutOwn(names []string, stmts []effects.Statement, bind []byte) (rest []string, settled bool) {
	for i := range stmts {
		for _, set := range stmts[i].Sets {
			if own, _ := c.SettingName(set, bind); stmts[i].Kind != effects.Prepare && (stmts[i].SetsSure || !c.DB.habits[habit{name: own}]) {
				names = slices.DeleteFunc(names, func(name string) bool { return name == own })
			}
		}
	}
	if len(names) == 0 || !c.onlyLooksUp(stmts) {
		return names, true
	}
	if *c.Opener == "" {
		*c.Opener = c.Query.Shape
	}
	all := len(names)
	names = slices.DeleteFunc(names, func(name string) bool { return c.DB.habits[habit{*c.Opener, name}] })
	return names, len(names) == all
}

// NoteHabits takes the names that a transaction has made, or has had to be moved for. One move settles it.
func (c *Scope) NoteHabits(names []string, made bool) {
	opener := *c.Opener
	for _, name := range names {
		if _, known := c.DB.habits[habit{opener, name}]; opener != "" && (!known || !made) {
			c.DB.noteHabit(habit{opener, name}, made)
		}
	}
}

func (db *Database) noteHabit(h habit, holds bool) {
	const most = 4096
	if db.habits == nil || len(db.habits) >= most {
		db.habits = map[habit]bool{}
	}
	db.habits[h] = holds
}

// onlyLooksUp reports whether the block can be run again after the statements.
func (c *Scope) onlyLooksUp(stmts []effects.Statement) bool {
	if !c.Block || c.Query == nil || c.Snapshot || slices.ContainsFunc(stmts, func(st effects.Statement) bool {
		return !effects.ProvenRead(&st) && (len(st.Sets) == 0 || st.Flags&commit.Markable != 0)
	}) {
		return false
	}
	return c.Request.ReadsCommitted()
}

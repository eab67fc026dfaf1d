package effects

import (
	"slices"

	"holdfast/internal/shared/sqltext"
)

// lately lists the names that the last revisions of a catalog have changed. It is immutable.
// An analysis has a name for each partition, and among thousands some name always shares its stamp with one that has changed.
type lately struct {
	names []string
	marks []latelyMark // oldest first
}

// latelyMark says how many of the last names have changed since a version.
type latelyMark struct {
	version uint32
	names   int
}

const (
	mostLatelyNames = 2048
	mostLatelyMarks = 256
)

// after returns the list for the revision that follows a version.
func (l lately) after(version uint32, names []string) (next lately) {
	for _, m := range append(slices.Clip(l.marks[max(0, len(l.marks)-mostLatelyMarks):]), latelyMark{version: version}) {
		if m.names += len(names); m.names <= mostLatelyNames {
			next.marks = append(next.marks, m)
		}
	}
	if len(next.marks) > 0 {
		next.names = slices.Concat(l.names[len(l.names)+len(names)-next.marks[0].names:], names)
	}
	return next
}

// anyChanged reports whether one of the sorted names matters, and may have changed since a version. It goes through the shorter list.
func (l lately) anyChanged(names []string, since uint32, byName stampOf, matters func(name string) bool) bool {
	if isAmong(names, sqltext.Hole) {
		return true
	}
	i, listed := slices.BinarySearchFunc(l.marks, since, func(m latelyMark, v uint32) int { return int(m.version) - int(v) })
	if !listed || l.marks[i].names >= len(names) {
		return slices.ContainsFunc(names, func(name string) bool { return byName(name).Load() > since && matters(name) })
	}
	return slices.ContainsFunc(l.names[len(l.names)-l.marks[i].names:], func(name string) bool { return isAmong(names, name) && matters(name) })
}

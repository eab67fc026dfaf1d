package takeover

import "holdfast/internal/proxy/checkpoint"

// Stamp is the part of a class's login that can change.
type Stamp struct {
	Credentials     any
	SnapshotDefault bool
	Cluster         string
}

// Logins has a note for each class of sessions, with what those have in common. C is a handle on a class.
type Logins[C comparable] struct {
	arena  *checkpoint.Arena
	stamp  func(C) (s Stamp, inUse bool)
	encode func(C) []byte
	notes  map[C]*loginNote
}

type loginNote struct {
	*checkpoint.Note
	stamp Stamp
}

// NewLogins is told how to get a class's stamp and its note.
func NewLogins[C comparable](arena *checkpoint.Arena, stamp func(C) (s Stamp, inUse bool), encode func(C) []byte) Logins[C] {
	return Logins[C]{arena, stamp, encode, map[C]*loginNote{}}
}

// Save brings the notes up to date. It is told of credentials that have changed within.
func (l *Logins[C]) Save(changed any) {
	for class, note := range l.notes {
		if now, inUse := l.stamp(class); !inUse {
			note.Close()
			delete(l.notes, class)
		} else if note.stamp != now || now.Credentials == changed {
			note.stamp = now
			note.Set(l.encode(class))
		}
	}
}

// cell returns that of a class's note.
func (l *Logins[C]) cell(class C) uint32 {
	if l.notes[class] == nil {
		stamp, _ := l.stamp(class)
		l.notes[class] = &loginNote{l.arena.NewNote(l.encode(class)), stamp}
	}
	return l.notes[class].Cell()
}

// Package session holds what a client's session is made of, as plain values:
// settings, reported parameters, prepared statements and sequence values.
// Any backend can be given them, so none of them ties a session to one.
package session

import (
	"iter"
	"slices"
	"strings"
	"unique"
)

// pair has an interned name, because thousands of sessions hold the same names.
// Values can all differ, and interning one costs many times its size.
type pair struct {
	name  unique.Handle[string]
	value string
}

// Settings maps lower-case names to values. The zero value is empty.
type Settings struct {
	pairs   []pair  // sorted by name
	changes changes // whatever changes pairs must note it here
}

func search(pairs []pair, name string) (int, bool) {
	return slices.BinarySearchFunc(pairs, name, func(p pair, name string) int {
		return strings.Compare(p.name.Value(), name)
	})
}

// seek is search for a name that is likely to be at the given place, and is not before it.
func seek(pairs []pair, at int, name unique.Handle[string]) (int, bool) {
	if at < len(pairs) && pairs[at].name == name {
		return at, true
	}
	i, found := search(pairs[at:], name.Value())
	return at + i, found
}

// Get returns the value of a setting, and whether it has one.
func (s *Settings) Get(name string) (string, bool) {
	if i, ok := search(s.pairs, name); ok {
		return s.pairs[i].value, true
	}
	return "", false
}

// Has reports whether a setting has a value.
func (s *Settings) Has(name string) bool {
	_, ok := search(s.pairs, name)
	return ok
}

// Set gives a setting a value, which it keeps without copying.
func (s *Settings) Set(name, value string) {
	if i, ok := search(s.pairs, name); ok {
		s.pairs[i].value = value
		s.changes.places |= 1 << (i % 32)
	} else {
		s.pairs, s.changes = slices.Insert(s.pairs, i, pair{unique.Make(name), value}), changes{}
	}
}

// Unlike yields, in order of name, the settings of s that other lacks or has another value for.
func (s *Settings) Unlike(other *Settings) iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		at, found := 0, false
		for _, p := range s.pairs {
			at, found = seek(other.pairs, at, p.name)
			if (!found || other.pairs[at].value != p.value) && !yield(p.name.Value(), p.value) {
				return
			}
			if found {
				at++
			}
		}
	}
}

// Within reports whether other has every setting of s, with the same value.
func (s *Settings) Within(other *Settings) bool {
	for range s.Unlike(other) {
		return false
	}
	return true
}

// Merge gives s all the values of other.
func (s *Settings) Merge(other *Settings) {
	at, found := 0, false
	s.changes = changes{}
	for _, p := range other.pairs {
		if at, found = seek(s.pairs, at, p.name); found {
			s.pairs[at] = p
		} else {
			s.pairs = slices.Insert(s.pairs, at, p)
		}
		at++
	}
}

// Clear removes all settings, and keeps their memory.
func (s *Settings) Clear() { *s = Settings{pairs: s.pairs[:0]} }

// Delete removes a setting, and reports whether it had a value.
func (s *Settings) Delete(name string) bool {
	i, ok := search(s.pairs, name)
	if ok {
		s.pairs, s.changes = slices.Delete(s.pairs, i, i+1), changes{}
	}
	return ok
}

// Len returns the number of settings.
func (s *Settings) Len() int { return len(s.pairs) }

// All yields the settings in order of name.
func (s *Settings) All() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for _, p := range s.pairs {
			if !yield(p.name.Value(), p.value) {
				return
			}
		}
	}
}

// Only returns a copy that has the settings for which keep is true.
func (s *Settings) Only(keep func(name string) bool) Settings {
	var kept Settings
	kept.Keep(s, keep)
	return kept
}

// Keep is Only into the memory of s.
func (s *Settings) Keep(from *Settings, keep func(name string) bool) {
	s.Clear()
	for _, p := range from.pairs {
		if keep(p.name.Value()) {
			s.pairs = append(s.pairs, p)
		}
	}
}

// Clone returns a copy.
func (s *Settings) Clone() Settings { return Settings{pairs: slices.Clone(s.pairs)} }

// Pack moves the values next to each other, for settings that are read at every
// checkout. Among thousands of sessions, each would otherwise be a miss of the CPU's cache.
func (s *Settings) Pack() {
	const mostBytes = 1 << 10
	size := 0
	for _, p := range s.pairs {
		size += len(p.value)
	}
	if len(s.pairs) < 2 || size > mostBytes {
		return
	}
	var all strings.Builder
	all.Grow(size)
	for i, p := range s.pairs {
		all.WriteString(p.value)
		s.pairs[i].value = all.String()[all.Len()-len(p.value):]
	}
}

// Hash identifies the content.
func (s *Settings) Hash() uint64 {
	var sum uint64
	for name, value := range s.All() {
		sum += HashPair(name, value)
	}
	return sum
}

// Identity reports whether a setting says who the session is. RESET ALL leaves
// those alone, and they decide which others may be set.
func Identity(name string) bool { return name == "role" || name == "session_authorization" }

// Lasting reports whether a setting's value is part of the session. The others
// belong to one transaction, or are the proxy's to decide.
func Lasting(name string) bool {
	switch name {
	case "transaction_isolation", "transaction_read_only", "transaction_deferrable", "seed", "synchronous_commit":
		return false
	}
	return true
}

// Blank is the value of a custom setting that has been made and taken back. Unlike
// one that was never made it is not NULL, and a backend gets it by a reset.
const Blank = "\x00"

// Valued reports whether a setting's value is more than what RESET or a rollback leaves of a custom one.
func Valued(value string) bool { return value != Blank && value != "" }

// Count is what the limit on a session's settings applies to: those that have a
// value, or half of all, if most have none.
func (s *Settings) Count() int {
	valued := 0
	for _, p := range s.pairs {
		if Valued(p.value) {
			valued++
		}
	}
	return max(valued, (len(s.pairs)+1)/2)
}

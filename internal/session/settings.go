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

// pair is interned, because thousands of sessions hold the same names and most
// of the same values.
type pair struct{ name, value unique.Handle[string] }

// Settings maps lower-case names to values. The zero value is empty.
type Settings struct {
	pairs []pair // sorted by name
}

func (s *Settings) find(name string) (int, bool) {
	return slices.BinarySearchFunc(s.pairs, name, func(p pair, name string) int {
		return strings.Compare(p.name.Value(), name)
	})
}

// Get returns the value of a setting, and whether it has one.
func (s *Settings) Get(name string) (string, bool) {
	if i, ok := s.find(name); ok {
		return s.pairs[i].value.Value(), true
	}
	return "", false
}

// Set gives a setting a value.
func (s *Settings) Set(name, value string) {
	if i, ok := s.find(name); ok {
		s.pairs[i].value = unique.Make(value)
	} else {
		s.pairs = slices.Insert(s.pairs, i, pair{unique.Make(name), unique.Make(value)})
	}
}

// Delete removes a setting.
func (s *Settings) Delete(name string) {
	if i, ok := s.find(name); ok {
		s.pairs = slices.Delete(s.pairs, i, i+1)
	}
}

// Len returns the number of settings.
func (s *Settings) Len() int { return len(s.pairs) }

// All yields the settings in order of name.
func (s *Settings) All() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for _, p := range s.pairs {
			if !yield(p.name.Value(), p.value.Value()) {
				return
			}
		}
	}
}

// Only returns a copy that has the settings for which keep is true.
func (s *Settings) Only(keep func(name string) bool) Settings {
	var kept Settings
	for _, p := range s.pairs {
		if keep(p.name.Value()) {
			kept.pairs = append(kept.pairs, p)
		}
	}
	return kept
}

// Clone returns a copy.
func (s *Settings) Clone() Settings { return Settings{slices.Clone(s.pairs)} }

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

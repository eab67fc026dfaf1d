package reuse

import (
	"iter"
	"maps"

	"holdfast/internal/proxy/relay/outline"
)

// A backend never forgets the name of a custom setting, so a session that has not made one could tell.

// maxDefined is how many names a backend may come to know before it is replaced.
const maxDefined = 16 << 10

// AnyName stands for the settings that a statement has made under names that it computed.
const AnyName = "any.*"

// Define notes a setting that the backend is about to be sent.
func (b *Backend) Define(name string) {
	if b.defined[name] || !outline.IsCustom(name) {
		return
	}
	if b.defined == nil {
		b.defined = map[string]bool{}
	}
	b.defined[name] = true
	if len(b.defined) > maxDefined {
		b.Taint()
	}
}

// NoteAbsent takes the backend's word that it does not know a setting.
func (b *Backend) NoteAbsent(name string) {
	if delete(b.defined, name); b.defined[AnyName] {
		if b.absent == nil {
			b.absent = map[string]bool{}
		}
		b.absent[name] = true
	}
}

// Knows reports whether a custom setting may be other than NULL there.
func (b *Backend) Knows(name string) bool {
	return b.defined[name] || outline.StartsAny(name, b.starts) && outline.IsCustom(name) && !b.absent[name]
}

// DefineComputed notes a statement that may make any setting whose name begins as one of starts.
func (b *Backend) DefineComputed(starts []string) {
	b.Define(AnyName)
	b.absent, b.starts = nil, outline.SortedUnion(b.starts, starts)
}

// Defined yields the names that have been noted.
func (b *Backend) Defined() iter.Seq[string] { return maps.Keys(b.defined) }

// DefinesAny reports whether there is one.
func (b *Backend) DefinesAny() bool { return len(b.defined) > 0 }

// Defines reports whether that is one.
func (b *Backend) Defines(name string) bool { return b.defined[name] }

// ChosenFor follows the checkout by a transaction with those needs.
func (b *Backend) ChosenFor(n *Needs) {
	if len(n.Unset) > 0 {
		b.keptFrom = n.Unset
	}
}

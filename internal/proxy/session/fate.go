package session

import (
	"iter"
	"maps"
)

// Fate is what a transaction knows of a custom setting that its session had not surely made.
type Fate uint8

// The fates.
const (
	Unnoted  Fate = iota
	Expected      // a statement may make it, on a backend that never had it and so will show whether it has
	Doubted       // the same, on a backend that cannot show that
	Skipped       // the statements so far have not made it, so the events that name it have come to nothing
	Proven        // one has
)

// Untouched stands in for the empty value of such a setting, while a statement runs that may make it.
const Untouched = "holdfast: untouched"

// Fate returns a setting's.
func (d *Delta) Fate(name string) Fate { return d.fates[name] }

// Doubts reports whether any setting may be Doubted.
func (d *Delta) Doubts() bool { return d.doubts }

// Expect comes ahead of a statement that may make a setting. known says that the backend may have the name already.
func (d *Delta) Expect(name string, known bool) {
	if d.fates == nil {
		d.fates = map[string]Fate{}
	}
	if d.fates[name] = Expected; known {
		d.fates[name], d.doubts = Doubted, true
	}
}

// Prove notes that an expected setting has been made.
func (d *Delta) Prove(name string) {
	if d.fates[name] != Unnoted {
		d.fates[name] = Proven
	}
}

// Skip notes that an expected setting has not been made.
func (d *Delta) Skip(name string) {
	if fate := d.fates[name]; fate == Expected || fate == Doubted {
		d.fates[name] = Skipped
	}
}

// Fates yields the settings that have one.
func (d *Delta) Fates() iter.Seq[string] { return maps.Keys(d.fates) }

// Read takes a setting's value from the server.
func (d *Delta) Read(name string, value *string) {
	if value != nil && *value != Untouched && (*value != "" || d.fates[name] == Expected) {
		d.Prove(name)
	}
	if d.values == nil {
		d.values = make(map[string]*string, len(d.events))
	}
	d.values[name] = value
}

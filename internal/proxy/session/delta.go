package session

import (
	"iter"
	"slices"
)

// Kind is a set of the kinds of event that a rollback undoes.
type Kind uint16

// The kinds.
const (
	Lent      Kind = 1 << iota // the proxy gave the backend the session's value
	LentAll                    // the same, for every setting
	Assigned                   // the client may have changed it
	Localized                  // the same, until the end of the transaction
	Unsure                     // an Assigned change may have been a Localized one
	Defaulted                  // an Assigned change was a RESET, so the value is not the session's to keep
	ByCode                     // an Assigned change may have been made with another role's rights
	Sure                       // the statement of a change cannot skip it
	ResetAll
	Savepoint
	Listened
	Unlistened
	LocalDefault // a Localized or Unsure change may have been to the default
	LentCursors  // the proxy declared the session's kept cursors on the backend
	Mirrored     // the proxy had the backend listen on a channel, or not, as the session does

	Loans   = Lent | LentAll
	Changed = Assigned | Localized
	// Outlasting are those that a commit makes the session's.
	Outlasting = Assigned | ResetAll | Listened | Unlistened
)

// Event is one of those, with the setting, savepoint or channel that it names.
type Event struct {
	Kind Kind
	Name string
}

// Delta is what one transaction has done to its session, none of which is the
// session's until the commit. The zero value is empty.
//
// It never works out what a SET does. It notes which names may have changed and takes
// their values from the server, which leaves SET LOCAL and the spelling of values to that.
type Delta struct {
	events []Event
	kinds  Kind               // of those, and perhaps more; it spares most searches
	places map[string][]int   // of the events of each name, once there are many; savepoints are left out
	values map[string]*string // as read back; nil for a setting that is not defined
	unset  map[string]bool    // those whose value is the default's

	numerals map[string]*Numerals

	// Made is the custom settings that the session did not have. No rollback takes a name back.
	Made   []string
	made   map[string]bool
	fates  map[string]Fate
	doubts bool
	// Advanced is the sequences whose values it may have changed, which no rollback takes back either.
	Advanced []uint32
	captured []sequenceValue
}

// Make adds a name to Made, once.
func (d *Delta) Make(name string) {
	if d.made == nil {
		d.made = map[string]bool{}
	}
	if !d.made[name] {
		d.made[name], d.Made = true, append(d.Made, name)
	}
}

// HasMade reports whether it is there.
func (d *Delta) HasMade(name string) bool { return d.made[name] }

// Len counts the events. It marks a place for Truncate, Before and the savepoint commands.
func (d *Delta) Len() int { return len(d.events) }

// Append notes an event.
func (d *Delta) Append(kind Kind, name string) {
	d.events, d.kinds = append(d.events, Event{kind, name}), d.kinds|kind
	if d.places != nil && kind != Savepoint {
		d.places[name] = append(d.places[name], len(d.events)-1)
	}
}

// latest returns the place of the last event of one of the kinds with that name, or -1.
func (d *Delta) latest(kinds Kind, name string) int {
	const few = 64
	matches := func(i int) bool { return d.events[i].Kind&kinds != 0 && d.events[i].Name == name }
	switch {
	case d.kinds&kinds == 0:
	case len(d.events) <= few:
		for i := range slices.Backward(d.events) {
			if matches(i) {
				return i
			}
		}
	default:
		for _, i := range slices.Backward(d.index()[name]) {
			if matches(i) {
				return i
			}
		}
	}
	return -1
}

func (d *Delta) index() map[string][]int {
	if d.places == nil {
		d.places = map[string][]int{}
		for i, e := range d.events {
			if e.Kind != Savepoint {
				d.places[e.Name] = append(d.places[e.Name], i)
			}
		}
	}
	return d.places
}

// Add is Append, unless the event Stands.
func (d *Delta) Add(kind Kind, name string) {
	if !d.Stands(kind, name) {
		d.Append(kind, name)
	}
}

// Truncate forgets the events of messages that the server has skipped.
func (d *Delta) Truncate(mark int) {
	for i := len(d.events) - 1; i >= mark && d.places != nil; i-- {
		if name := d.events[i].Name; d.events[i].Kind != Savepoint {
			d.places[name] = d.places[name][:len(d.places[name])-1]
		}
	}
	d.events = d.events[:min(len(d.events), mark)]
}

// Before yields the events of some kinds that precede a mark, oldest first.
func (d *Delta) Before(mark int, kinds Kind) iter.Seq[Event] {
	return func(yield func(Event) bool) {
		for i := 0; i < min(mark, len(d.events)) && d.kinds&kinds != 0; i++ {
			if e := d.events[i]; e.Kind&kinds != 0 && !yield(e) {
				return
			}
		}
	}
}

// Each is Before the present end.
func (d *Delta) Each(kinds Kind) iter.Seq[Event] { return d.Before(len(d.events), kinds) }

func (d *Delta) some(kinds Kind, accept func(name string) bool) bool {
	return d.kinds&kinds != 0 && slices.ContainsFunc(d.events, func(e Event) bool { return e.Kind&kinds != 0 && accept(e.Name) })
}

// Any reports whether there is an event of one of the kinds.
func (d *Delta) Any(kinds Kind) bool { return d.some(kinds, func(string) bool { return true }) }

// Has is Any for one name.
func (d *Delta) Has(kinds Kind, name string) bool { return d.latest(kinds, name) >= 0 }

// Stands is Has since any RESET ALL.
func (d *Delta) Stands(kinds Kind, name string) bool {
	return d.latest(kinds, name) > d.latest(ResetAll, "")
}

// Settled reports whether the transaction has given a setting its value on the backend.
func (d *Delta) Settled(name string) bool { return d.Has(ResetAll, "") || d.Has(Lent|Changed, name) }

// Touches reports whether the client may have changed a setting whose name is accepted.
func (d *Delta) Touches(accept func(name string) bool) bool {
	return d.Any(ResetAll) || d.some(Changed, accept)
}

// HasSavepoint reports whether there is one to roll back to.
func (d *Delta) HasSavepoint() bool {
	return d.some(Savepoint, func(name string) bool { return name != "" })
}

func (d *Delta) savepoint(name string, mark int) int {
	at := min(mark, len(d.events)) - 1
	for at >= 0 && d.events[at] != (Event{Savepoint, name}) {
		at--
	}
	return at
}

// RollBackTo follows that command, which was sent at a mark.
func (d *Delta) RollBackTo(name string, mark int) {
	if at := d.savepoint(name, mark); at >= 0 {
		d.Truncate(at + 1)
	}
}

// Release follows RELEASE SAVEPOINT. last says that no later mark is in use.
func (d *Delta) Release(name string, mark int, last bool) {
	for i := d.savepoint(name, mark); i >= 0 && i < mark; i++ {
		if d.events[i].Kind == Savepoint {
			d.events[i].Name = "" // no savepoint can have this name
		}
	}
	for n := len(d.events); last && n > 0 && d.events[n-1] == (Event{Savepoint, ""}); n-- {
		d.Truncate(n - 1)
	}
}

// NoteReset says whether the latest change of a setting was a RESET. After one the
// session goes by the server's value again, also through a reload, until it makes another.
func (d *Delta) NoteReset(name string, reset bool) {
	if i := d.latest(Assigned|Defaulted, name); i >= 0 && reset == (d.events[i].Kind == Assigned) {
		d.Append(d.events[i].Kind^(Assigned|Defaulted), name)
	}
}

// Take is Value, and forgets it.
func (d *Delta) Take(name string) (*string, bool) {
	defer delete(d.values, name)
	return d.Value(name)
}

// ReadSource takes the server's word on whether a value is only the default.
func (d *Delta) ReadSource(name string, atDefault bool) {
	if d.unset == nil {
		d.unset = map[string]bool{}
	}
	d.unset[name] = atDefault
}

// AtDefault reports whether that has said so.
func (d *Delta) AtDefault(name string) bool { return d.unset[name] }

// Value returns what was Read, and whether anything was.
func (d *Delta) Value(name string) (*string, bool) {
	value, read := d.values[name]
	return value, read
}

// Masked reports whether a local value may hide the session's until the commit.
func (d *Delta) Masked(name string) bool { return d.Has(Localized|Unsure, name) }

// Unread names a changed setting whose value cannot be told from what was read before the commit.
func (d *Delta) Unread() string {
	for e := range d.Each(Assigned) {
		if _, read := d.values[e.Name]; !read || d.Masked(e.Name) {
			return e.Name
		}
	}
	return ""
}

// KeepOnlyReadBack is for a transaction that failed, but may have committed in
// part. Only values that have been read back are known to stand.
func (d *Delta) KeepOnlyReadBack() {
	all := slices.Clone(d.events)
	d.places = nil
	d.events = slices.DeleteFunc(d.events, func(e Event) bool { return e.Kind != Assigned || slices.Contains(all, Event{Lent, e.Name}) })
}

// Capture takes a sequence's value from after the transaction. It is empty if it was not the session's.
func (d *Delta) Capture(oid uint32, value string) {
	d.captured = append(d.captured, sequenceValue{oid: oid, value: value})
}

// KeepSequences gives the session the captured values.
func (d *Delta) KeepSequences(in *Sequences) {
	for _, c := range d.captured {
		if c.value == Dropped {
			in.Delete(c.oid)
		} else if c.value != "" {
			in.Set(c.oid, c.value)
			(*in)[len(*in)-1].held = true // even if it could not be read
		}
	}
}

// LoseSequences makes it an error to ask for the values that went with the backend, or with an
// earlier one. Those that were captured stand if no failover can take them back.
func (d *Delta) LoseSequences(in *Sequences, earlier []uint32, safe bool) {
	if !safe {
		d.captured = nil
	}
	d.KeepSequences(in)
	for _, oid := range slices.Concat(earlier, d.Advanced) {
		if !slices.ContainsFunc(d.captured, func(c sequenceValue) bool { return c.oid == oid }) {
			in.Set(oid, Lost)
		}
	}
}

// DiscardSequences follows a DISCARD SEQUENCES, which no rollback undoes.
func (d *Delta) DiscardSequences() { d.Advanced = nil }

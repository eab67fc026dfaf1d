package session

import (
	"slices"
	"strconv"
	"strings"
)

// Lastval is the key of lastval() among the OIDs of Sequences.
const Lastval = 0

// Lost is the value of a sequence that a failure kept the proxy from reading.
// It is no number, so asking for it is an error and never an older value.
const Lost = "lost with the server connection"

// Dropped is captured for a sequence that no longer exists, and has the session forget it.
const Dropped = "dropped"

// Sequences is what currval and lastval answer in a session.
type Sequences []sequenceValue

type sequenceValue struct {
	oid   uint32
	value string
	held  bool // by the backend on which the session last used a sequence
}

// Set notes a value. The latest comes last.
func (s *Sequences) Set(oid uint32, value string) {
	s.Delete(oid)
	*s = append(*s, sequenceValue{oid, value, value != Lost})
}

// Has reports whether there is a value.
func (s Sequences) Has(oid uint32) bool {
	return slices.ContainsFunc(s, func(v sequenceValue) bool { return v.oid == oid })
}

// Delete forgets one.
func (s *Sequences) Delete(oid uint32) {
	*s = slices.DeleteFunc(*s, func(v sequenceValue) bool { return v.oid == oid })
}

// Moved notes that the session has another backend, which holds none of them.
func (s Sequences) Moved() {
	for i := range s {
		s[i].held = false
	}
}

// Away reports whether the session may have a value that its backend does not hold.
func (s Sequences) Away(oid uint32) bool {
	return slices.ContainsFunc(s, func(v sequenceValue) bool { return !v.held && (v.oid == oid || v.oid == Lastval && s.Last() == 0) })
}

// Lacked reports whether the session has a wanted value that its backend does not hold.
func (s Sequences) Lacked(wanted func(oid uint32) bool) bool {
	return slices.ContainsFunc(s, func(v sequenceValue) bool { return !v.held && wanted(v.oid) })
}

// Last returns the sequence that lastval is from, or zero if that is not known.
func (s Sequences) Last() uint32 {
	last := slices.IndexFunc(s, func(v sequenceValue) bool { return v.oid == Lastval })
	for i := last - 1; i >= 0; i-- { // it is read after them
		if s[i].value == s[last].value {
			return s[i].oid
		}
	}
	return 0
}

// MayBeLast reports whether lastval can be from one of these sequences.
func (s Sequences) MayBeLast(oids []uint32) bool {
	last := slices.IndexFunc(s, func(v sequenceValue) bool { return v.oid == Lastval })
	return s.Last() == 0 || slices.ContainsFunc(s, func(v sequenceValue) bool {
		return v.oid != Lastval && v.value == s[last].value && slices.Contains(oids, v.oid)
	})
}

// Text returns the values in the form of probe.SequenceSetting, but for those
// that the running transaction may have changed, or that only its backend has.
func (s Sequences) Text(changed []uint32) string {
	return s.list(func(v sequenceValue) bool { return !slices.Contains(changed, v.oid) && (v.value != Lost || !v.held) })
}

// Doubted returns, in the form of probe.DoubtedSetting, the values that the backend was not
// left with, of the sequences that may have been advanced. It leaves out those that are about to change.
func (s Sequences) Doubted(advanced, changing []uint32) string {
	return strings.Trim(s.list(func(v sequenceValue) bool {
		return !v.held && slices.Contains(advanced, v.oid) && !slices.Contains(changing, v.oid)
	}), ",")
}

func (s Sequences) list(wanted func(sequenceValue) bool) string {
	text := []byte{','}
	for _, v := range s {
		if wanted(v) {
			text = append(strconv.AppendUint(text, uint64(v.oid), 10), '=')
			text = append(append(text, v.value...), ',')
		}
	}
	return string(text)
}

// Affected adds to list the values that change if the given sequences advance,
// with Lastval first. As in effects, OID 0 stands for any sequence.
func (s Sequences) Affected(list, advancing []uint32) []uint32 {
	add := func(oid uint32) {
		if !slices.Contains(list, oid) {
			list = append(list, oid)
		}
	}
	for _, oid := range advancing {
		add(Lastval)
		add(oid)
		for i := 0; oid == 0 && i < len(s); i++ {
			add(s[i].oid)
		}
	}
	return list
}

package session

import (
	"slices"
	"strconv"
)

// Lastval is the key of lastval() among the OIDs of Sequences.
const Lastval = 0

// Lost is the value of a sequence that a failure kept the proxy from reading.
// It is no number, so asking for it is an error and never an older value.
const Lost = "lost with the server connection"

// Sequences is what currval and lastval answer in a session.
type Sequences []sequenceValue

type sequenceValue struct {
	oid   uint32
	value string
}

// Set notes a value.
func (s *Sequences) Set(oid uint32, value string) {
	for i := range *s {
		if (*s)[i].oid == oid {
			(*s)[i].value = value
			return
		}
	}
	*s = append(*s, sequenceValue{oid, value})
}

// Text returns the values in the form of probe.SequenceSetting, but for those
// that the running transaction may have changed.
func (s Sequences) Text(changed []uint32) string {
	text := []byte{','}
	for _, v := range s {
		if !slices.Contains(changed, v.oid) {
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

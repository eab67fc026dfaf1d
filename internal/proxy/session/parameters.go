package session

import (
	"cmp"
	"hash/maphash"
	"iter"
	"strings"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

var seed = maphash.MakeSeed()

// HashPair hashes one name and value. The sum of such hashes identifies a set of them.
func HashPair(name, value string) uint64 { return maphash.Comparable(seed, [2]string{name, value}) }

// ParseTime lists the reported parameters whose values a statement keeps from
// the moment it was parsed.
var ParseTime = []string{"DateStyle", "IntervalStyle", "TimeZone", "client_encoding", "standard_conforming_strings"}

// Parameters is a set of values that a server has reported. It is immutable.
type Parameters struct {
	values Settings

	Hash      uint64
	ParseHash uint64 // of the ParseTime values only
	Lexing    effects.Lexing
}

// NewParameters copies the reported values.
func NewParameters(reported *Settings) *Parameters {
	p := &Parameters{values: reported.Clone(), Hash: reported.Hash()}
	for _, name := range ParseTime {
		p.ParseHash += HashPair(name, p.Get(name))
	}
	client, server := p.Get("client_encoding"), p.Get("server_encoding")
	p.Lexing = effects.Lexing{
		BackslashEscapes: p.Get("standard_conforming_strings") == "off",
		Encoding:         client,
		Verbatim:         client == server || client == "SQL_ASCII" || server == "SQL_ASCII",
	}
	return p
}

// With returns a copy in which each parameter has the value that lookup gives
// for its name in lower case, if it gives one.
func (p *Parameters) With(lookup func(name string) *string) *Parameters {
	values := p.values.Clone()
	for name := range p.values.All() {
		if value := lookup(strings.ToLower(name)); value != nil {
			values.Set(name, *value)
		}
	}
	return NewParameters(&values)
}

// Changed returns a copy that has another value for a parameter, or p if the server does not report that.
func (p *Parameters) Changed(name, value string) *Parameters {
	if !p.values.Has(name) {
		return p
	}
	values := p.values.Clone()
	values.Set(name, value)
	return NewParameters(&values)
}

// Updated returns a copy that has the values now reported for the names that
// follows accepts, or nil if none of those has changed.
func (p *Parameters) Updated(reported *Settings, follows func(name string) bool) *Parameters {
	var values Settings
	for name, value := range reported.Unlike(&p.values) {
		if follows(name) {
			if values.Len() == 0 {
				values = p.values.Clone()
			}
			values.Set(name, value)
		}
	}
	if values.Len() == 0 {
		return nil
	}
	return NewParameters(&values)
}

// Get returns a value, by the name that the server reports it under.
func (p *Parameters) Get(name string) string {
	value, _ := p.values.Get(name)
	return value
}

// ReportsAny reports whether it has one of the settings.
func (p *Parameters) ReportsAny(names iter.Seq[string]) bool {
	for name := range names {
		for reported := range p.values.All() {
			if strings.EqualFold(name, reported) {
				return true
			}
		}
	}
	return false
}

// AppendChanges appends a ParameterStatus for each value that is new to a
// client who knows told, which may be nil.
func (p *Parameters) AppendChanges(dst []byte, told *Parameters) []byte {
	for name, value := range p.values.All() {
		if told == nil || told.Get(name) != value {
			dst = wire.AppendText(dst, wire.ParameterStatus, name, value)
		}
	}
	return dst
}

// Restored returns a copy that has the values of earlier for the names, in lower case, that were reset.
func (p *Parameters) Restored(earlier *Parameters, reset func(name string) bool) *Parameters {
	return cmp.Or(p.Updated(&earlier.values, func(name string) bool { return reset(strings.ToLower(name)) }), p)
}

package session

import (
	"slices"
	"unique"

	"github.com/zeebo/xxh3"

	"holdfast/internal/shared/effects"
)

// State is all that a session holds between two transactions.
type State struct {
	Startup, Settings Settings
	Greeted, Told     *Parameters
	Statements        Statements
	Sequences         Sequences
	Unknown           []string // those of Settings that it may or may not have made
}

// Portable is a State in a form that means the same to another process, and to
// a later release. Its fields are part of the hand-over's format, and so is ShapeOf.
type Portable struct {
	Startup, Settings []string   // names and values in turn
	Parameters        [][]string // the same; other fields give places in this list
	Greeted, Told     int
	Statements        []PortableStatement
	Sequences         map[uint32]string
	Unknown           []string
}

// PortableStatement is one of a Portable's statements.
type PortableStatement struct {
	Name        string
	Text, Types []byte
	SQL         bool
	Parsed      int
	Shape       uint64
	// Alias means nothing to another process, except that equal ones may share a backend's statement.
	Alias  string
	Source []byte
	Quiet  []string
	Made   int64
	Within []byte
	// Results is nil unless it is known to have rows.
	Results *[]byte
	Columns []byte
}

// Portable copies the state.
func (s *State) Portable() Portable {
	p := Portable{Startup: flatten(&s.Startup), Settings: flatten(&s.Settings), Sequences: map[uint32]string{}, Unknown: s.Unknown}
	var listed []*Parameters
	place := func(params *Parameters) int {
		if !slices.Contains(listed, params) {
			listed, p.Parameters = append(listed, params), append(p.Parameters, flatten(&params.values))
		}
		return slices.Index(listed, params)
	}
	p.Greeted, p.Told = place(s.Greeted), place(s.Told)
	add := func(name string, st *Statement) {
		to := PortableStatement{name, st.Text, st.Types, st.SQL, place(st.Parsed), st.Shape, st.Alias, st.Source, flatten(&st.Quiet), st.Made, st.Within, nil, st.Columns}
		if st.ResultTypes() != nil {
			to.Results = new([]byte(st.results.Value()))
		}
		p.Statements = append(p.Statements, to)
	}
	if st := s.Statements.unnamed; st != nil {
		add("", st)
	}
	for name, st := range s.Statements.named {
		add(name, st)
	}
	for _, v := range s.Sequences {
		p.Sequences[v.oid] = v.value
	}
	return p
}

// Restorer turns Portables back into States, which share what they have in common.
type Restorer struct {
	analyzer   *effects.Analyzer
	parameters map[uint64]*Parameters
}

// NewRestorer returns a Restorer whose statements are as the analyzer finds them.
func NewRestorer(a *effects.Analyzer) *Restorer { return &Restorer{a, map[uint64]*Parameters{}} }

// Restore can take as long as parsing all of the statements.
func (r *Restorer) Restore(p *Portable) *State {
	listed := make([]*Parameters, len(p.Parameters))
	for i, flat := range p.Parameters {
		values := unflatten(flat)
		hash := values.Hash()
		if r.parameters[hash] == nil {
			r.parameters[hash] = NewParameters(&values)
		}
		listed[i] = r.parameters[hash]
	}
	s := &State{Startup: unflatten(p.Startup), Settings: unflatten(p.Settings), Greeted: listed[p.Greeted], Told: listed[p.Told], Unknown: p.Unknown}
	for _, from := range p.Statements {
		st := &Statement{Text: from.Text, Source: from.Source, Types: from.Types, SQL: from.SQL, Parsed: listed[from.Parsed], Shape: from.Shape, Columns: from.Columns, Analyzer: r.analyzer}
		if st.Quiet, st.Made, st.Within = unflatten(from.Quiet), from.Made, from.Within; from.Results != nil {
			st.results = unique.Make(string(*from.Results))
		}
		if st.Query = r.analyzer.Analyze(st.Written(), st.Parsed.Lexing); from.Alias != "" {
			st.Share(xxh3.HashString(from.Alias) + st.Parsed.ParseHash) // an older worker gives all time zones one
		}
		s.Statements.store(from.Name, st)
	}
	for oid, value := range p.Sequences {
		s.Sequences.Set(oid, value)
	}
	return s
}

func flatten(s *Settings) []string {
	flat := make([]string, 0, 2*s.Len())
	for name, value := range s.All() {
		flat = append(flat, name, value)
	}
	return flat
}

func unflatten(flat []string) (s Settings) {
	for pair := range slices.Chunk(flat, 2) {
		s.Set(pair[0], pair[1])
	}
	return s
}

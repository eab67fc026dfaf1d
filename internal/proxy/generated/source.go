package generated

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/google/uuid"
	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/shared/effects"
)

// source is a call or a default whose value becomes that of a column, unchanged.
type source struct {
	call        *pg.Node // nil for a default
	sequences   []uint32 // it draws on one of these; with none it makes a UUID or a stamp
	conditional bool     // it comes last in a COALESCE, so the column may have another value
	inFrom      bool     // it is in a query of one row, from which an INSERT selects
	uuid7       bool     // its UUIDs have the time in them, and ascend
	stamp       bool
	timeType    string // of the column that has shown that
}

func (s *source) like(other *source) bool {
	return slices.Equal(s.sequences, other.sequences) && s.uuid7 == other.uuid7 && s.stamp == other.stamp
}

// sort puts values into the order in which a source has given them, if that is known. Random ones could have had any.
func (m *planner) sort(s *source, values []value) bool {
	switch {
	case s.stamp:
		return false
	case s.uuid7:
		slices.SortFunc(values, func(a, b value) int { return cmp.Compare(a.identity(), b.identity()) })
	case s.sequences != nil:
		slices.SortFunc(values, func(a, b value) int {
			first, _ := a.integer()
			second, _ := b.integer()
			return cmp.Compare(first, second)
		})
	}
	return !slices.ContainsFunc(s.sequences, m.scope.Descends)
}

func (s *source) typeName() string {
	if s.stamp {
		return "timestamptz"
	} else if s.sequences == nil {
		return "uuid"
	}
	return "int8"
}

// sourceOf returns nil unless an expression is such a call.
func (m *planner) sourceOf(n *pg.Node) *source {
	n = bare(n)
	if args := n.GetCoalesceExpr().GetArgs(); len(args) > 0 {
		s := m.sourceOf(args[len(args)-1])
		if s != nil {
			s.conditional = true
		}
		return s
	}
	switch name, args := m.called(n); {
	case effects.MakesUUID(name) && len(args) == 0:
		return &source{call: n, uuid7: name == effects.UUID7}
	case effects.IsWallClock(name) && len(args) == 0:
		return &source{call: n, stamp: true, timeType: "timestamptz"}
	case name == "nextval" && len(args) == 1:
		if sequences := m.sequencesOf(args[0], m.Bind); len(sequences) > 0 {
			return &source{call: n, sequences: sequences}
		}
	}
	return nil
}

// called gives the name and the arguments of a call that runs no code of a user's.
func (m *planner) called(n *pg.Node) (string, []*pg.Node) {
	call := n.GetFuncCall()
	if name := lastName(call.GetFuncname()); name != "" && m.scope.IsPlain(name) {
		return name, call.Args
	}
	return "", nil
}

// sequencesOf returns those that the argument of nextval or currval may name, or none if it is computed.
func (m *planner) sequencesOf(arg *pg.Node, bind []byte) []uint32 {
	for arg.GetTypeCast() != nil {
		arg = arg.GetTypeCast().Arg
	}
	if name, args := m.called(arg); name == "pg_get_serial_sequence" && len(args) == 2 {
		if table := m.scope.TargetNamed(string(given(args[0], bind).data)); table != nil {
			return table.SequencesOf(string(given(args[1], bind).data))
		}
		return nil
	}
	name := given(arg, bind)
	sequences := m.scope.Sequences(string(name.data))
	if name.binary && len(name.data) == 4 { // it may be a regclass
		sequences = append(sequences, m.scope.Sequences(strconv.FormatUint(uint64(binary.BigEndian.Uint32(name.data)), 10))...)
	}
	return sequences
}

// readOf recognizes a call of lastval or currval.
func (m *planner) readOf(n *pg.Node, bind []byte) (read, bool) {
	switch name, args := m.called(n); {
	case name == "lastval" && len(args) == 0:
		return read{last: true}, true
	case name == "currval" && len(args) == 1:
		if sequences := m.sequencesOf(args[0], bind); len(sequences) > 0 {
			return read{sequences: sequences}, true
		}
		return read{sequences: []uint32{anySequence}}, true
	}
	return read{}, false
}

// readBack returns the value of the statement's only draw on a sequence, if a later currval has shown it. only says
// that the text has no draw on another, so that lastval will do.
func (m *planner) readBack(s *source, only bool) []value {
	if !m.shown.completed || s.conditional {
		return nil
	}
	for _, e := range m.later {
		if e.mayChangeNames() || overlap(e.Effects.Sequences, s.sequences) {
			break
		}
		if only = only && len(e.Effects.Sequences) == 0; !e.told || e.Effects.Overloads {
			continue
		}
		shape, calls := m.trace(parse(e.Text, m.scope.Lexing), e.Bind)
		for _, c := range calls {
			r, is := m.readOf(c.node, e.Bind)
			values, _ := reply{shape, e.rows, e.Bind}.of(origin{call: c.node})
			if is && len(values) > 0 && (r.last && only || len(r.sequences) == 1 && slices.Equal(r.sequences, s.sequences)) {
				m.byLastval = m.byLastval || r.last
				return values[:1]
			}
		}
	}
	return nil
}

// keep notes that a source is to give the values again, and returns their texts, or nil if they cannot be its own.
// last says that it has surely given those, in that order, and no others.
func (m *planner) keep(s *source, values []value, last bool) (texts []string) {
	if (s.uuid7 || s.stamp) && len(values) > 0 && !m.keepsTime { // or they would be older than their transaction
		m.needsTime = true
		return nil
	}
	d := draw{sequences: s.sequences, last: last}
	for _, v := range values {
		if stamp := v.stamp(s.timeType); s.stamp && stamp != "" {
			texts = append(texts, stamp)
		} else if n, ok := v.integer(); ok && s.sequences != nil {
			d.values, texts = append(d.values, n), append(texts, strconv.FormatInt(n, 10))
		} else if id := v.uuid(); id != uuid.Nil && s.sequences == nil && !s.stamp {
			texts = append(texts, id.String())
		} else {
			m.showsUnkept = true
			return nil
		}
	}
	if d.values != nil {
		m.kept = append(m.kept, d)
	}
	m.keepsUUID7 = m.keepsUUID7 || s.uuid7 && texts != nil
	m.keepsStamp = m.keepsStamp || s.stamp && texts != nil
	return texts
}

// mayKeepDoubtful is for a shown value that the source may not have given. If it has not, a replay matches without it.
func (m *planner) mayKeepDoubtful() bool {
	m.passedDoubtful = true
	return m.keepsDoubtful
}

// keepCalls keeps the values of calls among the columns of a query.
func (m *planner) keepCalls(calls []call) {
	for _, c := range calls {
		shown := m.reply
		shown.loose = shown.loose && c.inWith // the statement's own calls come after it has chosen its rows
		values, _ := shown.of(origin{call: c.node})
		switch s := m.sourceOf(c.node); {
		case len(values) == 0 || s == nil:
		case s.conditional || !m.shown.completed && !c.inWith && (c.inTable || len(m.reply.fields) > 1): // the portal may have more rows
			m.showsUnkept = true
		default:
			if texts := m.keep(s, values, !c.inTable); len(texts) == 1 && !c.inTable {
				m.replace(s.call, cast(literal(texts[0]), s.typeName()))
			} else if texts != nil {
				m.replace(s.call, inTurn(texts, s.typeName()))
			}
		}
	}
}

// sureToDraw notes a query that is just a call of nextval, whose value has not been shown.
func (m *planner) sureToDraw(n *pg.SelectStmt) {
	if targets := plainTargets(n); len(targets) == 1 && len(m.shown.rows) == 0 && m.oneRow(n) {
		if s := m.sourceOf(targets[0]); s != nil && !s.conditional && len(s.sequences) == 1 {
			m.sure = s.sequences
		}
	}
}

// update keeps the values that an UPDATE has given its one row.
func (m *planner) update(n *pg.UpdateStmt) {
	table := m.scope.Target(n.Relation.Schemaname, n.Relation.Relname)
	if table == nil {
		return
	}
	for _, item := range n.TargetList {
		set := item.GetResTarget()
		s := m.sourceOf(set.Val)
		if s == nil {
			continue
		}
		s.timeType = table.TimeType(table.Place(set.Name))
		switch values, loose := m.reply.of(origin{table: n.Relation, place: table.Place(set.Name)}); {
		case len(values) == 0:
		case len(values) > 1 || loose || !m.shown.completed || m.Effects.RunsCode || set.Indirection != nil:
			m.showsUnkept = true
		case !s.conditional || m.mayKeepDoubtful():
			if texts := m.keep(s, values, false); texts != nil { // a row that another has just changed is computed twice
				m.replace(s.call, cast(literal(texts[0]), s.typeName()))
			}
		}
	}
}

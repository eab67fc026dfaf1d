package generated

import (
	"encoding/json"
	"regexp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// expression gives the steps that one takes. Any that is not listed here may lose or choose a value, and ends its trail.
func (l *level) expression(n *pg.Node) form {
	if _, reads := l.readOf(n, l.bind); l.calls && (reads || n.GetTypeCast() == nil && l.sourceOf(n) != nil) {
		l.found = append(l.found, call{node: n})
		return leaf(origin{call: n})
	}
	switch e := n.GetNode().(type) {
	case *pg.Node_ColumnRef:
		return l.reference(e.ColumnRef.Fields)
	case *pg.Node_AIndirection:
		f := l.expression(e.AIndirection.Arg)
		for _, part := range e.AIndirection.Indirection {
			if index := part.GetAIndices(); f.kind == list && index != nil && !index.IsSlice && len(e.AIndirection.Indirection) == 1 && f.inner.kind != list && f.inner.kind != tuple {
				return f.inner.loosened(true)
			}
			f = f.column(part.GetString_().GetSval())
		}
		return f
	case *pg.Node_TypeCast:
		return l.cast(l.expression(e.TypeCast.Arg), e.TypeCast.TypeName)
	case *pg.Node_RowExpr:
		fields := slices.Clone(l.columns(e.RowExpr.Args))
		for i := 0; i < len(fields) && !fields[i].many; i++ {
			fields[i] = field{form: fields[i].form, name: "f" + strconv.Itoa(i+1)}
		}
		if i := slices.IndexFunc(fields, func(c field) bool { return c.many }); i >= 0 {
			fields = append(fields[:i], unknownFields...)
		}
		return rowOf(fields)
	case *pg.Node_AArrayExpr:
		return tupleOf(l.arguments(e.AArrayExpr.Elements))
	case *pg.Node_SubLink:
		return l.subquery(e.SubLink)
	case *pg.Node_JsonObjectConstructor:
		var args []*pg.Node
		for _, pair := range e.JsonObjectConstructor.Exprs {
			args = append(args, pair.GetJsonKeyValue().Key, pair.GetJsonKeyValue().Value.RawExpr)
		}
		if givesJSON(e.JsonObjectConstructor.Output) && !e.JsonObjectConstructor.AbsentOnNull {
			return l.object(args)
		}
	case *pg.Node_JsonArrayAgg:
		if agg := e.JsonArrayAgg.Constructor; givesJSON(agg.Output) && agg.Over == nil {
			return toJSON(listOf(l.withoutCalls().expression(e.JsonArrayAgg.Arg.RawExpr).loosened(true)))
		}
	case *pg.Node_CoalesceExpr:
		if args := e.CoalesceExpr.Args; len(args) == 2 && isEmpty(args[1]) {
			return l.expression(args[0]).orEmpty()
		}
	case *pg.Node_CaseExpr:
		results := []*pg.Node{e.CaseExpr.Defresult}
		for _, when := range e.CaseExpr.Args {
			results = append(results, when.GetCaseWhen().Result)
		}
		if results = slices.DeleteFunc(results, isEmpty); len(results) == 1 {
			return l.withoutCalls().expression(results[0]).orEmpty()
		}
	case *pg.Node_AExpr:
		if name := lastName(e.AExpr.Name); e.AExpr.Kind == pg.A_Expr_Kind_AEXPR_OP && l.scope.IsPlain(name) {
			return l.operator(name, e.AExpr.Lexpr, e.AExpr.Rexpr)
		}
	case *pg.Node_FuncCall:
		if name, _ := l.called(n); e.FuncCall.Over == nil && !e.FuncCall.FuncVariadic && len(e.FuncCall.Args) > 0 {
			return l.function(name, e.FuncCall)
		}
	}
	return form{}
}

// orEmpty is for an expression that may give such a constant instead.
func (f form) orEmpty() form {
	f.sparse = true
	return f
}

// withoutCalls is for an expression that is not computed once for each row.
func (l *level) withoutCalls() *level {
	other := *l
	other.calls = false
	return &other
}

// isEmpty reports whether an expression is a constant in which no step finds anything.
func isEmpty(n *pg.Node) bool {
	for n.GetTypeCast() != nil {
		n = n.GetTypeCast().Arg
	}
	text, is := textOf(n)
	return n == nil || n.GetAConst().GetIsnull() || is && slices.Contains([]string{"", "[]", "{}", "null"}, text)
}

// textOf returns that of a string constant.
func textOf(n *pg.Node) (string, bool) {
	if to := n.GetTypeCast().GetTypeName(); lastName(to.GetNames()) == "text" && to.ArrayBounds == nil {
		n = n.GetTypeCast().Arg
	}
	text := n.GetAConst().GetSval()
	return text.GetSval(), text != nil
}

func integerOf(n *pg.Node) (int64, bool) {
	if c := n.GetAConst(); c.GetIval() == nil && c.GetFval() == nil {
		return 0, false
	}
	return given(n, nil).integer()
}

func (l *level) arguments(args []*pg.Node) (fields []field) {
	for _, arg := range args {
		fields = append(fields, field{form: l.expression(arg)})
	}
	return fields
}

func (l *level) cast(f form, to *pg.TypeName) form {
	const longestID = 36
	name := lastName(to.Names)
	if length, _ := integerOf(slices.Concat(to.Typmods, []*pg.Node{nil})[0]); name == "varchar" && length >= longestID {
		f = unchanged(f.unpadded())
	} else if to.Typmods != nil {
		return form{}
	}
	if to.ArrayBounds != nil || !l.scope.IsPlain(name) || len(to.Names) > 1 && lastName(to.Names[:1]) != "pg_catalog" {
		return form{}
	}
	switch name {
	case "text", "varchar":
		return toText(f)
	case "int2", "int4", "int8", "numeric":
		return toInteger(f)
	case "uuid":
		return toUUID(f)
	case "json", "jsonb":
		if f.kind == asText {
			f = f.inner.loosened(f.loose)
			f.sparse = true
		}
		if f.kind == asJSON {
			return f
		}
	}
	return form{}
}

func (l *level) subquery(n *pg.SubLink) form {
	rows := l.query(n.Subselect, false, false)
	if len(rows.fields) != 1 {
		return form{}
	}
	repeated := false
	for at := l; at != nil; at = at.outer {
		repeated = repeated || at.items != nil
	}
	switch f := rows.fields[0].loosened(rows.loose || repeated); n.SubLinkType {
	case pg.SubLinkType_EXPR_SUBLINK:
		return f
	case pg.SubLinkType_ARRAY_SUBLINK:
		return listOf(f)
	}
	return form{}
}

func (l *level) operator(name string, left, right *pg.Node) form {
	a, b := l.expression(left), l.expression(right)
	m, leftIsNumber := integerOf(left)
	n, rightIsNumber := integerOf(right)
	switch {
	case name == "->":
		return a.member(right)
	case name == "->>" && a.kind == asJSON:
		f := a.member(right)
		if part := f.inner.loosened(f.loose); part.kind == asText || part.kind == scalar {
			return toText(part)
		}
		return toText(f)
	case name == "-" && a.isObject():
		a.sparse = true
		return a
	case name == "||" && (a.kind == asJSON || b.kind == asJSON) && (a.isObject() || b.isObject()):
		if b.sparse { // a key that it lacks may be the other's
			return form{}
		}
		return merged(a, a.keys(left), b.keys(right))
	case name == "||" && (a.kind == scalar || a.kind == asText) && (b.kind == scalar || b.kind == asText):
		return joined(slices.Concat(a.piecesOf(left), b.piecesOf(right)))
	case name == "+" && rightIsNumber:
		return linear(a, 1, n)
	case name == "+" && leftIsNumber:
		return linear(b, 1, m)
	case name == "-" && rightIsNumber:
		return linear(a, 1, -n)
	case name == "-" && (leftIsNumber || left == nil):
		return linear(b, -1, m)
	case name == "*" && rightIsNumber:
		return linear(a, n, 0)
	case name == "*" && leftIsNumber:
		return linear(b, m, 0)
	}
	return form{}
}

// piecesOf returns those that an expression adds to a text.
func (f form) piecesOf(n *pg.Node) []piece {
	if text, is := textOf(n); is {
		return []piece{{constant: &text}}
	} else if n.GetAExpr() != nil && f.pieces != nil { // if that is NULL, so is a text from ||
		return f.pieces
	}
	return []piece{{form: f}}
}

func (f form) isObject() bool { return f.kind == asJSON && f.inner.kind == row }

// merged is for an object that gets more keys, or other values for some.
func merged(f form, own, added []field) form {
	both := toJSON(rowOf(slices.Concat(own, added)))
	both.sparse = f.sparse
	return both
}

// topKey is a path of one plain key.
var topKey = regexp.MustCompile(`^\{(\w+)\}$`)

// givesJSON reports whether a RETURNING clause of SQL/JSON, if any, names one of its own types.
func givesJSON(output *pg.JsonOutput) bool {
	return output == nil || family(lastName(output.TypeName.Names)) == "json"
}

// object takes keys and values in turn.
func (l *level) object(args []*pg.Node) form {
	var fields []field
	for pair := range slices.Chunk(args, 2) {
		key, known := textOf(pair[0])
		fields = append(fields, field{form: l.expression(pair[len(pair)-1]), name: key, wild: !known})
	}
	return toJSON(rowOf(fields))
}

// keys returns those of an operand of jsonb's ||.
func (f form) keys(n *pg.Node) (fields []field) {
	if lastName(n.GetTypeCast().GetTypeName().GetNames()) == "jsonb" {
		n = n.GetTypeCast().Arg
	}
	var object map[string]json.RawMessage
	if text, _ := textOf(n); json.Unmarshal([]byte(text), &object) == nil && object != nil {
		for key := range object {
			fields = append(fields, field{name: key})
		}
		return fields
	}
	if !f.isObject() {
		return unknownFields
	}
	for _, c := range f.inner.fields {
		c.loose = c.loose || f.loose || f.inner.loose
		fields = append(fields, c)
	}
	return fields
}

// member is for JSON's ->.
func (f form) member(key *pg.Node) (part form) {
	if f.kind != asJSON {
		return form{}
	}
	whole := f.inner.loosened(f.loose)
	name, isName := textOf(key)
	switch i, isNumber := integerOf(key); {
	case whole.kind == row && isName && lastCalled(whole.fields, name) >= 0:
		part = whole.fields[lastCalled(whole.fields, name)].loosened(whole.loose)
	case whole.kind == tuple && isNumber && i >= 0 && i < int64(len(whole.fields)):
		part = whole.fields[i].loosened(whole.loose)
	case whole.kind == list && isNumber:
		part = whole.inner.loosened(true)
	}
	part = toJSON(part)
	part.sparse = part.sparse || f.sparse
	return part
}

// scalars are the functions of which it is known that they return no set.
var scalars = strings.Fields(`to_json row_to_json array_to_json json_strip_nulls json_pretty json_build_object json_build_array json_agg array_agg string_agg
	json_set json_object_agg array_to_string upper lower to_char min max concat format lpad count current_setting nextval currval lastval now`)

// family is the name of a function, or of its twin for json.
func family(name string) string { return strings.Replace(name, "jsonb", "json", 1) }

// onlyScalars reports whether some expressions leave the rows of their query as they are. A window sorts them, and a set repeats or drops them.
func (m *planner) onlyScalars(expressions []*pg.Node) bool {
	for _, e := range expressions {
		for n := range find[*pg.Node](e) {
			if name, _ := m.called(n); n.GetFuncCall() != nil && (n.GetFuncCall().Over != nil || !slices.Contains(scalars, family(name)) && m.sourceOf(n) == nil) {
				return false
			}
		}
	}
	return m.scope.KeepsCount(expressions)
}

func (l *level) function(name string, n *pg.FuncCall) form {
	args := n.Args
	each := func() form {
		return l.withoutCalls().expression(args[0]).loosened(n.AggOrder != nil || n.AggDistinct || n.AggFilter != nil)
	}
	last, endsWithText := textOf(args[len(args)-1])
	switch family(name) {
	case "to_json", "row_to_json", "array_to_json":
		return toJSON(l.expression(args[0]))
	case "json_strip_nulls":
		if f := l.expression(args[0]); f.kind == asJSON && len(args) == 1 && name != family(name) { // in json, the last of two like keys may go
			f.sparse = true
			return f
		}
	case "json_pretty":
		return toText(l.expression(args[0]))
	case "json_build_array":
		return toJSON(tupleOf(l.arguments(args)))
	case "json_build_object":
		return l.object(args)
	case "json_set":
		if key := topKey.FindStringSubmatch(args[min(1, len(args)-1)].GetAConst().GetSval().GetSval()); key != nil && len(args) == 3 {
			if f := l.expression(args[0]); f.isObject() {
				return merged(f, f.keys(args[0]), []field{{form: toJSON(l.expression(args[2])), name: key[1]}})
			}
		}
	case "json_object_agg":
		return toJSON(valuesOf(l.withoutCalls().expression(args[len(args)-1])))
	case "json_agg":
		return toJSON(listOf(each()))
	case "array_agg":
		return listOf(each())
	case "string_agg":
		return separated(each(), last)
	case "array_to_string":
		if f := l.expression(args[0]); f.kind == list && len(args) == 2 {
			return separated(*f.inner, last)
		}
	case "upper", "lower":
		return unchanged(l.expression(args[0]))
	case "to_char":
		if digits.MatchString(last) {
			return unchanged(l.expression(args[0])).padding()
		}
	case "min", "max":
		return each().loosened(true)
	case "lpad":
		if len(args) == 3 && endsWithText && last == "0" {
			return zeroPadded(l.expression(args[0]))
		}
	case "concat":
		var pieces []piece
		for _, arg := range args {
			pieces = append(pieces, l.pieceOf(arg))
		}
		return joined(pieces)
	case "format":
		return l.format(args)
	}
	return form{}
}

// pieceOf is for an argument of a function that takes NULL for an empty text.
func (l *level) pieceOf(n *pg.Node) piece {
	f := l.expression(n)
	f.pieces = nil
	return f.piecesOf(n)[0]
}

// digits is a pattern of to_char for just those. A number that does not fit gives none.
var digits = regexp.MustCompile(`^(?i:FM)[09]+$`)

// format takes a pattern that has only %s.
func (l *level) format(args []*pg.Node) form {
	pattern, _ := textOf(args[0])
	between := strings.Split(pattern, "%s")
	if len(between) != len(args) || strings.Count(pattern, "%") != len(args)-1 {
		return form{}
	}
	pieces := []piece{{constant: &between[0]}}
	for i, arg := range args[1:] {
		pieces = append(pieces, l.pieceOf(arg), piece{constant: &between[i+1]})
	}
	return joined(pieces)
}

package effects

import (
	"bytes"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Free text that is spliced into dynamic SQL can be a further statement, and any role may signal its
// own backends or emit a logical message. So it acts outside the transaction.
// A value is tame if it cannot: it is made of the code's own constants, of what has been quoted, and of numbers, dates and the like.

var (
	// tameTypes have no value that reads as more than a name or a constant.
	tameTypes = setOf(`smallint int2 int integer int4 bigint int8 numeric decimal real float4 float8 double bool boolean date time timetz
		timestamp timestamptz interval uuid oid regclass regtype regproc regprocedure regnamespace regrole`)
	// tameResults are tame whatever their arguments, and so are quotes. joinsArguments are if those are, and cutsArguments if they are without quotes.
	tameResults = setOf(`md5 length count now clock_timestamp date_trunc date_part extract nextval to_date to_timestamp to_hex
		abs mod div floor ceil ceiling round trunc hashtext ascii width_bucket current_schema current_database`)
	quotes         = setOf(`quote_ident quote_literal quote_nullable`)
	joinsArguments = setOf(`concat concat_ws array_to_string lower upper format`)
	cutsArguments  = setOf(`btrim ltrim rtrim replace translate substr substring left right lpad rpad split_part timezone`)
	// triggerNames are variables of every trigger function.
	triggerNames = setOf(`tg_name tg_when tg_level tg_op tg_relid tg_relname tg_table_name tg_table_schema`)
)

// isLiteral reports whether an expression is constant text and nothing else.
func (w *walker) isLiteral(node *pg.Node) bool {
	if e := w.withoutCasts(node).GetAExpr(); e.GetKind() == pg.A_Expr_Kind_AEXPR_OP {
		_, operator := w.qualified(e.Name)
		return operator == "||" && w.isLiteral(e.Lexpr) && w.isLiteral(e.Rexpr)
	}
	return w.withoutCasts(node).GetAConst() != nil
}

// taming follows one expression through the variables of its body.
type taming struct {
	*walker
	seen  map[tamed]bool
	place int // of the assignment that is being followed, if any
	handling

	trustsCaller bool // see argument.passedOn
}

// handling is what becomes of a value on its way into the text.
type handling struct {
	cut    bool // it may lose its quotes
	hidden bool // the forecast of the text has a hole in its place, so nothing has analysed its constants
}

type tamed struct {
	*variable
	handling
}

func (w *walker) taming() taming { return taming{walker: w, seen: map[tamed]bool{}} }

func (t taming) all(nodes ...*pg.Node) bool {
	return !slices.ContainsFunc(nodes, func(node *pg.Node) bool { return node != nil && !t.tame(node) })
}

func (t taming) tame(node *pg.Node) bool {
	switch n := node.GetNode().(type) {
	case *pg.Node_AConst:
		if !t.hidden || n.AConst.GetSval() == nil {
			return true
		}
		return cannotAct(t.src.resolve(n.AConst.GetSval().Sval))
	case *pg.Node_SqlvalueFunction:
		return true
	case *pg.Node_AIndirection:
		name := t.namesOf(n.AIndirection.Arg.GetColumnRef())
		return slices.Equal(name, []string{triggerArguments}) && t.tameField(triggerArguments, triggerArguments)
	case *pg.Node_TypeCast:
		_, name := t.qualified(n.TypeCast.TypeName.Names)
		t.hidden = t.hidden || t.withoutCasts(node) == node
		return tameTypes[name] || t.tame(n.TypeCast.Arg)
	case *pg.Node_AExpr:
		_, operator := t.qualified(n.AExpr.Name)
		t.hidden = t.hidden || operator != "||" || n.AExpr.Kind != pg.A_Expr_Kind_AEXPR_OP
		return t.all(n.AExpr.Lexpr, n.AExpr.Rexpr)
	case *pg.Node_CoalesceExpr:
		return t.all(n.CoalesceExpr.Args...)
	case *pg.Node_MinMaxExpr:
		t.hidden = true
		return t.all(n.MinMaxExpr.Args...)
	case *pg.Node_CaseExpr:
		return t.all(n.CaseExpr.Args...) && t.all(n.CaseExpr.Defresult)
	case *pg.Node_CaseWhen:
		return t.tame(n.CaseWhen.Result)
	case *pg.Node_SubLink:
		return t.tame(soleTarget(n.SubLink.Subselect))
	case *pg.Node_FuncCall:
		return t.tameCall(n.FuncCall)
	case *pg.Node_ColumnRef:
		name := t.namesOf(n.ColumnRef)
		return len(name) == 1 && t.tameVariable(name[0]) || len(name) == 2 && t.tameField(name[0], name[1])
	case *pg.Node_ParamRef:
		return t.tameVariable("$" + strconv.Itoa(int(n.ParamRef.Number)))
	}
	return false
}

// cannotAct reports whether a constant is no call or COPY wherever it ends up, and leaves the quotes around it as they are.
func cannotAct(text string) bool {
	return !strings.ContainsAny(text, `(;$\`) && !copyWord.MatchString(text) && strings.Count(text, `'`)%2 == 0 && strings.Count(text, `"`)%2 == 0
}

var copyWord = regexp.MustCompile(`(?i)\bcopy\b`)

func (w *walker) namesOf(column *pg.ColumnRef) (names []string) {
	for _, field := range column.GetFields() {
		names = append(names, w.src.resolve(field.GetString_().GetSval()))
	}
	return names
}

// tameField leaves a part of what a trigger is given for gather to judge, which knows the triggers.
func (t taming) tameField(record, field string) bool {
	v := t.variables[record]
	if v == nil || !v.ofTrigger && !t.copiesRow(v) || field == "" || !IsASCII(field) {
		return false
	}
	t.Spliced = append(t.Spliced, field)
	return true
}

// copiesRow reports whether a variable is only ever given a trigger's row.
func (t taming) copiesRow(v *variable) bool {
	return !v.spoiled && len(v.sources) > 0 && !slices.ContainsFunc(v.sources, func(p piece) bool {
		row := t.variables[strings.TrimPrefix(strings.ToLower(p.sql), "select ")]
		return row == nil || !row.ofTrigger
	})
}

// tameColumnTypes are those of tameTypes that a column has with no modifier, as shortHash gives them.
var tameColumnTypes = func() (hashes [][]byte) {
	for oid := range strings.FieldsSeq("16 20 21 23 26 700 701 1082 1083 1114 1184 1700 2950") {
		hashes = append(hashes, shortHash(oid+",-1,0"))
	}
	return hashes
}()

// tameColumn reports whether every column that a %TYPE may mean has one of those.
func (t taming) tameColumn(column string) bool {
	if column == "" {
		return false
	}
	types := t.catalog.meaning(column).types // declares has noted the table's name
	for _, dataType := range types {
		if !slices.ContainsFunc(tameColumnTypes, func(tame []byte) bool { return bytes.Equal(tame, dataType) }) {
			return false
		}
	}
	return len(types) > 0
}

// soleTarget returns the one value that a query gives, or nil.
func soleTarget(query *pg.Node) *pg.Node {
	if targets := query.GetSelectStmt().GetTargetList(); len(targets) == 1 {
		return targets[0].GetResTarget().GetVal()
	}
	return nil
}

func (t taming) tameCall(call *pg.FuncCall) bool {
	switch _, name := t.qualified(call.Funcname); {
	case name == "to_char" && len(call.Args) == 2:
		t.hidden = true
		return t.tame(call.Args[1])
	case name == "format" && len(call.Args) > 0 && t.isLiteral(call.Args[0]) && !t.cut:
		format := t.texts(call.Args[0])[0]
		for specifier := range specifiers(format, call) {
			if specifier.verb == 's' && (specifier.argument == nil && !t.all(call.Args...) || !t.all(specifier.argument)) {
				return false
			}
		}
		return !strings.Contains(format, sqltext.Hole) && t.tame(call.Args[0])
	case cutsArguments[name]:
		t.handling = handling{true, true}
		return t.all(call.Args...)
	case name == "string_agg" && len(call.Args) == 2:
		return t.tame(call.Args[0]) && taming{t.walker, t.seen, t.place, handling{t.cut, true}, false}.tame(call.Args[1])
	default:
		t.hidden = t.hidden || name != "concat" && name != "format"
		return tameResults[name] || quotes[name] && !t.cut || (quotes[name] || joinsArguments[name]) && t.all(call.Args...)
	}
}

func (t taming) tameVariable(name string) bool {
	v := t.variables[name]
	switch {
	case v == nil:
		return triggerNames[name]
	case !v.textual || t.tameColumn(v.column) || t.seen[tamed{v, t.handling}]:
		return true
	case t.trustsCaller && v.argument && t.handling == handling{}:
	case v.spoiled || v.givenTame != nil && (t.handling != handling{} || !v.givenTame()):
		return false
	}
	t.seen[tamed{v, t.handling}] = true
	return !slices.ContainsFunc(v.sources, func(p piece) bool {
		source := t
		source.hidden, source.place = t.hidden || t.place != 0 && p.place > t.place, p.place // only a loop's next turn brings it there
		return !source.tamePiece(p)
	})
}

func (t taming) tamePiece(p piece) (tame bool) {
	if t.work += len(p.sql); t.work <= maxWork {
		t.inPiece(p, func(tree *pg.Node) { tame = t.tame(soleTarget(tree)) })
	}
	return tame
}

// A parameter is one of a stored function's that may run dynamic SQL.
type parameter struct {
	Name      string `json:"n,omitempty"`
	Tame      bool   `json:"t,omitempty"`
	OfTrigger bool   `json:"g,omitempty"`
}

// parametersOf reads the names and the types of a function's parameters, as load lists them.
func parametersOf(names, types string) (params []parameter) {
	named := strings.Split(names, "\x01")
	for i, name := range strings.Fields(types) {
		if params = append(params, parameter{Tame: tameTypes[name]}); i < len(named) {
			params[i].Name = named[i]
		}
	}
	return params
}

// unknownValues gives a body its parameters.
func unknownValues(params []parameter) variables {
	values := variables{}
	for i, p := range params {
		v := &variable{spoiled: true, argument: !p.OfTrigger, textual: !p.Tame, ofTrigger: p.OfTrigger}
		if values["$"+strconv.Itoa(i+1)] = v; p.Name != "" {
			values[p.Name] = v
		}
	}
	return values
}

// triggerParameters are what a trigger's function is given.
var triggerParameters = []parameter{{Name: "new", OfTrigger: true}, {Name: "old", OfTrigger: true}, {Name: triggerArguments, OfTrigger: true}}

// triggerArguments stands among the columns of a trigger's row for all of its arguments.
const triggerArguments = "tg_argv"

// freeColumns gives, in a query of pg_trigger, the columns of the row that may hold free text.
var freeColumns = `(select string_agg(attname, chr(1) order by attnum) from pg_attribute join pg_type t on t.oid = atttypid
	where attrelid = tgrelid and attnum > 0 and not attisdropped and tgtype & 1 = 1 and not tgisinternal
		and (t.oid >= 16384 or typname <> all('{` + strings.Join(slices.Sorted(maps.Keys(tameTypes)), ",") + `}')))`

var bareNames = regexp.MustCompile(`^[\w.\x00]*$`)

// freeFields takes those and the trigger's arguments, each of which ends with a zero.
func freeFields(columns, arguments string) []string {
	fields := strings.FieldsFunc(columns, func(r rune) bool { return r == 1 })
	if !bareNames.MatchString(arguments) {
		fields = append(fields, triggerArguments)
	}
	return slices.DeleteFunc(fields, func(name string) bool { return !IsASCII(name) })
}

package effects

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Free text that is spliced into dynamic SQL can be a further statement, and do whatever its role may.
// A value is tame if it cannot: it is made of the code's own constants, of what has been quoted, and of numbers, dates and the like.

var (
	// tameTypes have no value that reads as more than a name or a constant.
	tameTypes = setOf(`smallint int2 int integer int4 bigint int8 numeric decimal real float4 float8 double bool boolean date time timetz
		timestamp timestamptz interval uuid oid regclass regtype regproc regprocedure regnamespace regrole`)
	// tameResults are tame whatever their arguments, and joinsArguments if those are.
	tameResults    = setOf(`quote_ident quote_literal quote_nullable md5 length count now date_trunc date_part extract nextval`)
	joinsArguments = setOf(`concat concat_ws string_agg array_to_string lower upper btrim format`)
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
	seen map[*variable]bool
}

func (w *walker) taming() taming { return taming{w, map[*variable]bool{}} }

func (t taming) all(nodes ...*pg.Node) bool {
	return !slices.ContainsFunc(nodes, func(node *pg.Node) bool { return node != nil && !t.tame(node) })
}

func (t taming) tame(node *pg.Node) bool {
	switch n := node.GetNode().(type) {
	case *pg.Node_AConst, *pg.Node_SqlvalueFunction:
		return true
	case *pg.Node_TypeCast:
		_, name := t.qualified(n.TypeCast.TypeName.Names)
		return tameTypes[name] || t.tame(n.TypeCast.Arg)
	case *pg.Node_AExpr:
		return t.all(n.AExpr.Lexpr, n.AExpr.Rexpr)
	case *pg.Node_CoalesceExpr:
		return t.all(n.CoalesceExpr.Args...)
	case *pg.Node_CaseExpr:
		return t.all(n.CaseExpr.Args...) && t.all(n.CaseExpr.Defresult)
	case *pg.Node_CaseWhen:
		return t.tame(n.CaseWhen.Result)
	case *pg.Node_SubLink:
		return t.tame(soleTarget(n.SubLink.Subselect))
	case *pg.Node_FuncCall:
		return t.tameCall(n.FuncCall)
	case *pg.Node_ColumnRef:
		return len(n.ColumnRef.Fields) == 1 && t.tameVariable(t.src.resolve(n.ColumnRef.Fields[0].GetString_().GetSval()))
	case *pg.Node_ParamRef:
		return t.tameVariable("$" + strconv.Itoa(int(n.ParamRef.Number)))
	}
	return false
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
		return t.tame(call.Args[1])
	case name == "format" && len(call.Args) > 0 && t.isLiteral(call.Args[0]):
		format := t.texts(call.Args[0])[0]
		for specifier := range specifiers(format, call) {
			if specifier.verb == 's' && (specifier.argument == nil && !t.all(call.Args...) || !t.all(specifier.argument)) {
				return false
			}
		}
		return !strings.Contains(format, hole)
	default:
		return tameResults[name] || joinsArguments[name] && t.all(call.Args...)
	}
}

func (t taming) tameVariable(name string) bool {
	v := t.variables[name]
	switch {
	case v == nil:
		return triggerNames[name]
	case !v.textual || t.seen[v]:
		return true
	case v.spoiled || v.givenTame != nil && !v.givenTame():
		return false
	}
	t.seen[v] = true
	return !slices.ContainsFunc(v.sources, func(p piece) bool { return !t.tamePiece(p) })
}

func (t taming) tamePiece(p piece) (tame bool) {
	if t.work += len(p.sql); t.work <= maxWork {
		t.inPiece(p, func(tree *pg.Node) { tame = t.tame(soleTarget(tree)) })
	}
	return tame
}

// A parameter is one of a stored function's that may run dynamic SQL.
type parameter struct {
	Name string `json:"n,omitempty"`
	Tame bool   `json:"t,omitempty"`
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
		v := &variable{spoiled: true, textual: !p.Tame}
		if values["$"+strconv.Itoa(i+1)] = v; p.Name != "" {
			values[p.Name] = v
		}
	}
	return values
}

// privilegedQuery lists the roles that can have the server write a file, run a program or move a slot, also after SET ROLE.
const privilegedQuery = `with recursive privileged (oid) as (
		select oid from pg_authid where rolsuper or rolreplication or rolname in ('pg_execute_server_program', 'pg_write_server_files')
			or has_function_privilege(oid, 'lo_export(oid, text)', 'execute')
		union select member from pg_auth_members, privileged where roleid = privileged.oid)
	select oid, rolname from pg_authid join privileged using (oid) order by oid`

// A Role is one of those.
type Role struct {
	OID  uint32
	Name string
}

// mayExport finds the bodies that may do the first two.
var mayExport = regexp.MustCompile(`(?i)\bcopy\b[^;]*\b(program\b|to\s*['%])|\blo_export\b`)

// definedByPrivileged reports whether a node is of a function that runs as such a role.
func (c *catalog) definedByPrivileged(id nodeID) bool {
	u := c.unit(id)
	return u != nil && u.Definer != 0 && slices.ContainsFunc(c.Privileged, func(r Role) bool { return r.OID == u.Definer })
}

// SplicesOutside reports whether what a statement splices could act outside the transaction, in a session that logged in as user.
func (a *Analyzer) SplicesOutside(st *Statement, user string) bool {
	return st.Splices && (a.catalog.exporters > 0 || slices.ContainsFunc(a.catalog.Privileged, func(r Role) bool {
		return r.Name == user || !IsASCII(r.Name) && !IsASCII(user)
	}))
}

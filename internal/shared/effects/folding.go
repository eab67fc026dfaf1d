package effects

import (
	"regexp"
	"slices"
	"strings"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// Most code gives the same answers whatever the settings under which it was planned. This file finds the rest: see FoldsSetting.

// plainTypes are read and written alike under all settings, but for the constants that readBySetting matches.
var plainTypes = setOf(`bool int2 int4 int8 numeric oid text varchar bpchar name uuid json jsonb regclass regtype regconfig regdictionary
	date time timetz timestamp timestamptz interval`)

// readBySetting matches what may be a date, a time, an interval of several fields, money, XML or an array with a NULL.
var readBySetting = regexp.MustCompile(`(?is)\d\D+\d|\d{6}|\p{Sc}\d|<.*>|\{.*null|` + sqltext.Hole)

// ofPattern matches a class with a range of digits, or a count, in a regular expression.
var ofPattern = regexp.MustCompile(`\[[^\[\],: ]*0-9[^\[\],: ]*\]|\{\d+,?\d*\}`)

// neverFolded are common functions that are stable in all their forms.
var neverFolded = setOf("format concat concat_ws")

// floatOperators make a float of integers.
var floatOperators = setOf("^ |/ ||/")

// isFolded reports whether the planner may compute an expression.
func isFolded(node *pg.Node) bool {
	switch n := node.GetNode().(type) {
	case nil, *pg.Node_AConst:
		return true
	case *pg.Node_TypeCast:
		return isFolded(n.TypeCast.Arg)
	case *pg.Node_NamedArgExpr:
		return isFolded(n.NamedArgExpr.Arg)
	case *pg.Node_CollateClause:
		return isFolded(n.CollateClause.Arg)
	case *pg.Node_AIndirection:
		return isFolded(n.AIndirection.Arg)
	case *pg.Node_AExpr:
		return isFolded(n.AExpr.Lexpr) && isFolded(n.AExpr.Rexpr)
	case *pg.Node_AArrayExpr:
		return allFolded(n.AArrayExpr.Elements)
	case *pg.Node_MinMaxExpr:
		return allFolded(n.MinMaxExpr.Args)
	case *pg.Node_NullTest:
		return isFolded(n.NullTest.Arg)
	case *pg.Node_BooleanTest:
		return isFolded(n.BooleanTest.Arg)
	case *pg.Node_BoolExpr:
		return slices.ContainsFunc(n.BoolExpr.Args, isFolded)
	case *pg.Node_CoalesceExpr:
		return isFolded(n.CoalesceExpr.Args[0])
	case *pg.Node_CaseExpr:
		return isFolded(n.CaseExpr.Arg) && isFolded(n.CaseExpr.Args[0].GetCaseWhen().GetExpr())
	}
	return false
}

func allFolded(nodes []*pg.Node) bool {
	return !slices.ContainsFunc(nodes, func(n *pg.Node) bool { return !isFolded(n) })
}

// foldsSetting takes a part of a function's body. It does not follow what becomes of a folded value, which any assignment may turn into text.
func (w *walker) foldsSetting(node any) bool {
	switch n := node.(type) {
	case *pg.TypeCast:
		_, name := w.qualified(n.TypeName.GetNames())
		return !plainTypes[name] && isFolded(n.Arg) && !n.Arg.GetAConst().GetIsnull()
	// A choice that the planner makes takes its type from all its branches, and the text does not show that.
	case *pg.CoalesceExpr:
		return isFolded(&pg.Node{Node: &pg.Node_CoalesceExpr{CoalesceExpr: n}})
	case *pg.CaseExpr:
		return isFolded(&pg.Node{Node: &pg.Node_CaseExpr{CaseExpr: n}})
	case *pg.MinMaxExpr:
		return allFolded(n.Args)
	case *pg.A_Expr:
		_, name := w.qualified(n.Name)
		return floatOperators[name] && isFolded(n.Lexpr) && isFolded(n.Rexpr) ||
			name == "=" && (n.Lexpr.GetAConst().GetIsnull() || n.Rexpr.GetAConst().GetIsnull()) // transform_null_equals
	case *pg.FuncCall:
		_, name := w.qualified(n.Funcname)
		if argumentsMatter[name] != 0 || strings.HasPrefix(name, "pg_") {
			return false
		}
		all := allFolded(n.Args)
		return all && !neverFolded[name] && (len(n.Args) > 0 || name == "pi") || slices.ContainsFunc(w.find(name).functions, func(f object) bool {
			rest := w.catalog.unit(f.Node).node(f.Node.at(functionRest))
			return rest != nil && (rest.Flags&immutable != 0 && all || rest.Flags&inlinable != 0 && slices.ContainsFunc(n.Args, isFolded))
		})
	}
	return false
}

// isFolded is the same for a part of a view, a default or the like.
func (n treeNode) isFolded() bool {
	return n.tag == "CONST" || (n.tag == "FUNCEXPR" || n.tag == "OPEXPR" || n.tag == "COERCEVIAIO") && n.call == 0 && len(n.args) > 0 &&
		!slices.ContainsFunc(n.args, func(arg treeNode) bool { return !arg.isFolded() })
}

// isComputed reports whether the planner replaces the call of a built-in function by its value.
func (r *treeReader) isComputed(n treeNode) bool {
	f, builtin := r.functions[n.function]
	return builtin && !f.volatile && !f.stable && !n.isCast && !n.varies
}

// noteFolding also finds what may be computed by the session's zone. That decides what an abbreviation means, even to an immutable function.
func (r *treeReader) noteFolding(n treeNode) {
	if r.node.key() >= firstUserOID && (r.isComputed(n) || n.tag == "CONST" && timeTypes[n.dataType]) {
		r.loader.node(r.node).Traits |= PlansByZone
	}
	if n.isFolded() && (n.tag == "COERCEVIAIO" || n.tag == "FUNCEXPR" && r.functionName(n.function) == "quote_ident") {
		r.loader.node(r.node).Traits |= FoldsSetting
	}
}

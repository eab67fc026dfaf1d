package effects

import (
	"slices"
	"strings"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// A custom setting is NULL until a backend has made it, and empty ever after.
// nullif(current_setting(name, true), '') cannot tell which, nor can coalesce.

// lenientRead analyses the two arguments of such a call, if they are of that form.
func (w *walker) lenientRead(value, other *pg.Node) bool {
	if !w.readsSetting(value) {
		return false
	}
	text, constant := w.constantText(other)
	return constant && text == "" && w.readLeniently(value, other)
}

func (w *walker) readsSetting(value *pg.Node) bool {
	call := value.GetFuncCall()
	_, name := w.qualified(call.GetFuncname())
	return len(call.GetArgs()) == 2 && name == "current_setting"
}

func (w *walker) constantText(node *pg.Node) (text string, constant bool) {
	if w.withoutCasts(node).GetAConst() == nil {
		return "", false
	}
	texts := w.texts(node)
	return texts[0], len(texts) == 1 && !strings.Contains(texts[0], sqltext.Hole)
}

// readLeniently analyses such a call, and the constants beside it. It returns true.
func (w *walker) readLeniently(value *pg.Node, others ...*pg.Node) bool {
	call := value.GetFuncCall()
	w.children(call)
	w.visitAll(others)
	first := len(w.Gets)
	if args := w.call(call); args.isTrue(1) {
		w.markLenient(first)
	}
	return true
}

// Nor can code that only tests for some other value, as triggers do with a flag.

// noteCondition takes an expression of which NULL counts as false.
func (w *walker) noteCondition(node *pg.Node) {
	if w.top != nil {
		return // the cache of statements does not follow these constants
	}
	if n := node.GetAExpr(); n != nil {
		w.conditions = append(w.conditions, n)
	} else if n := node.GetBoolExpr(); n != nil && n.Boolop != pg.BoolExprType_NOT_EXPR {
		for _, arg := range n.Args {
			w.noteCondition(arg)
		}
	}
}

// lenientTest analyses a comparison, if it is such a test.
func (w *walker) lenientTest(n *pg.A_Expr) bool {
	either := n.Lexpr.GetCoalesceExpr().GetArgs()
	if w.top != nil || !w.readsSetting(n.Lexpr) && (len(either) != 2 || !w.readsSetting(either[0])) {
		return false
	}
	_, operator := w.qualified(n.Name)
	sought, constant := w.constantText(n.Rexpr)
	switch {
	case !constant || sought == "" || operator != "=" && operator != "<>":
		return false
	case either != nil:
		instead, constant := w.constantText(either[1])
		return n.Kind == pg.A_Expr_Kind_AEXPR_OP && constant && instead != sought && w.readLeniently(either[0], either[1], n.Rexpr)
	case n.Kind == pg.A_Expr_Kind_AEXPR_OP:
		return operator == "=" && slices.Contains(w.conditions, n) && w.readLeniently(n.Lexpr, n.Rexpr)
	}
	return (n.Kind == pg.A_Expr_Kind_AEXPR_DISTINCT || n.Kind == pg.A_Expr_Kind_AEXPR_NOT_DISTINCT) && w.readLeniently(n.Lexpr, n.Rexpr)
}

func (w *walker) markLenient(first int) {
	for i := range w.Gets[first:] {
		w.Gets[first+i].Lenient = true
	}
}

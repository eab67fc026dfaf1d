package effects

import (
	"regexp"
	"slices"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
)

var fraction = regexp.MustCompile(`\d*\.\d+|\d+[eE]-\d`)

// hasPrecise reports whether a text has a fraction that six digits do not give.
func hasPrecise(text string) bool {
	return slices.ContainsFunc(fraction.FindAllString(text, -1), func(digits string) bool {
		number, _ := strconv.ParseFloat(digits, 64) // infinity, if it overflows
		mantissa, _, _ := strings.Cut(strconv.FormatFloat(number, 'e', -1, 64), "e")
		return len(mantissa) > len("1.23456")
	})
}

// setsThreshold is the function of pg_trgm that gives thresholdSetting its argument.
const setsThreshold, thresholdSetting = "set_limit", "pg_trgm.similarity_threshold"

// origin is where a number comes from that code gives to a setting, from the least telling to the most.
type origin int

const (
	computedNumber origin = iota // or read from a row
	givenNumber                  // by the caller
	knownNumber                  // a constant, or what a setting has shown
)

func (w *walker) originOf(node *pg.Node, throughVariable bool) origin {
	for node.GetTypeCast() != nil {
		node = node.GetTypeCast().Arg
	}
	switch n := node.GetNode().(type) {
	case *pg.Node_AConst:
		return knownNumber
	case *pg.Node_FuncCall:
		if _, name := w.qualified(n.FuncCall.Funcname); name == "current_setting" || name == "show_limit" {
			return knownNumber
		}
	case *pg.Node_ParamRef:
		return w.originOfVariable(w.variables["$"+strconv.Itoa(int(n.ParamRef.Number))], throughVariable)
	case *pg.Node_ColumnRef:
		if len(n.ColumnRef.Fields) == 1 && w.query != nil && len(w.query.FromClause) == 0 {
			return w.originOfVariable(w.variables[w.src.resolve(n.ColumnRef.Fields[0].GetString_().GetSval())], throughVariable)
		}
	}
	return computedNumber
}

// originOfVariable takes nil for a parameter of an SQL function.
func (w *walker) originOfVariable(v *variable, mayBeAssigned bool) origin {
	least := knownNumber
	switch {
	case v == nil:
		return givenNumber
	case v.spoiled && !v.argument, v.assigned != nil && !mayBeAssigned:
		return computedNumber
	case v.argument || v.givenTame != nil:
		least = givenNumber
	}
	for _, p := range v.assigned {
		w.inPiece(p, func(tree *pg.Node) {
			if least = min(least, w.originOf(soleTarget(tree), false)); len(tree.GetSelectStmt().GetFromClause()) > 0 {
				least = computedNumber
			}
		})
	}
	return least
}

// keepsDigits are the functions that searches put around their words, and that give no number other digits.
var keepsDigits = setOf("lower upper btrim ltrim rtrim unaccent")

// mayComputeNumber takes an argument of a user's function. Text that is joined together counts only if it is cast.
func (w *walker) mayComputeNumber(node *pg.Node, cast bool) bool {
	some := func(nodes ...*pg.Node) bool {
		return slices.ContainsFunc(nodes, func(node *pg.Node) bool { return w.mayComputeNumber(node, cast) })
	}
	switch n := node.GetNode().(type) {
	case *pg.Node_NamedArgExpr:
		return some(n.NamedArgExpr.Arg)
	case *pg.Node_TypeCast:
		return w.mayComputeNumber(n.TypeCast.Arg, true)
	case *pg.Node_CoalesceExpr:
		return some(n.CoalesceExpr.Args...)
	case *pg.Node_AExpr:
		if e := n.AExpr; !cast && len(e.Name) == 1 && e.Name[0].GetString_().GetSval() == "||" {
			return some(e.Lexpr, e.Rexpr)
		}
	case *pg.Node_FuncCall:
		if _, name := w.qualified(n.FuncCall.Funcname); keepsDigits[name] {
			return some(n.FuncCall.Args...)
		}
	}
	return w.originOf(node, true) == computedNumber
}

// settleHandedOn doubts the values that functions give to settings as they get them, if a call on the way may have computed one.
// callees is what the code with such a call sets off.
func (w *walker) settleHandedOn(callees []nodeID) {
	handsOn := func(set Setting) bool { return set.HandedOn }
	if w.Traits &^= computesArgument; !slices.ContainsFunc(w.Sets, handsOn) {
		return
	}
	w.follow(callees, func(_ *node, f *facts) {
		if slices.ContainsFunc(f.Sets, handsOn) {
			doubtHandedOn(w.Sets)
		}
	})
}

func doubtHandedOn(sets []Setting) {
	for i := range sets {
		sets[i].Precise = sets[i].Precise || sets[i].HandedOn
	}
}

// computedCallees appends those of a node. The arguments of a stored expression's calls are not known.
func (n *node) computedCallees(callees []nodeID, f *facts) []nodeID {
	if f.Traits&computesArgument != 0 {
		return append(callees, f.Uses...)
	}
	for _, id := range n.Uses {
		if id.kind() == ofFunction && id.unit() != n.ID.unit() {
			callees = append(callees, id)
		}
	}
	return callees
}

// noteDigits takes the value that code gives to a setting, if a module may own that.
func (s *Setting) noteDigits(value argument) {
	if !value.constant && !s.Local && strings.Contains(s.Name, ".") {
		s.Precise, s.HandedOn = value.origin == computedNumber, value.origin == givenNumber
	}
}

// setThreshold follows a call of setsThreshold.
func (w *walker) setThreshold(args arguments) {
	if len(args) == 1 && (w.top == nil || args[0].origin == computedNumber) && slices.ContainsFunc(w.find(setsThreshold).functions, w.catalog.setsAnything) {
		w.Sets = append(w.Sets, Setting{Name: thresholdSetting})
		w.Sets[len(w.Sets)-1].noteDigits(args[0])
	}
}

func (c *catalog) setsAnything(f object) bool {
	n := c.unit(f.Node).node(f.Node)
	return n != nil && len(n.Sets) > 0
}

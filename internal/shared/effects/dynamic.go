package effects

import (
	"iter"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

const (
	// maxTexts bounds the values that are followed for one expression.
	maxTexts = 256
	// maxTextBytes bounds their total size, which concatenation can double.
	maxTextBytes = 4 << 20
)

var anyText = []string{sqltext.Hole}

// texts returns the values that an expression may have as text. Each is a
// skeleton: constant text, with a hole for each piece that is computed.
func (w *walker) texts(node *pg.Node) []string {
	if w.work > maxWork || w.withoutCasts(node).GetFuncCall() != nil && !w.mayTakeTime() {
		return anyText
	}
	texts := w.evaluate(node)
	w.work += totalSize(texts) + 32*len(texts)
	return texts
}

func (w *walker) evaluate(node *pg.Node) []string {
	switch n := w.withoutCasts(node).GetNode().(type) {
	case *pg.Node_AConst:
		switch c := n.AConst.Val.(type) {
		case *pg.A_Const_Sval:
			return []string{w.src.resolve(c.Sval.Sval)}
		case *pg.A_Const_Boolval:
			return []string{strconv.FormatBool(c.Boolval.Boolval)}
		}
	case *pg.Node_AExpr:
		if _, operator := w.qualified(n.AExpr.Name); operator == "||" && n.AExpr.Kind == pg.A_Expr_Kind_AEXPR_OP {
			return concatenate(w.texts(n.AExpr.Lexpr), w.texts(n.AExpr.Rexpr))
		}
	case *pg.Node_FuncCall:
		return w.textsOfCall(n.FuncCall)
	case *pg.Node_CoalesceExpr:
		return w.textsOfAny(n.CoalesceExpr.Args)
	case *pg.Node_CaseExpr:
		results := []*pg.Node{n.CaseExpr.Defresult}
		for _, arm := range n.CaseExpr.Args {
			results = append(results, arm.GetCaseWhen().GetResult())
		}
		return w.textsOfAny(results)
	case *pg.Node_SubLink:
		if n.SubLink.SubLinkType == pg.SubLinkType_EXPR_SUBLINK {
			return w.textsOfQuery(n.SubLink.Subselect.GetSelectStmt())
		}
	case *pg.Node_ColumnRef:
		return w.textsOfColumn(n.ColumnRef)
	case *pg.Node_ParamRef:
		return w.variables.texts("$" + strconv.Itoa(int(n.ParamRef.Number)))
	}
	return anyText
}

// withoutCasts strips the casts that leave a text or a truth as it is.
func (w *walker) withoutCasts(node *pg.Node) *pg.Node {
	for cast := node.GetTypeCast(); cast != nil && len(cast.TypeName.Typmods)+len(cast.TypeName.ArrayBounds) == 0; cast = node.GetTypeCast() {
		if _, name := w.qualified(cast.TypeName.Names); !slices.Contains([]string{"text", "varchar", "regclass", "bool"}, name) {
			break
		}
		node = cast.Arg
	}
	return node
}

func (w *walker) textsOfAny(nodes []*pg.Node) []string {
	var texts []string
	for _, node := range nodes {
		if node == nil || node.GetAConst().GetIsnull() {
			texts = append(texts, "") // what format and concat make of NULL
		} else {
			texts = append(texts, w.texts(node)...)
		}
	}
	return bounded(texts)
}

func (w *walker) textsOfQuery(query *pg.SelectStmt) []string {
	if len(query.GetTargetList()) != 1 {
		return anyText
	}
	outer := w.query
	w.query = query
	defer func() { w.query = outer }()
	return w.texts(query.TargetList[0].GetResTarget().GetVal())
}

// textsOfColumn knows the variables of PL/pgSQL, and the way in which pg_dump
// sets what may not exist: set_config(name, ...) FROM pg_settings WHERE name = 'x'.
func (w *walker) textsOfColumn(column *pg.ColumnRef) []string {
	isName := func(c *pg.ColumnRef) bool {
		return len(c.GetFields()) == 1 && c.Fields[0].GetString_().GetSval() == "name"
	}
	from, where := w.query.GetFromClause(), w.query.GetWhereClause().GetAExpr()
	if isName(column) && len(from) == 1 && from[0].GetRangeVar().GetRelname() == "pg_settings" &&
		where.GetKind() == pg.A_Expr_Kind_AEXPR_OP && isName(where.Lexpr.GetColumnRef()) && where.Rexpr.GetAConst() != nil {
		if _, operator := w.qualified(where.Name); operator == "=" {
			return w.texts(where.Rexpr)
		}
	}
	if len(column.Fields) == 1 {
		return w.variables.texts(w.src.resolve(column.Fields[0].GetString_().GetSval()))
	}
	return anyText
}

func (w *walker) textsOfCall(call *pg.FuncCall) []string {
	_, name := w.qualified(call.Funcname)
	if len(call.Args) == 0 || call.FuncVariadic && name != "format" {
		return anyText
	}
	switch name {
	case "quote_literal", "quote_nullable":
		return []string{"'" + sqltext.Hole + "'"}
	case "concat":
		texts := []string{""}
		for _, arg := range call.Args {
			texts = concatenate(texts, w.texts(arg))
			if w.work += totalSize(texts); w.work > maxWork {
				return anyText
			}
		}
		return texts
	case "string_agg":
		return concatenate(w.texts(call.Args[0]), []string{" " + sqltext.Hole})
	case "format":
		var texts []string
		for _, format := range w.texts(call.Args[0]) {
			texts = append(texts, w.format(format, call)...)
		}
		return bounded(texts)
	}
	return anyText
}

var formatSpecifier = regexp.MustCompile(`%(?:(\d+)\$)?-?(?:\d+|\*(?:\d+\$)?)?([sIL%])`)

type specifier struct {
	Span
	verb     byte
	argument *pg.Node // nil if that is not known
}

// specifiers yields those of the format string of a call.
func specifiers(format string, call *pg.FuncCall) iter.Seq[specifier] {
	return func(yield func(specifier) bool) {
		position, inOrder := 0, !call.FuncVariadic && !strings.Contains(format, "%*") && !strings.Contains(format, "%-*")
		for _, m := range formatSpecifier.FindAllStringSubmatchIndex(format, -1) {
			s := specifier{Span: Span{Start: m[0], End: m[1]}, verb: format[m[4]]}
			if s.verb != '%' {
				if position++; m[2] >= 0 {
					position, _ = strconv.Atoi(format[m[2]:m[3]]) // the largest int, if it overflows
					position = min(position, len(call.Args))
				}
				if position < len(call.Args) && inOrder {
					s.argument = call.Args[position]
				}
			}
			if !yield(s) {
				return
			}
		}
	}
}

// format fills in a format string as far as the call's arguments are known.
func (w *walker) format(format string, call *pg.FuncCall) []string {
	texts, copied := []string{""}, 0
	for s := range specifiers(format, call) {
		piece := anyText
		if s.verb == '%' {
			piece = []string{"%"}
		} else if s.argument != nil && (s.verb != 'L' || s.argument.GetAConst() != nil) {
			piece = w.texts(s.argument)
		}
		texts = concatenate(concatenate(texts, []string{format[copied:s.Start]}), quoteAll(piece, s.verb))
		if copied, w.work = s.End, w.work+totalSize(texts); w.work > maxWork {
			return anyText
		}
	}
	return concatenate(texts, []string{format[copied:]})
}

func quoteAll(texts []string, verb byte) []string {
	quote, quoted := map[byte]string{'I': `"`, 'L': `'`}[verb], make([]string, len(texts))
	for i, text := range texts {
		// A name that needs no quotes gets none, and can be part of a longer one.
		if quoted[i] = text; quote == `'` || quote == `"` && !plainName.MatchString(text) {
			quoted[i] = quote + strings.ReplaceAll(text, quote, quote+quote) + quote
		}
	}
	return quoted
}

var plainName = regexp.MustCompile(`^[a-z_` + sqltext.Hole + `][a-z0-9_` + sqltext.Hole + `]*$`)

func concatenate(lefts, rights []string) []string {
	if len(lefts)*len(rights) > maxTexts || totalSize(lefts)*len(rights)+totalSize(rights)*len(lefts) > maxTextBytes {
		return anyText
	}
	var texts []string
	for _, left := range lefts {
		for _, right := range rights {
			texts = append(texts, left+right)
		}
	}
	return bounded(texts)
}

func totalSize(texts []string) (size int) {
	for _, text := range texts {
		size += len(text)
	}
	return size
}

// bounded drops repeats, and gives up if there are too many values or none.
func bounded(texts []string) []string {
	slices.Sort(texts)
	if texts = slices.Compact(texts); len(texts) == 0 || len(texts) > maxTexts || totalSize(texts) > maxTextBytes {
		return anyText
	}
	return texts
}

// dynamic analyses SQL that is put together when the statement runs. It is never a proven read, and unless
// it is a literal its texts are only a forecast, in which a hole is taken for a name, a constant or a clause.
func (w *walker) dynamic(sql argument) {
	skeletons := sql.texts()
	if w.Flags |= PrimaryOnly | ReadsAnySetting | TransactionTime | runsCode; !sql.literal || strings.Contains(skeletons[0], sqltext.Hole) {
		if w.Flags |= notProven | unseen; w.Flags&splices.hidden() == 0 && !sql.tame() {
			w.Flags |= splices.hidden()
		}
		if w.Flags&splices.hidden() != 0 && !slices.Contains(w.Uses, hidesText) && (sql.passedOn == nil || !sql.passedOn()) {
			w.use(hidesText)
		}
	}
	for _, skeleton := range skeletons {
		w.within(len(skeleton), func(inner *walker) {
			s := inner.scan(skeleton)
			for span, ok := s.Statement(); ok; span, ok = s.Statement() {
				text := skeleton[span.Start:span.End]
				if span.Start > 0 && text == sqltext.Hole && strings.HasSuffix(skeleton, " "+sqltext.Hole) && strings.TrimSpace(skeleton[:span.Start]) != "" {
					continue // the mark of a variable that was appended to
				}
				if !inner.sql(text) && !inner.sqlWithoutTail(text) && !inner.loosely(s.Over(span)) {
					inner.Flags |= Unknown
				}
			}
		})
	}
}

// sqlWithoutTail is sql for a text whose last holes may be clauses, or nothing.
func (w *walker) sqlWithoutTail(text string) bool {
	const mostClauses = 3
	for range mostClauses {
		trimmed, ok := strings.CutSuffix(text, " "+sqltext.Hole)
		if !ok || w.sql(trimmed) {
			return ok
		}
		text = strings.TrimRight(trimmed, " \t\r\n")
	}
	return false
}

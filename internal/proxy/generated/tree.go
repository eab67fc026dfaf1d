package generated

import (
	"bytes"
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/sqltext"
)

// longestText is the longest that is rewritten. The fleet waits for a replay, and a megabyte takes about a second.
const longestText = 1 << 20

// parse returns the tree of a single statement, or nil unless the server surely reads it as the parser does, which knows only UTF-8 and standard strings.
func parse(text []byte, lexing effects.Lexing) *pg.Node {
	if len(text) == 0 || len(text) > longestText || lexing.BackslashEscapes && bytes.IndexByte(text, '\\') >= 0 ||
		!effects.IsASCII(text) && (lexing.Encoding != "UTF8" || !utf8.Valid(text)) || escapesBytes(text) {
		return nil
	}
	result, err := effects.Parse(string(hideReturningWith(text)))
	if err != nil || len(result.Stmts) != 1 {
		return nil
	}
	return result.Stmts[0].Stmt
}

// highByte is an escape for one that is not ASCII.
var highByte = regexp.MustCompile(`[^\\](\\\\)*\\([2367][0-7][0-7]|x[89a-fA-F][[:xdigit:]])`)

// escapesBytes reports whether a string has one. It stands for a byte of the database's encoding, whatever the client's is.
func escapesBytes(text []byte) bool {
	s := sqltext.Scanner{Text: text}
	for t := s.Code(); t.Kind != sqltext.End && t.Kind != sqltext.Bad; t = s.Code() {
		if t.Kind == sqltext.String && text[t.Start]|0x20 == 'e' && highByte.Match(s.Bytes(t)) {
			return true
		}
	}
	return false
}

// parseExpression is for SQL of the proxy's own.
func parseExpression(sql string) *pg.Node {
	return plainTargets(parse([]byte("select "+sql), effects.Lexing{}).GetSelectStmt())[0]
}

func deparse(tree *pg.Node) []byte {
	empty, _ := pg.Parse("")                                                                                // for the grammar's version
	text, _ := pg.Deparse(&pg.ParseResult{Version: empty.GetVersion(), Stmts: []*pg.RawStmt{{Stmt: tree}}}) // no statement is refused like a wrong one
	return showReturningWith([]byte(text))
}

// deparseExactly returns nil unless the text gives the same tree again, as the session's server will read it.
// The library can leave out parentheses, and writes the character for an escape in UTF-8.
func deparseExactly(tree *pg.Node, lexing effects.Lexing) []byte {
	text := deparse(tree)
	if again := parse(text, lexing); again == nil || !proto.Equal(unplaced(again), unplaced(tree)) {
		return nil
	}
	return text
}

func unplaced(tree *pg.Node) *pg.Node {
	for n := range find[proto.Message](tree) {
		if _, placed := n.(interface{ GetLocation() int32 }); placed {
			m := n.ProtoReflect()
			m.Clear(m.Descriptor().Fields().ByName("location"))
		}
	}
	return tree
}

// find yields the nodes of a type as they were before the first, inner ones first.
func find[T any](root any) iter.Seq[T] {
	var found []T
	var visit func(node any)
	visit = func(node any) {
		effects.EachChild(node, visit)
		if n, is := node.(T); is {
			found = append(found, n)
		}
	}
	visit(root)
	return slices.Values(found)
}

func clone(n *pg.Node) *pg.Node { return proto.CloneOf(n) }

func constant(c *pg.A_Const) *pg.Node { return &pg.Node{Node: &pg.Node_AConst{AConst: c}} }

func null() *pg.Node { return constant(&pg.A_Const{Isnull: true}) }

func literal(text string) *pg.Node { return pg.MakeAConstStrNode(text, 0) }

func cast(n *pg.Node, builtinType string) *pg.Node {
	to := &pg.TypeName{Names: []*pg.Node{pg.MakeStrNode("pg_catalog"), pg.MakeStrNode(builtinType)}, Typemod: -1}
	return &pg.Node{Node: &pg.Node_TypeCast{TypeCast: &pg.TypeCast{Arg: n, TypeName: to}}}
}

func coalesce(args ...*pg.Node) *pg.Node {
	return &pg.Node{Node: &pg.Node_CoalesceExpr{CoalesceExpr: &pg.CoalesceExpr{Args: args}}}
}

// inTurn gives each row of a query the next of some values. One row too many is an error, even if it would not be inserted.
func inTurn(texts []string, builtinType string) *pg.Node {
	next := parseExpression(`coalesce((''::pg_catalog.text[])[pg_catalog.row_number() over ()], 'one row too many')`)
	for array := range find[*pg.TypeCast](next) {
		array.Arg = literal("{" + strings.Join(texts, ",") + "}")
	}
	return cast(next, builtinType)
}

// lastName returns the last part of a dotted name.
func lastName(parts []*pg.Node) string {
	if len(parts) == 0 {
		return ""
	}
	return parts[len(parts)-1].GetString_().GetSval()
}

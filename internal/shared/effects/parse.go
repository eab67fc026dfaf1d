package effects

import (
	"errors"
	"runtime"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

// parserSlots limits the calls into the parser, each of which takes a thread.
var parserSlots = make(chan struct{}, runtime.GOMAXPROCS(0))

func takeParserSlot() (release func()) {
	parserSlots <- struct{}{}
	return func() { <-parserSlots }
}

// maxTrees bounds the parse trees that one analysis keeps for reuse.
const maxTrees = 256

// parse returns the tree of one statement, or nil if the grammar refuses it.
func (a *analysis) parse(src *source) *pg.Node {
	if src.broken || src.tooLarge {
		return nil
	}
	if tree, ok := a.trees[string(src.canonical)]; ok {
		return tree
	}
	text := string(src.canonical)
	if !a.hurried {
		defer takeParserSlot()()
	}
	tree, refusal := parseOne(text)
	if a.catalog.Server > grammarVersion && refusal != nil {
		tree = parseAsOlder(text, refusal)
	}
	if a.treeBytes += len(text); len(a.trees) < maxTrees && a.treeBytes < maxCanonical {
		if a.trees == nil {
			a.trees = map[string]*pg.Node{}
		}
		a.trees[text] = tree
	}
	return tree
}

// ErrTooDeep says that a text nests too deeply for the parser.
var ErrTooDeep = errors.New("statement is nested too deeply")

// Parse is the parser's own Parse for any input: it refuses with ErrTooDeep a
// text that would overrun the parser's stack. Other errors are the parser's.
func Parse(text string) (*pg.ParseResult, error) {
	s := sqltext.Scanner{Text: []byte(text)}
	var depth sqltext.DepthGauge
	var previous sqltext.Token
	for t := s.Code(); t.Kind != sqltext.End; previous, t = t, s.Code() {
		if !depth.Add(&s, previous, t) {
			return nil, ErrTooDeep
		}
	}
	if !depth.Finish() {
		return nil, ErrTooDeep
	}
	defer takeParserSlot()()
	return pg.Parse(text)
}

func parseOne(text string) (*pg.Node, error) {
	result, err := pg.Parse(text)
	if err != nil || len(result.Stmts) != 1 {
		return nil, err
	}
	return result.Stmts[0].Stmt, nil
}

// NeedsQuotes reports whether the server quotes a name in lower case when it prints it.
func NeedsQuotes(word string) bool {
	result, err := pg.Scan(word) // it is short, and waits for no parser's slot
	return err != nil || len(result.Tokens) != 1 || result.Tokens[0].KeywordKind > pg.KeywordKind_UNRESERVED_KEYWORD
}

func isKeyword(word string) bool {
	defer takeParserSlot()()
	result, err := pg.Scan(word)
	return err == nil && len(result.Tokens) == 1 && result.Tokens[0].KeywordKind != pg.KeywordKind_NO_KEYWORD
}

package effects

import (
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
)

var AwkwardTexts = []struct {
	Text   string
	Lexing Lexing
	Want   []string
}{
	{" ;; -- nothing", Lexing{}, nil},
	{"select 1 -- a; b\n; /* c /* ; */ ; */ select 2 /* d */", Lexing{}, []string{"select 1", "select 2"}},
	{`select 'a;''b' as "c;""d"; select 2`, Lexing{}, []string{`select 'a;''b' as "c;""d"`, "select 2"}},
	{`select $a$ $$; $b$ $a$, 1 as x$a$; select 2`, Lexing{}, []string{`select $a$ $$; $b$ $a$, 1 as x$a$`, "select 2"}},
	{`select '\'; select '\'`, Lexing{}, []string{`select '\'`, `select '\'`}},
	{`select '\'; select \''`, Lexing{BackslashEscapes: true}, []string{`select '\'; select \''`}},
	{"select e'a' -- b\n'\\';'; select 2", Lexing{}, []string{"select e'a' -- b\n'\\';'", "select 2"}},
	{`select U&'!0061\' /**/ UESCAPE '!';select 1*/* ; */2`, Lexing{}, []string{`select U&'!0061\' /**/ UESCAPE '!'`, "select 1*/* ; */2"}},
	{"select e'\x95\\'; select 2", Lexing{Encoding: "SJIS"}, []string{"select e'\x95\\'", "select 2"}},
	{"select e'\xb1\\'; select 2'", Lexing{Encoding: "SJIS"}, []string{"select e'\xb1\\'; select 2'"}},
	{"select 1 as \xb3\\, e'\xb3\\'; select 2", Lexing{Encoding: "BIG5"}, []string{"select 1 as \xb3\\, e'\xb3\\'", "select 2"}},
	{"select e'\xe9\\'; select 2'", Lexing{Encoding: "LATIN1"}, []string{"select e'\xe9\\'; select 2'"}},
	{"select begin atomic from (select 1 as begin) t; select 2", Lexing{}, []string{"select begin atomic from (select 1 as begin) t", "select 2"}},
	{"create or replace function f() returns int begin atomic select case when true then 1 end end; select 1 as end; end; select 2", Lexing{},
		[]string{"create or replace function f() returns int begin atomic select case when true then 1 end end; select 1 as end; end", "select 2"}},
	{"create procedure p() begin atomic end; select 2", Lexing{}, []string{"create procedure p() begin atomic end", "select 2"}},
}

func addSeeds(f *testing.F, add func(text string)) {
	for _, c := range AwkwardTexts {
		add(c.Text)
	}
	for _, c := range ReadCases(f) {
		add(c.Text)
	}
	for _, nest := range nestings {
		add(nest(3))
	}
	for line := range strings.Lines(ReadFile(f, "testdata/schema.sql")) {
		add(line)
	}
	add("select 1..2, 1.e5, .5, 0x1F, 1_000, $1.a, b'01', x'f'\n'f', n'a', a::b, f(a := 1, b => 2), 1+-2, e'\\n\\x41\\''")
}

// The parser and the scanner must find the same statements and constants, and
// what the parser accepts must still parse in canonical form.
func FuzzScannerAgainstParser(f *testing.F) {
	addSeeds(f, func(text string) { f.Add(text) })
	f.Fuzz(func(t *testing.T, text string) {
		if !utf8.ValidString(text) || strings.Contains(text, "\x00") {
			return
		}
		tree, err := Parse(text)
		if err != nil {
			return
		}
		spans := sqltext.Split([]byte(text), Lexing{}, nil)
		if len(spans) != len(tree.Stmts) {
			t.Fatalf("%d spans for %d statements", len(spans), len(tree.Stmts))
		}
		s := sqltext.Scanner{Text: []byte(text)}
		for i, stmt := range tree.Stmts {
			if start := int(stmt.StmtLocation); spans[i].Start < start || stmt.StmtLen > 0 && spans[i].End > start+int(stmt.StmtLen) {
				t.Fatalf("statement %d is at %v, and the parser has it at %d+%d", i, spans[i], start, stmt.StmtLen)
			}
			if src := newSource(s.Over(spans[i]), &catalog{}, nil); !src.broken && !src.tooLarge && treeOf(string(src.canonical)) == nil {
				t.Fatalf("canonical form %q does not parse", src.canonical)
			}
		}
		checkStrings(t, s)
	})
}

func checkStrings(t *testing.T, s sqltext.Scanner) {
	scanned, err := pg.Scan(string(s.Text))
	must(t, err)
	var want, got []int
	for _, token := range scanned.Tokens {
		if token.Token == pg.Token_UESCAPE {
			return // one token here, and three there
		}
		if token.Token == pg.Token_SCONST || token.Token == pg.Token_USCONST {
			want = append(want, int(token.Start))
		}
	}
	for token := s.Next(); token.Kind != sqltext.End; token = s.Next() {
		if token.Kind != sqltext.String {
			continue
		}
		if s.Text[token.Start]|0x20 == 'n' {
			token.Start++ // the parser makes a type name of the prefix
		}
		got = append(got, token.Start)
		parsed := treeOf("select " + string(s.Bytes(token))).GetSelectStmt().GetTargetList()
		if value := s.Value(token); !strings.Contains(value, sqltext.Hole) && value != parsed[0].GetResTarget().Val.GetAConst().GetSval().GetSval() {
			t.Fatalf("%s was read as %q", s.Bytes(token), value)
		}
	}
	if !slices.Equal(got, want) {
		t.Fatalf("strings start at %v, and the parser has them at %v", got, want)
	}
}

var simpleString = regexp.MustCompile(`'[^']*'`)

// No input may crash anything, and after one text the cache must answer a text
// with another constant as a fresh analysis would.
func FuzzAnalyze(f *testing.F) {
	addSeeds(f, func(text string) {
		f.Add(text, "synchronous_commit", uint8(0))
		f.Add(text, "counter", uint8(len(text)))
	})
	a := SmallAnalyzer(f)
	f.Fuzz(func(t *testing.T, text, constant string, choice uint8) {
		lexing := Lexing{BackslashEscapes: choice&1 != 0, Encoding: []string{"UTF8", "LATIN1", "SJIS", "GBK"}[choice>>1%4]}
		Rewrite([]byte(text), lexing, []Statement{{Flags: ReadsSequence, Needs: ^Needs(0)}}, ^Needs(0), 1)
		checkKey(t, sqltext.Scanner{Text: []byte(text), Dialect: lexing.Dialect()})
		a.Analyze([]byte(text), lexing)
		if places := simpleString.FindAllStringIndex(text, -1); len(places) > 0 {
			place := places[int(choice>>3)%len(places)]
			text = text[:place[0]+1] + constant + text[place[1]-1:]
		}
		if strings.Contains(text, "\x00") {
			return
		}
		cached := a.Analyze([]byte(text), lexing).Statements
		if fresh := Uncached(a, text, lexing); !reflect.DeepEqual(cached, fresh) {
			t.Fatalf("%q\ncached: %+v\n fresh: %+v", text, cached, fresh)
		}
		if spans := sqltext.Split([]byte(text), lexing, nil); len(spans) != len(cached) && cached[0].Flags&Unparsed == 0 {
			t.Fatalf("%d spans for %d statements", len(spans), len(cached))
		}
	})
}

// checkKey compares a key, which skips most tokens, with one made from all of them.
func checkKey(t *testing.T, s sqltext.Scanner) {
	got, ok := appendKey(nil, new(s))
	want, copied := []byte{got[0]}, 0
	token := s.Next()
	for ; token.Kind != sqltext.End && token.Kind != sqltext.Bad; token = s.Next() {
		mark := map[sqltext.Kind]string{sqltext.Comment: " ", sqltext.Number: "\x00n", sqltext.Bits: "\x00b", sqltext.String: "\x00s"}[token.Kind]
		if token.Kind == sqltext.String && s.MayMeanNow(token) {
			mark = "\x00t"
		}
		if mark != "" {
			want, copied = append(append(want, s.Text[copied:token.Start]...), mark...), token.End
		}
	}
	if want = append(want, s.Text[copied:]...); ok != (token.Kind == sqltext.End) || ok && string(got) != string(want) {
		t.Fatalf("%q has the key %q (%t), want %q", s.Text, got, ok, want)
	}
}

func treeOf(text string) *pg.Node {
	tree, _ := parseOne(text)
	return tree
}

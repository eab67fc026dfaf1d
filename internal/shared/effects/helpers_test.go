package effects

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"testing"

	"holdfast/internal/shared/sqltext"
)

// The tests that need a server are in package effects_test, since the test kit
// imports this package. What both kinds use is exported here.

var (
	BuiltinEffects = builtinEffects
	InputFlags     = inputFlags
	SetFunctions   = setFunctions
	ParseOID       = parseOID[[]byte]
)

// HasInput reports whether some list says what a function of PostgreSQL's goes by, and a replay heeds that.
func HasInput(function string) bool {
	in, listed := inputOf(function)
	return listed && (in != followedNames || builtinNode(function) == looksUpNames)
}

// ListedInputs names the functions whose input is given one by one.
func ListedInputs() []string { return slices.Collect(maps.Keys(builtinInputs)) }

// ListedNodes names the kinds of node that a replay may meet.
func ListedNodes() []string {
	return slices.AppendSeq(slices.Collect(maps.Keys(queryNodes)), maps.Keys(commandNodes))
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func ReadFile(t testing.TB, name string) string {
	data, err := os.ReadFile(name)
	must(t, err)
	return string(data)
}

func AnalyzerOf(t testing.TB, snapshot []byte) *Analyzer {
	t.Helper()
	a, err := NewAnalyzer(snapshot)
	must(t, err)
	return a
}

// SmallAnalyzer needs no server.
func SmallAnalyzer(t testing.TB) *Analyzer {
	return AnalyzerOf(t, BuildCatalog(
		[]Table{{Name: "plain"}, {Name: "serials", Sequences: []uint32{20001}}, {Name: "pgbench_accounts"}},
		[]Sequence{{"serials_id_seq", 20001}, {"counter", 20002}},
		[]Function{{"writer", writes}}))
}

var (
	flagNames = strings.Fields(`Writes PrimaryOnly Outside Opaque Unlogged ForceMarker Holds Schema OwnTransaction
		NeedsBlock CopyIn ReadsSequence ReadsAnySetting ResetsAll TransactionTime Unparsed Acquires SessionLock Deferred SeesTimeout
		Locks SetsSequence Exposes Decodes`)
	kindNames = strings.Fields(`Plain Begin StartTransaction Commit Rollback Savepoint Release RollbackTo
		PrepareTransaction Prepare Execute Deallocate DeallocateAll DiscardAll DiscardSequences Listen Unlisten`)
)

// Describe writes a query in the notation of testdata/statements.txt.
func Describe(q *Query, sequences map[uint32]string) string {
	var statements []string
	for _, s := range q.Statements {
		statements = append(statements, describeStatement(s, sequences))
	}
	return strings.Join(statements, "; ")
}

func describeStatement(s Statement, sequences map[uint32]string) string {
	var words []string
	add := func(condition bool, word string) {
		if condition {
			words = append(words, word)
		}
	}
	switch {
	case s.Flags&(Unknown|Unparsed) == Unknown|Unparsed:
		return "Unparsed"
	case s.Flags&Unknown == Unknown:
		return "Unknown"
	}
	add(s.Kind != Plain, strings.TrimSuffix(kindNames[s.Kind]+":"+strings.ReplaceAll(s.Name, " ", "_"), ":"))
	add(s.Kind == Plain && s.Flags == 0, "read")
	rest := s.Flags
	for i, group := range []Flags{changesSchema, writes} {
		if rest&group == group {
			words, rest = append(words, []string{"DDL", "W"}[i]), rest&^group
		}
	}
	for i, name := range flagNames {
		add(rest&(1<<i) != 0, name)
	}
	add(s.Chain, "chain")
	add(s.ReadOnly, "readonly")
	add(s.Isolation == ReadCommitted, "readcommitted")
	add(s.Isolation == Snapshot, "snapshot")
	for i, settings := range [][]Setting{s.Sets, s.Gets} {
		for _, setting := range settings {
			if setting.Computed {
				continue // see TestComputedNamesOfSettings
			}
			word := []string{"set:", "get:"}[i] + setting.Name
			if setting.Param > 0 {
				word += fmt.Sprint("$", setting.Param)
			}
			words = append(words, word+map[bool]string{true: "/local"}[setting.Local]+map[bool]string{true: "/reset"}[setting.Reset]+
				map[bool]string{true: "/lenient"}[setting.Lenient])
		}
	}
	for _, oid := range s.Sequences {
		add(sequences != nil, "seq:"+sequences[oid])
		add(sequences == nil, fmt.Sprint("seq:", oid))
	}
	return strings.Join(words, " ")
}

type Case struct {
	Text, Want string
	Only18     bool
	DontRun    bool
}

func ReadCases(t testing.TB) []Case {
	var cases []Case
	pending := ""
	for line := range strings.Lines(ReadFile(t, "testdata/statements.txt")) {
		if strings.HasPrefix(line, "# ") || line == "\n" {
			continue
		}
		text, want, complete := strings.Cut(pending+line, "=> ")
		if pending = text; complete {
			c := Case{Want: strings.TrimSpace(want)}
			text, c.Only18 = strings.CutPrefix(text, "18: ")
			c.Text, c.DontRun = strings.CutPrefix(text, "! ")
			cases, pending = append(cases, c), ""
		}
	}
	return cases
}

// Uncached is Analyze without its cache.
func Uncached(a *Analyzer, text string, lexing Lexing) []Statement {
	s := sqltext.Scanner{Text: []byte(text), Dialect: lexing.Dialect()}
	if plain, _ := a.catalog.plainSelect(s, false); plain != nil {
		return plain
	}
	return newAnalysis(a.catalog).statements(s, nil)
}

// BothWays analyses text without the parser, if it can, and with it.
func BothWays(a *Analyzer, text string) (plain, parsed []Statement) {
	s := sqltext.Scanner{Text: []byte(text)}
	if plain, _ = a.catalog.plainSelect(s, false); plain == nil {
		return nil, nil
	}
	return plain, newAnalysis(a.catalog).statements(s, nil)
}

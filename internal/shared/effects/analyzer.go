package effects

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"holdfast/internal/shared/sqltext"

	"golang.org/x/sync/singleflight"
)

// Analyzer answers for one state of one database's catalog. It is safe for
// concurrent use. When the catalog changes, Update gives the next.
type Analyzer struct {
	catalog *catalog
	*memory
	along string // see Along
}

// memory is what an analyzer hands on to the next.
type memory struct {
	cache      cache
	analysing  singleflight.Group
	created    time.Time
	restsUntil atomic.Int64 // Quick does not parse before this long after created
}

// NewAnalyzer takes a snapshot of a whole catalog.
func NewAnalyzer(snapshot []byte) (*Analyzer, error) {
	a := &Analyzer{catalog: emptyCatalog(), memory: &memory{created: time.Now()}}
	a.cache.seed = maphash.MakeSeed()
	return a.Update(snapshot)
}

// Update takes a snapshot from Store.Since, in time that follows its size. It returns a
// if that changes nothing, and otherwise an analyzer that keeps every Query that the change
// leaves as it is. Only the latest of a line of analyzers may be updated.
func (a *Analyzer) Update(snapshot []byte) (*Analyzer, error) {
	switch c, err := a.catalog.revise(snapshot); {
	case err != nil:
		return nil, err
	case c != a.catalog:
		return &Analyzer{catalog: c, memory: a.memory}, nil
	}
	return a, nil
}

// Digest returns what Store.Since needs. Do not change it.
func (a *Analyzer) Digest() Digest { return a.catalog.digest[:] }

var keyBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Lookup answers from the cache, or returns nil. It neither blocks nor
// allocates. It always returns nil for a text of more than 128 KiB, and an entry
// can be evicted at any time, so use the result of Analyze after a miss.
func (a *Analyzer) Lookup(text []byte, lexing Lexing) *Query {
	if len(text) > maxLookupText {
		return nil
	}
	buffer := keyBuffers.Get().(*[]byte)
	query, _, _ := a.lookUp(buffer, text, lexing.Dialect(), nil)
	keyBuffers.Put(buffer)
	return query
}

// lookUp also returns the key of the text's start, in buffer, and whether an answer may be stored under it.
func (a *Analyzer) lookUp(buffer *[]byte, text []byte, d sqltext.Dialect, seeker Seeker) (_ *Query, key []byte, cacheable bool) {
	s := sqltext.Scanner{Text: text[:min(len(text), maxLookupText)], Dialect: d}
	// A key is at most twice its text. A step's key follows it, and has a constant and nine bytes more.
	*buffer = slices.Grow((*buffer)[:0], 3*len(s.Text)+32)
	key, ok := appendKey(*buffer, &s)
	if !ok || len(text) > maxLookupText {
		return nil, key, false
	}
	if q := a.cache.find(key, text, d); q != nil && a.knows(q, text, seeker) {
		return q, key, true
	}
	return nil, key, true
}

// Analyze returns what text can do, from the cache or else from the parser. It
// takes any input, never returns nil and keeps no reference to text.
// It can take a second or more, when text is huge or reaches many functions.
func (a *Analyzer) Analyze(text []byte, lexing Lexing) *Query {
	return a.narrow(a.analyze(text, lexing, false, nil), text, lexing.Dialect(), false, nil)
}

const (
	// maxQuickText and maxQuickParse are the longest texts that Quick reads and parses.
	maxQuickText  = 16 << 10
	maxQuickParse = 1 << 10
	// Quick parses for at most one part in quickShare of the time, averaged over quickWindow.
	quickShare  = 10
	quickWindow = 10 * time.Millisecond
)

// Quick is Analyze for an event loop. It returns nil rather than wait for
// another goroutine, parse a long text, or read a function's body or other
// nested SQL. So a miss takes about a millisecond at most. It also returns nil
// when it has parsed a lot lately and there are other processors to do that.
func (a *Analyzer) Quick(text []byte, lexing Lexing) *Query { return a.QuickFor(text, lexing, nil) }

// QuickFor is Quick for one session. The answer may be of an earlier catalog, as long as its Footprint there Holds.
func (a *Analyzer) QuickFor(text []byte, lexing Lexing, seeker Seeker) *Query {
	if len(text) > maxLookupText {
		return nil
	}
	return a.narrow(a.analyze(text, lexing, true, seeker), text, lexing.Dialect(), true, seeker)
}

// parseQuickly is the part of Quick that needs the parser.
func (a *Analyzer) parseQuickly(shared *analysis, s sqltext.Scanner, reads *[]int) []Statement {
	start, restsUntil := time.Since(a.created), time.Duration(a.restsUntil.Load())
	if len(s.Text) > maxQuickParse || start < restsUntil && cap(parserSlots) > 1 {
		shared.gaveUp = true
		return nil
	}
	statements := shared.statements(s, reads)
	a.restsUntil.Store(int64(max(restsUntil, start-quickWindow) + quickShare*(time.Since(a.created)-start)))
	return statements
}

func (a *Analyzer) analyze(text []byte, lexing Lexing, hurried bool, seeker Seeker) *Query {
	d := lexing.Dialect()
	buffer := keyBuffers.Get().(*[]byte)
	defer keyBuffers.Put(buffer)
	query, key, cacheable := a.lookUp(buffer, text, d, seeker)
	if query != nil || hurried && len(text) > maxQuickText {
		return query
	}
	if !hurried && cacheable {
		// A change sends every session here at once with the same shapes. One analyses each, and the rest find it in the cache.
		_, _, _ = a.analysing.Do(fmt.Sprint(a.catalog.serial, " ", string(key)), func() (any, error) {
			query = a.analyzeAnew(text, d, key, true, false)
			return nil, nil
		})
		if query == nil {
			query, key, _ = a.lookUp(buffer, text, d, seeker)
		}
		if query != nil {
			return query
		}
	}
	return a.analyzeAnew(text, d, key, cacheable, hurried)
}

func (a *Analyzer) analyzeAnew(text []byte, d sqltext.Dialect, key []byte, cacheable, hurried bool) *Query {
	s := sqltext.Scanner{Text: text, Dialect: d}
	query := &Query{Shape: shapeOf(key), ShapeID: maphash.Bytes(shapeSeed, key)}
	if bytes.IndexByte(text, 0) >= 0 {
		query.Statements = unparsed()
		return query
	}
	var ordinals []int
	var rests *basis
	if query.Statements = plainSavepoint(s); query.Statements != nil {
		rests = newAnalysis(a.catalog).basis()
	} else if query.Statements, rests = a.catalog.plainSelect(s, hurried); query.Statements == nil || a.catalog.apart.adds() {
		var reads []int
		shared := newAnalysis(a.catalog)
		if shared.hurried, shared.cache = hurried, &a.cache; hurried {
			query.Statements = a.parseQuickly(shared, s, &reads)
		} else {
			query.Statements = shared.statements(s, &reads)
		}
		if shared.gaveUp {
			return nil
		}
		ordinals, rests = ordinalsOf(reads, s), shared.basis()
	}
	query.basis.Store(rests)
	if a.catalog.noteCrowding(query); !cacheable {
		return query
	}
	return a.cache.store(key, text, d, ordinals, query)
}

// shapeSeed outlasts any one Analyzer, as a ShapeID must.
var shapeSeed = maphash.MakeSeed()

func unparsed() []Statement {
	return []Statement{{Flags: Unknown | Unparsed | CopyIn, RunsCode: true, Traits: Unread}}
}

// maxGuessedStatements bounds the room made for a text's semicolons, which may all be in its constants.
const maxGuessedStatements = 512

func (a *analysis) statements(s sqltext.Scanner, reads *[]int) []Statement {
	var statements []Statement
	var earlier Flags
	text, callers := s, Callers(s.Variant)
	a.leads.read(s)
	for span, ok := s.Statement(); ok; span, ok = s.Statement() {
		statement, parsed := a.topStatement(s.Over(span), reads, len(statements) > 0)
		if !parsed {
			return unparsed()
		}
		if earlier&Schema != 0 && statement.Kind == Plain {
			statement.Flags, statement.RunsCode = statement.Flags|notProven&^(runsCode|inlinable), true // the snapshot may not describe what it names
		}
		statement.meet(callers)
		callers |= a.callersAhead(&statement, s.Over(span), s, reads)
		if len(statements) == 1 {
			statements = slices.Grow(statements, min(bytes.Count(s.Text[s.Pos:], []byte{';'})+1, maxGuessedStatements))
		}
		statements, earlier = append(statements, statement), earlier|statement.Flags
		forgetDropped(statements)
	}
	statements = a.keepWhole(statements, text, reads)
	if a.leads.noteSteering(statements); cap(statements) > 2*len(statements) {
		return slices.Clone(statements) // the cache counts only those that there are
	}
	return statements
}

// topStatement analyses one statement of a text. A session may begin with
// hundreds of SETs in one text, and one name among them is enough to make that
// text new. So a SET that follows other statements is also cached by itself.
func (a *analysis) topStatement(s sqltext.Scanner, reads *[]int, follows bool) (_ Statement, parsed bool) {
	if head := s; !follows || a.cache == nil || !head.Is(head.Code(), "set") {
		return a.parsedStatement(s, reads)
	}
	key, ok := appendKey(a.key[:0], &sqltext.Scanner{Text: s.Text[s.Pos:], Dialect: s.Dialect})
	if a.key = key; !ok {
		return Statement{}, false
	}
	if e := a.cache.get(key); e != nil && e.query != nil {
		return e.query.Statements[0], e.query.Statements[0].Flags&Unparsed == 0
	}
	before := len(*reads)
	statement, parsed := a.parsedStatement(s, reads)
	if parsed && len(*reads) == before && !a.gaveUp { // no constant mattered
		a.cache.store(key, nil, s.Dialect, nil, &Query{Shape: shapeOf(key), ShapeID: maphash.Bytes(shapeSeed, key), Statements: []Statement{statement}})
	}
	return statement, parsed
}

func (a *analysis) parsedStatement(s sqltext.Scanner, reads *[]int) (_ Statement, parsed bool) {
	w := walker{analysis: a, top: &Statement{}}
	if !w.run(newSource(s, a.catalog, reads)) {
		return Statement{}, false
	}
	w.addApart()
	st := w.finish()
	st.Frees = freedBy(&st, s)
	return st, true
}

// ordinalsOf turns the places of string constants into their ordinals, keeping
// the order in which they were first read.
func ordinalsOf(starts []int, s sqltext.Scanner) []int {
	if len(starts) == 0 {
		return nil
	}
	ordinalAt := map[int]int{}
	for t := s.Next(); t.Kind != sqltext.End; t = s.Next() {
		if t.Kind == sqltext.String {
			ordinalAt[t.Start] = len(ordinalAt)
		}
	}
	var ordinals []int
	for _, start := range starts {
		if ordinal, ok := ordinalAt[start]; ok {
			ordinals = append(ordinals, ordinal)
			delete(ordinalAt, start)
		}
	}
	return ordinals
}

// Inert tells whether the dotted setting, in lower case, can be read only
// through current_setting and SHOW, because no module of the server may own it.
func (a *Analyzer) Inert(setting string) bool {
	prefix, _, dotted := strings.Cut(setting, ".")
	return dotted && !a.catalog.UnknownModule && !a.catalog.modulePrefixes[prefix]
}

// WithinReach returns the effects that bar a replay, as far as any object of the database has them.
func (a *Analyzer) WithinReach() (flags Flags) {
	if a.catalog.outside > 0 {
		flags |= Outside
	}
	if a.catalog.unlogged > 0 {
		flags |= Unlogged
	}
	return flags
}

// KnownSchemas returns a value of search_path without the names that lead to no
// relation. Paths for which it gives the same most likely mean the same.
func (a *Analyzer) KnownSchemas(path string) string {
	return strings.Join(schemasOf(path, func(name string) bool {
		return a.catalog.named(name).inSchema > 0 || name == "$user" || name == "pg_temp"
	}), ",")
}

// schemasOf returns the names in a search path that matter, and any that cannot be compared.
func schemasOf(path string, matters func(name string) bool) (known []string) {
	for entry := range strings.SplitSeq(path, ",") {
		entry = strings.TrimSpace(entry)
		name, quoted := strings.CutPrefix(entry, `"`)
		if name = strings.TrimSuffix(name, `"`); !quoted {
			name = strings.ToLower(name)
		}
		if matters(name) || !IsASCII(name) || strings.Count(entry, `"`)%2 != 0 {
			known = append(known, name)
		}
	}
	return known
}

// Reachable leaves out those of a statement's sequences that it drew on only if its names led to another schema.
// That is one whose schema is not mentioned, beside a namesake whose schema is.
func (a *Analyzer) Reachable(sequences []uint32, mentioned func(schema string) bool) []uint32 {
	return a.catalog.reachable(sequences, mentioned)
}

func (c *catalog) reachable(sequences []uint32, mentioned func(schema string) bool) []uint32 {
	var names []string
	for _, oid := range sequences {
		if u := c.unit(nodeOf(ofRelation, oid, 0)); u != nil && mentioned(u.Schema) {
			names = append(names, u.Name)
		}
	}
	return slices.DeleteFunc(slices.Clone(sequences), func(oid uint32) bool {
		u := c.unit(nodeOf(ofRelation, oid, 0))
		return u != nil && slices.Contains(names, u.Name) && !mentioned(u.Schema)
	})
}

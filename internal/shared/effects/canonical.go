package effects

import (
	"bytes"
	"strconv"
	"unicode/utf8"

	"holdfast/internal/shared/sqltext"
)

// maxCanonical bounds what the parser gets of one statement, since its tree
// takes some hundred times the memory of its text.
const maxCanonical = 512 << 10

// The parser never sees a constant, nor an identifier that is not plain UTF-8.
// It gets one of these bytes and an index into the source instead.
const (
	refName     = "\x01"
	refConstant = "\x02"
)

// source is one statement in the form that the parser gets. Analysis can reach
// a constant only through it, so it knows which constants mattered.
type source struct {
	sqltext.Scanner
	canonical []byte
	constants []sqltext.Token
	names     []string
	reads     *[]int // where the constants that were read start; nil if no cache cares

	now       bool // a constant may mean the current time
	keepsRows bool // each row of VALUES has all of its elements
	broken    bool // it does not scan
	tooLarge  bool // it is too deep or too long for the parser
}

// resolve returns what a string of the parse tree stands for.
func (src *source) resolve(s string) string {
	if s == "" || s[0] > refConstant[0] {
		return s
	}
	switch i, err := strconv.Atoi(s[1:]); {
	case err != nil || i < 0:
	case s[:1] == refName && i < len(src.names):
		return src.names[i]
	case s[:1] == refConstant && i < len(src.constants):
		src.note(src.constants[i])
		return src.Value(src.constants[i])
	}
	return sqltext.Hole
}

func (src *source) note(constant sqltext.Token) {
	if src.reads != nil {
		*src.reads = append(*src.reads, constant.Start)
	}
}

// A list is a pair of brackets, or the whole statement, while it is written.
// Where order and number make no difference to effects (VALUES, a row of it, IN
// and ARRAY), an element is dropped if one like it came before.
type list struct {
	unordered bool // its own elements can be dropped
	inValues  bool // rows of VALUES are being written into it
	isRow     bool
	droppable bool // it lies within an element that can be dropped
	telling   bool // its constants and parameters may matter, so they tell elements apart
	compares  bool // it is of NULLIF or COALESCE
	seen      map[string]bool
	element   mark // before the current element or row, and before its comma
}

// A mark is a state of the writer that it can go back to.
type mark struct{ canonical, shape, constants int }

// writer builds a source.
type writer struct {
	*source
	catalog *catalog
	shape   []byte // like canonical, but the same for constants and parameters that do not matter
	telling bool   // the last token names a function whose arguments matter
	lists   []list
	depth   sqltext.DepthGauge
}

// newSource rewrites the statement that s is about to scan.
func newSource(s sqltext.Scanner, c *catalog, reads *[]int) *source {
	w := writer{catalog: c, source: &source{Scanner: s, reads: reads}, lists: make([]list, 1, 8)}
	w.keepsRows = isShortUpsert(s)
	var previous sqltext.Token
	for t := w.Code(); t.Kind != sqltext.End && !w.broken; previous, t = t, w.Code() {
		w.now = w.now || t.Kind == sqltext.String && w.MayMeanNow(t)
		if w.tooLarge {
			w.broken = t.Kind == sqltext.Bad
			continue
		}
		w.structure(previous, t)
		w.tooLarge = !w.depth.Add(&w.Scanner, previous, t) || len(w.canonical) > maxCanonical
	}
	w.tooLarge = w.tooLarge || !w.depth.Finish()
	w.Pos = s.Pos
	return w.source
}

// isShortUpsert reports whether it may matter which column a value is for.
func isShortUpsert(s sqltext.Scanner) bool {
	const longest = 64 << 10
	for t := s.Code(); t.Kind != sqltext.End && t.Kind != sqltext.Bad && len(s.Text)-t.Start < longest; t = s.Code() {
		if s.Is(t, "conflict") {
			return true
		}
	}
	return false
}

func (w *writer) mark() mark {
	return mark{len(w.canonical), len(w.shape), len(w.constants)}
}

// structure writes t, and follows the lists that it opens and closes.
func (w *writer) structure(previous, t sqltext.Token) {
	top := &w.lists[len(w.lists)-1]
	switch c := w.Text[t.Start]; {
	case c == '(' || c == '[':
		isRow := c == '(' && top.inValues && w.Is(previous, "values", ",")
		top.inValues = isRow
		inner := list{unordered: isRow || w.Is(previous, "in", "array"), isRow: isRow, compares: w.Is(previous, "nullif", "coalesce"),
			droppable: top.droppable || top.unordered, telling: top.telling || w.telling}
		// Within a query, the argument may be a column that a later clause fixes.
		top.telling = inner.telling && (top.telling || !top.unordered)
		for i := 0; w.telling && i < len(w.lists); i++ {
			w.lists[i].telling = w.lists[i].telling || w.lists[i].compares // see lenientRead
		}
		w.write(t)
		inner.element = w.mark()
		w.lists = append(w.lists, inner)
	case (c == ')' || c == ']') && len(w.lists) > 1:
		w.dropElement(top)
		w.write(t)
		isRow := top.isRow
		if w.lists = w.lists[:len(w.lists)-1]; isRow {
			w.dropRepeat(&w.lists[len(w.lists)-1])
		}
	case c == ',':
		w.dropElement(top)
		top.element = w.mark()
		w.write(t)
	default:
		w.write(t)
		if w.Is(t, "select", "with", "table", "values") {
			top.unordered = false
		}
		if top.inValues = w.Is(t, "values") && !w.Is(previous, "."); top.inValues {
			top.seen, top.element = nil, w.mark()
		}
	}
}

func (w *writer) dropElement(l *list) {
	if l.unordered && (!l.isRow || !w.keepsRows) {
		w.dropRepeat(l)
	}
}

// dropRepeat takes back the element just written if it repeats an earlier one.
// The first is never compared, since it has no comma.
func (w *writer) dropRepeat(l *list) {
	from := l.element
	key := w.shape[from.shape:]
	if !bytes.HasPrefix(key, []byte(",")) {
		return
	}
	if l.seen[string(key)] {
		w.canonical, w.shape = w.canonical[:from.canonical], w.shape[:from.shape]
		w.constants = w.constants[:from.constants]
		return
	}
	if l.seen == nil {
		l.seen = map[string]bool{}
	}
	l.seen[string(key)] = true
}

func (w *writer) write(t sqltext.Token) {
	start, text, shape := len(w.canonical), w.Bytes(t), ""
	w.telling = false
	switch t.Kind {
	case sqltext.Word, sqltext.Quoted:
		w.writeName(t)
	case sqltext.String:
		w.canonical = append(w.canonical, "'"+refConstant...)
		w.canonical = append(strconv.AppendInt(w.canonical, int64(len(w.constants)), 10), '\'')
		w.constants, shape = append(w.constants, t), "''"
	case sqltext.Bits:
		w.canonical = append(w.canonical, "b'0'"...)
	case sqltext.Number:
		w.canonical = append(w.canonical, '1')
	case sqltext.Param:
		w.canonical, shape = append(w.canonical, text...), "$"
	case sqltext.Bad:
		w.broken = true
	default:
		w.canonical = append(w.canonical, text...)
	}
	w.canonical = append(w.canonical, ' ')
	switch top := &w.lists[len(w.lists)-1]; {
	case shape == "":
		w.shape = append(w.shape, w.canonical[start:]...)
	case top.telling && (top.droppable || top.unordered):
		w.shape = append(append(w.shape, text...), 0)
		w.note(t)
	default:
		w.shape = append(w.shape, shape...)
	}
}

func (w *writer) writeName(t sqltext.Token) {
	start, text := len(w.canonical), w.Bytes(t)
	plain := IsASCII(text) || w.Charset == sqltext.UTF8 && utf8.Valid(text) && !bytes.Contains(text, []byte(sqltext.Hole))
	switch {
	case t.Kind == sqltext.Quoted && text[0] != '"':
		// The parser decodes U&"...", which must not spell a reference.
		w.canonical = append(w.canonical, text...)
		w.broken = !plain || bytes.Contains(text, []byte("0001")) || bytes.Contains(text, []byte("0002"))
		w.telling = true
	case !plain || bytes.IndexByte(text, 0) >= 0 || len(text) > 1 && text[1] <= refConstant[0]:
		w.canonical = append(w.canonical, `"`+refName...)
		w.canonical = append(strconv.AppendInt(w.canonical, int64(len(w.names)), 10), '"')
		w.names, w.telling = append(w.names, w.Name(t)), true
	case t.Kind == sqltext.Word:
		if w.canonical = w.AppendLower(w.canonical, text); w.onlyAName(w.canonical[start:]) {
			w.canonical = append(w.AppendLower(append(w.canonical[:start], '"'), text), '"')
		}
	default:
		w.canonical = append(w.canonical, text...)
	}
	w.telling = w.telling || w.catalog.telling[string(bytes.Trim(w.canonical[start:], `"`))]
}

// IsASCII tells whether text means the same in every encoding.
func IsASCII[T string | []byte](text T) bool { return asciiPrefix(text) == len(text) }

func asciiPrefix[T string | []byte](text T) int {
	for i := range len(text) {
		if text[i] >= utf8.RuneSelf {
			return i
		}
	}
	return len(text)
}

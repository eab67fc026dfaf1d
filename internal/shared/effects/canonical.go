package effects

import (
	"bytes"
	"strconv"
	"unicode/utf8"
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
	scanner
	canonical []byte
	constants []token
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
		return src.value(src.constants[i])
	}
	return hole
}

func (src *source) note(constant token) {
	if src.reads != nil {
		*src.reads = append(*src.reads, constant.start)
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
	depth   depthGauge
}

// newSource rewrites the statement that s is about to scan.
func newSource(s scanner, c *catalog, reads *[]int) *source {
	w := writer{catalog: c, source: &source{scanner: s, reads: reads}, lists: make([]list, 1, 8)}
	w.keepsRows = isShortUpsert(s)
	var previous token
	for t := w.code(); t.kind != tokenEnd && !w.broken; previous, t = t, w.code() {
		w.now = w.now || t.kind == tokenString && w.mayMeanNow(t)
		if w.tooLarge {
			w.broken = t.kind == tokenBad
			continue
		}
		w.structure(previous, t)
		w.tooLarge = !w.depth.add(&w.scanner, previous, t) || len(w.canonical) > maxCanonical
	}
	w.tooLarge = w.tooLarge || !w.depth.finish()
	w.pos = s.pos
	return w.source
}

// isShortUpsert reports whether it may matter which column a value is for.
func isShortUpsert(s scanner) bool {
	const longest = 64 << 10
	for t := s.code(); t.kind != tokenEnd && t.kind != tokenBad && len(s.text)-t.start < longest; t = s.code() {
		if s.is(t, "conflict") {
			return true
		}
	}
	return false
}

func (w *writer) mark() mark {
	return mark{len(w.canonical), len(w.shape), len(w.constants)}
}

// structure writes t, and follows the lists that it opens and closes.
func (w *writer) structure(previous, t token) {
	top := &w.lists[len(w.lists)-1]
	switch c := w.text[t.start]; {
	case c == '(' || c == '[':
		isRow := c == '(' && top.inValues && w.is(previous, "values", ",")
		top.inValues = isRow
		inner := list{unordered: isRow || w.is(previous, "in", "array"), isRow: isRow, compares: w.is(previous, "nullif", "coalesce"),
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
		if w.is(t, "select", "with", "table", "values") {
			top.unordered = false
		}
		if top.inValues = w.is(t, "values") && !w.is(previous, "."); top.inValues {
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

func (w *writer) write(t token) {
	start, text, shape := len(w.canonical), w.bytes(t), ""
	w.telling = false
	switch t.kind {
	case tokenWord, tokenQuoted:
		w.writeName(t)
	case tokenString:
		w.canonical = append(w.canonical, "'"+refConstant...)
		w.canonical = append(strconv.AppendInt(w.canonical, int64(len(w.constants)), 10), '\'')
		w.constants, shape = append(w.constants, t), "''"
	case tokenBits:
		w.canonical = append(w.canonical, "b'0'"...)
	case tokenNumber:
		w.canonical = append(w.canonical, '1')
	case tokenParam:
		w.canonical, shape = append(w.canonical, text...), "$"
	case tokenBad:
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

func (w *writer) writeName(t token) {
	start, text := len(w.canonical), w.bytes(t)
	plain := IsASCII(text) || w.charset == charsetUTF8 && utf8.Valid(text) && !bytes.Contains(text, []byte(hole))
	switch {
	case t.kind == tokenQuoted && text[0] != '"':
		// The parser decodes U&"...", which must not spell a reference.
		w.canonical = append(w.canonical, text...)
		w.broken = !plain || bytes.Contains(text, []byte("0001")) || bytes.Contains(text, []byte("0002"))
		w.telling = true
	case !plain || bytes.IndexByte(text, 0) >= 0 || len(text) > 1 && text[1] <= refConstant[0]:
		w.canonical = append(w.canonical, `"`+refName...)
		w.canonical = append(strconv.AppendInt(w.canonical, int64(len(w.names)), 10), '"')
		w.names, w.telling = append(w.names, w.name(t)), true
	case t.kind == tokenWord:
		if w.canonical = w.appendLower(w.canonical, text); w.onlyAName(w.canonical[start:]) {
			w.canonical = append(w.appendLower(append(w.canonical[:start], '"'), text), '"')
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

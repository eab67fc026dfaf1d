package effects

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"unicode/utf8"
)

// Rewritten is a text in which views and calls have been replaced by their stand-ins.
type Rewritten struct {
	Text []byte

	original scanner
	patches  []patch
}

// A patch is a piece of the original text, and the ASCII that follows it in the new one.
type patch struct {
	copied Span
	added  string
}

// Rewrite replaces, in the text of these statements, each lastval() and currval(x), whose x may then be
// computed twice, and what has those of their Needs that are among met. pid is the session's, and the
// shadowed views are replaced only where their schema is given.
// It leaves alone expressions that are stored, as by DDL, and returns nil if there is nothing to replace.
func Rewrite(text []byte, lexing Lexing, stmts []Statement, met Needs, pid uint32, shadowed ...string) *Rewritten {
	all := scanner{text: text, dialect: lexing.dialect()}
	r := rewriter{pid: strconv.Itoa(int(pid)), shadowed: shadowed}
	copied := 0
	for _, st := range stmts {
		span, ok := all.statement()
		if !ok || st.Flags&Unparsed != 0 {
			break
		}
		s := all.over(span)
		if r.needs, r.sequences = st.Needs&met, st.Flags&ReadsSequence != 0 && !st.Overloads && s.storesNothing(); r.needs&Subscribes != 0 {
			copied = r.subscription(s, copied)
		} else if r.needs != 0 || r.sequences {
			copied = r.rewrite(s, copied, 0)
		}
	}
	if r.patches == nil {
		return nil
	}
	out := &Rewritten{original: all, patches: append(r.patches, patch{copied: Span{copied, len(text)}})}
	for _, p := range out.patches {
		out.Text = append(append(out.Text, text[p.copied.Start:p.copied.End]...), p.added...)
	}
	return out
}

// PositionBefore turns the position of an error in Text into its position in the original, which must
// not have changed. Both count characters from 1.
func (r *Rewritten) PositionBefore(position int) int {
	d, text := r.original.dialect, r.original.text
	for i, p := range r.patches {
		length := d.characters(text[p.copied.Start:p.copied.End])
		if position <= length+len(p.added) || i == len(r.patches)-1 {
			return d.characters(text[:p.copied.Start]) + min(position, length+1)
		}
		position -= length + len(p.added)
	}
	return position
}

// characters counts them exactly in UTF-8 and in the single- and double-byte encodings.
func (d dialect) characters(text []byte) int {
	if d.charset == charsetUTF8 {
		return utf8.RuneCount(text)
	}
	n := 0
	for i := 0; i < len(text); i += d.width(text[i]) {
		n++
	}
	return n
}

// storesNothing tells whether the statement that is about to be scanned runs all its expressions.
func (s *scanner) storesNothing() bool {
	ahead := *s
	t := ahead.code()
	if s.is(t, "create") {
		return ahead.fillsTable()
	}
	if !s.is(t, "select", "insert", "update", "delete", "merge", "with", "values", "(",
		"call", "execute", "prepare", "declare", "copy", "explain") {
		return false
	}
	for previous := t; t.kind != tokenEnd; previous, t = t, ahead.code() {
		if s.is(previous, "create") && s.is(t, "materialized") { // within EXPLAIN
			return false
		}
	}
	return true
}

// fillsTable tells whether what follows a CREATE is that of CREATE TABLE AS.
func (s *scanner) fillsTable() bool {
	t := s.code()
	for s.is(t, "global", "local", "temp", "temporary", "unlogged") {
		t = s.code()
	}
	for depth, table := 0, s.is(t, "table"); table && t.kind != tokenEnd; t = s.code() {
		switch {
		case s.is(t, "("):
			depth++
		case s.is(t, ")"):
			depth--
		case depth == 0 && s.is(t, "as"):
			return true
		}
	}
	return false
}

type rewriter struct {
	needs     Needs
	sequences bool
	pid       string
	shadowed  []string
	patches   []patch
	unfit     []Span // the arguments of calls around the present token that have been left as they are
}

// maxStandInDepth bounds calls within the arguments of calls, which are scanned and copied several times.
const maxStandInDepth = 4

// rewrite patches what s is about to scan. The text is in the patches up to copied, as it is up to the result afterwards.
func (r *rewriter) rewrite(s scanner, copied, depth int) int {
	from := fromClauses{in: []bool{false}}
	var previous token
	for t := s.code(); t.kind != tokenEnd; previous, t = t, s.code() {
		if t.isName() && !s.is(previous, ".") {
			if end := r.replace(s, previous, t, copied, from.wantsRelation, depth); end > 0 {
				copied, s.pos, from.wantsRelation = end, end, false
				continue
			}
		}
		from.follow(&s, previous, t)
	}
	return copied
}

// replace patches the view or call that starts with t, the token just scanned, and returns where it ends, or 0.
func (r *rewriter) replace(s scanner, previous, t token, copied int, wantsRelation bool, depth int) int {
	before, last := Span{copied, t.start}, t
	if ahead := s; s.name(t) == "pg_catalog" && ahead.is(ahead.code(), ".") {
		last = ahead.code()
		s = ahead
	}
	if !last.isName() {
		return 0
	}
	name, next := s.name(last), s.code()
	if view := standInViews[name]; view.needs&r.needs != 0 && !s.is(next, "(") && (last != t || !slices.Contains(r.shadowed, name)) {
		return r.replaceView(&s, before, previous, last, next, wantsRelation)
	}
	call, has := standInCalls[name]
	r.unfit = slices.DeleteFunc(r.unfit, func(in Span) bool { return t.start < in.Start || t.start >= in.End })
	if !has || !s.is(next, "(") || call.needs&r.needs == 0 && (call.needs != 0 || !r.sequences) || depth+len(r.unfit) >= maxStandInDepth ||
		s.is(previous, "into", "as", "with", "recursive", "copy", "prepare", "execute", "call") {
		return 0
	}
	first, more, count, end := s.arguments(next)
	if end == 0 || !call.takes(count) {
		r.unfit = append(r.unfit, Span{next.end, cmp.Or(end, len(s.text))})
		return 0
	}
	r.patches = append(r.patches, patch{before, " "})
	done := 0
	for _, at := range placeholder.FindAllStringIndex(call.sql, -1) {
		r.patches[len(r.patches)-1].added += call.sql[done:at[0]]
		switch done = at[1]; call.sql[at[0]:at[1]] {
		case "$pid":
			r.patches[len(r.patches)-1].added += r.pid
		case "$alias":
			r.patches[len(r.patches)-1].added += s.aliasFor(name, previous)
		case "$name":
			r.patches = append(r.patches, patch{copied: Span{t.start, last.end}})
		case "$first":
			r.copyArguments(s.over(first), depth)
		case "$more":
			r.copyArguments(s.over(more), depth)
		}
	}
	r.patches[len(r.patches)-1].added += call.sql[done:]
	return end
}

var placeholder = regexp.MustCompile(`\$[a-z]+`)

func (r *rewriter) copyArguments(s scanner, depth int) {
	copied := r.rewrite(s, s.pos, depth+1)
	r.patches = append(r.patches, patch{copied: Span{copied, len(s.text)}})
}

// replaceView is replace for a view's name, which next follows.
func (r *rewriter) replaceView(s *scanner, before Span, previous, name, next token, wantsRelation bool) int {
	view := s.name(name)
	subquery := " (" + standInViews[view].sql + ") "
	switch {
	case s.is(next, ".") && before.End < name.start: // a column's name, with a schema that the subquery is not in
		r.patches = append(r.patches, patch{before, view})
		return name.end
	case s.is(next, "."):
		return 0
	case s.is(previous, "table"):
		before.End, subquery = previous.start, " select * from"+subquery
	case !wantsRelation:
		return 0
	case s.is(previous, "only"):
		before.End = previous.start
	}
	if aliased := next.kind == tokenQuoted || next.kind == tokenWord && !followsRelation[s.name(next)]; !aliased {
		subquery += view + " "
	}
	r.patches = append(r.patches, patch{before, subquery})
	return name.end
}

const endsFrom = `where group having window order limit offset fetch for union intersect except returning`

var (
	followsRelation = setOf(endsFrom + ` join inner left right full cross natural on using with`)
	leavesFrom      = setOf(endsFrom + ` select values set`)
)

// fromClauses follows the tokens of a statement, to tell where a name is a relation's.
type fromClauses struct {
	in            []bool // for each open bracket, and for the statement
	wantsRelation bool
}

func (f *fromClauses) follow(s *scanner, previous, t token) {
	in, wanted := &f.in[len(f.in)-1], f.wantsRelation
	switch f.wantsRelation = false; {
	case s.is(t, "(", "["):
		f.wantsRelation = wanted && !s.is(previous, "using")
		f.in = append(f.in, f.wantsRelation)
	case s.is(t, ")", "]"):
		f.in = f.in[:max(1, len(f.in)-1)]
	case s.is(t, ","):
		f.wantsRelation = *in
	case t.kind != tokenWord || s.is(previous, ".", "as"):
	case s.is(t, "from", "join", "using") && !s.is(previous, "distinct"):
		*in, f.wantsRelation = true, true
	case s.is(t, "only"):
		f.wantsRelation = wanted
	case leavesFrom[s.name(t)]:
		*in = false
	}
}

// arguments reads up to the parenthesis that closes open, the token just scanned, and returns where that ends, or 0.
func (s *scanner) arguments(open token) (first, more Span, count, end int) {
	first, last := Span{open.end, open.end}, open
	for depth := 1; ; {
		t := s.code()
		switch {
		case t.kind == tokenEnd:
			return first, more, 0, 0
		case s.is(t, "(", "["):
			depth++
		case s.is(t, ")", "]"):
			if depth--; depth == 0 {
				return first, Span{first.End, last.end}, count, t.end
			}
		case depth == 1 && s.is(t, ","):
			count++
		}
		if last, count = t, max(count, 1); count == 1 {
			first.End = t.end
		}
	}
}

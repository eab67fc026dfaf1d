package effects

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"unicode/utf8"

	"holdfast/internal/shared/sqltext"
)

// Rewritten is a text in which views and calls have been replaced by their stand-ins.
type Rewritten struct {
	Text []byte

	original sqltext.Scanner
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
	all := sqltext.Scanner{Text: text, Dialect: lexing.Dialect()}
	r := rewriter{pid: strconv.Itoa(int(pid)), shadowed: shadowed}
	copied := 0
	for _, st := range stmts {
		span, ok := all.Statement()
		if !ok || st.Flags&Unparsed != 0 {
			break
		}
		s := all.Over(span)
		if r.needs, r.sequences = st.Needs&met, st.Flags&ReadsSequence != 0 && !st.Overloads && storesNothing(&s); r.needs&Subscribes != 0 {
			copied = r.subscription(s, copied)
		} else if r.needs != 0 || r.sequences {
			copied = r.rewrite(s, copied, 0)
		}
	}
	if r.patches == nil {
		return nil
	}
	out := &Rewritten{original: all, patches: append(r.patches, patch{copied: Span{Start: copied, End: len(text)}})}
	for _, p := range out.patches {
		out.Text = append(append(out.Text, text[p.copied.Start:p.copied.End]...), p.added...)
	}
	return out
}

// PositionBefore turns the position of an error in Text into its position in the original, which must
// not have changed. Both count characters from 1.
func (r *Rewritten) PositionBefore(position int) int {
	d, text := r.original.Dialect, r.original.Text
	for i, p := range r.patches {
		length := characters(d, text[p.copied.Start:p.copied.End])
		if position <= length+len(p.added) || i == len(r.patches)-1 {
			return characters(d, text[:p.copied.Start]) + min(position, length+1)
		}
		position -= length + len(p.added)
	}
	return position
}

// characters counts them exactly in UTF-8 and in the single- and double-byte encodings.
func characters(d sqltext.Dialect, text []byte) int {
	if d.Charset == sqltext.UTF8 {
		return utf8.RuneCount(text)
	}
	n := 0
	for i := 0; i < len(text); i += d.Width(text[i]) {
		n++
	}
	return n
}

// storesNothing tells whether the statement that is about to be scanned runs all its expressions.
func storesNothing(s *sqltext.Scanner) bool {
	ahead := *s
	t := ahead.Code()
	if s.Is(t, "create") {
		return fillsTable(&ahead)
	}
	if !s.Is(t, "select", "insert", "update", "delete", "merge", "with", "values", "(",
		"call", "execute", "prepare", "declare", "copy", "explain") {
		return false
	}
	for previous := t; t.Kind != sqltext.End; previous, t = t, ahead.Code() {
		if s.Is(previous, "create") && s.Is(t, "materialized") { // within EXPLAIN
			return false
		}
	}
	return true
}

// fillsTable tells whether what follows a CREATE is that of CREATE TABLE AS.
func fillsTable(s *sqltext.Scanner) bool {
	t := s.Code()
	for s.Is(t, "global", "local", "temp", "temporary", "unlogged") {
		t = s.Code()
	}
	for depth, table := 0, s.Is(t, "table"); table && t.Kind != sqltext.End; t = s.Code() {
		switch {
		case s.Is(t, "("):
			depth++
		case s.Is(t, ")"):
			depth--
		case depth == 0 && s.Is(t, "as"):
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
func (r *rewriter) rewrite(s sqltext.Scanner, copied, depth int) int {
	from := fromClauses{in: []bool{false}}
	var previous sqltext.Token
	for t := s.Code(); t.Kind != sqltext.End; previous, t = t, s.Code() {
		if t.IsName() && !s.Is(previous, ".") {
			if end := r.replace(s, previous, t, copied, from.wantsRelation, depth); end > 0 {
				copied, s.Pos, from.wantsRelation = end, end, false
				continue
			}
		}
		from.follow(&s, previous, t)
	}
	return copied
}

// replace patches the view or call that starts with t, the token just scanned, and returns where it ends, or 0.
func (r *rewriter) replace(s sqltext.Scanner, previous, t sqltext.Token, copied int, wantsRelation bool, depth int) int {
	before, last := Span{Start: copied, End: t.Start}, t
	if ahead := s; s.Name(t) == "pg_catalog" && ahead.Is(ahead.Code(), ".") {
		last = ahead.Code()
		s = ahead
	}
	if !last.IsName() {
		return 0
	}
	name, next := s.Name(last), s.Code()
	if view := standInViews[name]; view.needs&r.needs != 0 && !s.Is(next, "(") && (last != t || !slices.Contains(r.shadowed, name)) {
		return r.replaceView(&s, before, previous, last, next, wantsRelation)
	}
	call, has := standInCalls[name]
	r.unfit = slices.DeleteFunc(r.unfit, func(in Span) bool { return t.Start < in.Start || t.Start >= in.End })
	if !has || !s.Is(next, "(") || call.needs&r.needs == 0 && (call.needs != 0 || !r.sequences) || depth+len(r.unfit) >= maxStandInDepth ||
		s.Is(previous, "into", "as", "with", "recursive", "copy", "prepare", "execute", "call") {
		return 0
	}
	first, more, count, end := argumentSpans(&s, next)
	if end == 0 || !call.takes(count) {
		r.unfit = append(r.unfit, Span{Start: next.End, End: cmp.Or(end, len(s.Text))})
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
			r.patches[len(r.patches)-1].added += aliasFor(&s, name, previous)
		case "$name":
			r.patches = append(r.patches, patch{copied: Span{Start: t.Start, End: last.End}})
		case "$first":
			r.copyArguments(s.Over(first), depth)
		case "$more":
			r.copyArguments(s.Over(more), depth)
		}
	}
	r.patches[len(r.patches)-1].added += call.sql[done:]
	return end
}

var placeholder = regexp.MustCompile(`\$[a-z]+`)

func (r *rewriter) copyArguments(s sqltext.Scanner, depth int) {
	copied := r.rewrite(s, s.Pos, depth+1)
	r.patches = append(r.patches, patch{copied: Span{Start: copied, End: len(s.Text)}})
}

// replaceView is replace for a view's name, which next follows.
func (r *rewriter) replaceView(s *sqltext.Scanner, before Span, previous, name, next sqltext.Token, wantsRelation bool) int {
	view := s.Name(name)
	subquery := " (" + standInViews[view].sql + ") "
	switch {
	case s.Is(next, ".") && before.End < name.Start: // a column's name, with a schema that the subquery is not in
		r.patches = append(r.patches, patch{before, view})
		return name.End
	case s.Is(next, "."):
		return 0
	case s.Is(previous, "table"):
		before.End, subquery = previous.Start, " select * from"+subquery
	case !wantsRelation:
		return 0
	case s.Is(previous, "only"):
		before.End = previous.Start
	}
	if aliased := next.Kind == sqltext.Quoted || next.Kind == sqltext.Word && !followsRelation[s.Name(next)]; !aliased {
		subquery += view + " "
	}
	r.patches = append(r.patches, patch{before, subquery})
	return name.End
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

func (f *fromClauses) follow(s *sqltext.Scanner, previous, t sqltext.Token) {
	in, wanted := &f.in[len(f.in)-1], f.wantsRelation
	switch f.wantsRelation = false; {
	case s.Is(t, "(", "["):
		f.wantsRelation = wanted && !s.Is(previous, "using")
		f.in = append(f.in, f.wantsRelation)
	case s.Is(t, ")", "]"):
		f.in = f.in[:max(1, len(f.in)-1)]
	case s.Is(t, ","):
		f.wantsRelation = *in
	case t.Kind != sqltext.Word || s.Is(previous, ".", "as"):
	case s.Is(t, "from", "join", "using") && !s.Is(previous, "distinct"):
		*in, f.wantsRelation = true, true
	case s.Is(t, "only"):
		f.wantsRelation = wanted
	case leavesFrom[s.Name(t)]:
		*in = false
	}
}

// argumentSpans reads up to the parenthesis that closes open, the token just scanned, and returns where that ends, or 0.
func argumentSpans(s *sqltext.Scanner, open sqltext.Token) (first, more Span, count, end int) {
	first, last := Span{Start: open.End, End: open.End}, open
	for depth := 1; ; {
		t := s.Code()
		switch {
		case t.Kind == sqltext.End:
			return first, more, 0, 0
		case s.Is(t, "(", "["):
			depth++
		case s.Is(t, ")", "]"):
			if depth--; depth == 0 {
				return first, Span{Start: first.End, End: last.End}, count, t.End
			}
		case depth == 1 && s.Is(t, ","):
			count++
		}
		if last, count = t, max(count, 1); count == 1 {
			first.End = t.End
		}
	}
}

package sqltext

// maxDepth bounds the height of a parse tree, in tokens. The parser's C code
// recurses over the tree without a check, and would overrun its stack. This
// height fits a thread's stack of 1 MiB; Linux gives 8 MiB, or 2 if unlimited.
const maxDepth = 1000

// bracketDepth is what a pair of brackets counts for: it can add a few nodes.
const bracketDepth = 6

// DepthGauge gives an upper bound of a tree's height from its tokens. Operators
// nest within a run of tokens that has no comma, AND or OR, since the grammar
// keeps those flat. Set operations and joins nest across runs.
type DepthGauge struct {
	level
	outer []level
}

// level is the state within one pair of brackets, or within CASE and END.
type level struct {
	isCase   bool
	betweens int // BETWEENs that still wait for their AND
	chain    int // set operations and joins
	run      int // tokens in the current run
	inner    int // the deepest brackets in the current run
	deepest  int // of the runs that have ended
	earlier  int // the deepest statement that has ended
}

func (l *level) endRun() {
	l.deepest = max(l.deepest, l.run+l.inner)
	l.run, l.inner = 0, 0
}

func (l *level) height() int { return max(l.earlier, l.chain+max(l.deepest, l.run+l.inner)) }

func (g *DepthGauge) pop() {
	height := g.height() + bracketDepth
	g.level, g.outer = g.outer[len(g.outer)-1], g.outer[:len(g.outer)-1]
	g.inner = max(g.inner, height)
}

// Add takes the next token, and tells whether the tree is still low enough.
func (g *DepthGauge) Add(s *Scanner, previous, t Token) bool {
	g.run++
	switch {
	case t.Kind == Operator:
		g.run += t.End - t.Start - 1 // +-+- is four operators
	case t.Kind != Word && t.Kind != Punct:
	case s.Is(t, ","):
		g.endRun()
	case s.Is(t, ";"):
		g.earlier, g.chain = max(g.earlier, g.height()), 0
		g.deepest, g.run, g.inner = 0, 0, 0
	case s.Is(t, ")", "]"):
		// CASE can also be a column label, which no END closes.
		for g.isCase {
			g.pop()
		}
		if len(g.outer) > 0 {
			g.pop()
		}
	case s.Is(t, "(", "["):
		g.level, g.outer = level{}, append(g.outer, g.level)
	case s.Is(previous, "."):
	case s.Is(t, "case"):
		g.level, g.outer = level{isCase: true}, append(g.outer, g.level)
	case g.isCase && s.Is(t, "end"):
		g.pop()
	case s.Is(t, "between"):
		g.betweens++
	case g.betweens > 0 && s.Is(t, "and"):
		g.betweens--
	case s.Is(t, "and", "or", "when"):
		g.endRun()
	case s.Is(t, "union", "intersect", "except", "join"):
		g.chain++
		g.endRun()
	}
	return g.height()+len(g.outer)*bracketDepth <= maxDepth
}

// Finish is add for the end of the statement.
func (g *DepthGauge) Finish() bool {
	for len(g.outer) > 0 {
		g.pop()
	}
	return g.height() <= maxDepth
}

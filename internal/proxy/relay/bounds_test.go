package relay

import (
	"strings"
	"testing"
	"unicode/utf8"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/script"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

func TestALongBeginIsNotKept(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.newClient()
	begin := "begin /* " + strings.Repeat("x", 2000) + " */"
	w.want("the block", c.query(begin)+c.query(insertRow)+c.query("commit"), "")
	first := w.relay.own.Of([]byte(begin))
	w.want("a long text is kept", w.relay.own.Of([]byte(begin)) == first, false)
}

// vastFleet is a World whose proxies have ten times the sessions that can be listed.
type vastFleet struct{ *simulation }

func (w vastFleet) Census(_ control.Question, done func(*control.Census, error)) {
	w.later(func() { done(&control.Census{Sessions: 10 * control.MaxActivity}, nil) })
}

func TestTooManySessionsAreNotListed(t *testing.T) {
	w := newSimulation(t, 1, 2)
	c := w.newClient()
	w.relay.world = vastFleet{w}
	w.want("the list", c.query("select count(*) from pg_stat_activity"), failure.CodeLimit)
	w.want("a write", c.query(insertRow), "")
}

// If each piece walked the statements, this would take hours.
func TestAPieceCostsTheSameInALongQuery(t *testing.T) {
	const many = 500_000
	c := newSimulation(t, 1, 2).newClient()
	c.query(insertRow)
	c.s.activate()
	c.s.backend = &Backend{}
	q := c.s.class.db.Analyzer().Analyze([]byte("select n as long_query from t"), c.s.told.Lexing)
	if q.Statements = make([]effects.Statement, many); !q.UsesCatalog() {
		t.Fatal("it would not be weighed")
	}
	for range many {
		c.s.weigh(q, nil)
	}
}

// If each piece counted the characters before it, this would take hours.
func TestAPieceIsPlacedWithoutCountingALongQueryAgain(t *testing.T) {
	const many, each = 500_000, "select 'ééééé';"
	c := newSimulation(t, 1, 2).newClient()
	c.query(insertRow)
	c.s.activate()
	w := c.s.w
	w.Script = script.Of(wire.AppendText(nil, wire.Query, []byte(strings.Repeat(each, many))))
	w.Script.Analyzed(nil, &effects.Query{Statements: make([]effects.Statement, many)})
	for i := range many + 2 {
		piece := i % many // and then from the start again
		if shift := w.Script.Piece(piece, piece+1, nil, c.s.told.Lexing, c.s.rewriteToRun).Shift; shift != piece*utf8.RuneCountInString(each) {
			t.Fatalf("piece %d is %d characters into its Query", piece, shift)
		}
	}
}

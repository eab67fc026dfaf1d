package relay

import (
	"fmt"
	"testing"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// catalogModel is the agent's side of a catalog whose snapshot never changes.
type catalogModel struct {
	catalogBumps uint64
	underWay     effects.Changes
	fetchesStall bool
	fetches      int
	looked       []effects.Changes
	looksFrom    time.Duration // the agent answers none before
}

func (w *simulation) Catalog(_ string, have *effects.Analyzer, done func(*effects.Analyzer, control.Catalog, error)) {
	w.fetches++
	w.tasks = append(w.tasks, func() bool {
		if have == nil {
			have = warmAnalyzer(w)
		}
		if !w.fetchesStall {
			done(have, control.Catalog{Generation: 1 + w.catalogBumps, ChangedAt: 1, Whole: true, Changing: w.underWay}, nil)
		}
		return !w.fetchesStall
	})
}

func (w *simulation) CatalogNews(_ map[string]uint64, done func(control.CatalogNews, error)) {
	w.later(func() { done(control.CatalogNews{Generation: 1 + w.catalogBumps}, nil) })
}

func (w *simulation) LookAtCatalog(look control.Look, done func(control.Looked, error)) {
	w.looked = append(w.looked, look.At)
	w.tasks = append(w.tasks, func() bool {
		if w.now >= w.looksFrom {
			done(control.Looked{Generation: 1}, nil)
		}
		return w.now >= w.looksFrom
	})
}

func (w *simulation) Announce(_ control.SchemaChange, done func(error)) {
	w.later(func() { done(nil) })
}

func TestOnlyAnUnknownNameCostsALook(t *testing.T) {
	w := newSimulation(t, 1, 8)
	c := w.newClient()
	fetches := w.fetches
	for i := range 5 {
		c.query(fmt.Sprintf("select a%d from t", i))
		c.query("select 1 from missing")
	}
	w.want("looks", fmt.Sprint(w.looked), "[{[missing] false map[]}]")
	w.want("fetches", w.fetches, fetches)
}

func TestAChangeUnderWayFallsOnItsDependents(t *testing.T) {
	w := newSimulation(t, 1, 8)
	c := w.newClient()
	for _, name := range []string{"other", "t"} {
		w.underWay = effects.Changes{Names: []string{name}}
		w.catalogBumps++
		w.play(100 * time.Millisecond)
		w.want("the answer", c.query("insert into t values (1)"), "")
	}
	w.want("looks, before and after", fmt.Sprint(w.looked), "[{[t] false map[]} {[t] false map[]}]")
}

func TestNewsOfTheCatalogIsAwaitedOnlyOnceTheOldLeaseIsOver(t *testing.T) {
	w := newSimulation(t, 1, 8)
	c := w.newClient()
	w.catalogBumps, w.fetchesStall = 1, true
	w.play(100 * time.Millisecond)
	w.want("the value that it was told", w.relay.frontier.Latest.Catalog, uint64(2))
	w.want("the answer under the old lease", c.query("insert into t values (1)"), "")
	w.want("the quote meanwhile", w.relay.catalogs.Quote(), uint64(1))
	w.play(500 * time.Millisecond)
	w.want("the answer after it", c.query("insert into t values (2)"), noAnswer)
	w.fetchesStall = false
	w.want("the answer once it knows", c.answer(), "")
	w.want("the quote then", w.relay.catalogs.Quote(), uint64(2))
}

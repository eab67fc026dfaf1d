package effects

import (
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"holdfast/internal/shared/sqltext"
)

// A statement that runs while the catalog changes may meet any of its states. The caches give an analyzer the
// answers of later ones, so a text is analysed for an earlier state apart from them.

// revised is what a catalog has changed of the one before it.
type revised struct {
	names      []string // in order
	functions  []string // those of them under which a function has been replaced or dropped
	everything bool
}

// apart is what the catalog of one such analysis has to itself.
type apart struct {
	code   sync.Map // of *analysedCode, by *node
	calls  []string // the functions that each statement is taken to call, beside its own
	flags  Flags    // and what else it is taken to do
	traits Traits
}

// Reached returns all that q rests on at present, in order. It must not be modified.
func (q *Query) Reached() []string {
	if b := q.basis.Load(); b != nil {
		return b.names
	}
	return nil
}

// Revises reports whether the change that led to a's catalog bears on those names, which are from Reached.
func (a *Analyzer) Revises(reached []string) bool {
	r := a.catalog.revised
	return r.everything || isAmong(reached, sqltext.Hole) || Reaches(reached, r.names)
}

// Strays returns the functions among those names that this change has replaced, and that q does not reach.
// Code that was running by then may still have called them.
func (a *Analyzer) Strays(reached []string, q *Query) (functions []string) {
	for _, name := range a.catalog.revised.names {
		if isAmong(reached, name) && !isAmong(q.Reached(), name) && len(a.catalog.named(name).functions) > 0 {
			functions = append(functions, name)
		}
	}
	return functions
}

func isAmong(sorted []string, name string) bool {
	_, found := slices.BinarySearch(sorted, name)
	return found
}

// Apart returns an analyzer for one text, which goes by a's catalog even if there are
// later ones. It takes each statement to call those functions too.
func (a *Analyzer) Apart(calls ...string) *Analyzer { return a.with(&apart{calls: calls}) }

// Unsure is Apart for a text that may have met definitions which are not known, and so may have done anything.
func (a *Analyzer) Unsure() *Analyzer { return a.with(&apart{flags: Unknown &^ OwnTransaction}) }

// SetsKnown means that a statement may change any setting that the server lists, or that some code or text spells. Only Wary gives it.
const SetsKnown = DefersQueryText << 1

// Wary is Apart for one that may have run a definition that nobody has read. It is taken to have left all that can be read back from a backend.
func (a *Analyzer) Wary() *Analyzer {
	return a.with(&apart{flags: writes | Holds | Acquires | SessionLock | unseen | runsCode, traits: SetsKnown})
}

// Unannounced returns the functions that this change has replaced, other than by those changes.
func (a *Analyzer) Unannounced(announced *Changes) []string {
	if announced.All || a.Builtin() {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(a.catalog.revised.functions), func(name string) bool { return isAmong(announced.Names, name) })
}

// Reaches reports whether one of the names is among those, which are from Reached.
func Reaches(reached, names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return isAmong(reached, name) })
}

func (a *Analyzer) with(own *apart) *Analyzer {
	c, m := *a.catalog, &memory{created: time.Now()}
	c.apart, m.cache.seed = own, maphash.MakeSeed()
	return &Analyzer{catalog: &c, memory: m}
}

// adds reports whether statements are taken to do more than their text says.
func (p *apart) adds() bool { return p != nil && (p.flags != 0 || len(p.calls) > 0) }

// addApart follows the walk of a statement.
func (w *walker) addApart() {
	p, kind := w.catalog.apart, w.top.Kind
	if !p.adds() || kind != Plain && kind != Prepare && kind != Execute {
		return
	}
	w.Flags, w.Traits = w.Flags|p.flags, w.Traits|p.traits
	for _, name := range p.calls {
		w.useAll(w.catalog.named(name).functions)
	}
}

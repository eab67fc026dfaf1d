package custom

import (
	"slices"
	"strings"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// A statement that computes the names which it sets may make any that begins as they do. Those that something is known to
// read are followed, as if it might have named them. Any other is unknown to the session from then on, until it is seen with a value.
// A read that computes its name too cannot be followed. It is right only on a backend that is the session's own.

// followedNames returns the settings that a statement may make under computed names, and that something reads.
func (c *Scope) followedNames(st *effects.Statement) []string {
	if len(st.Makes) == 0 {
		return nil
	}
	all := outline.SortedUnion(c.Analyzer.StoredGets(), c.Readers.unset)
	return slices.DeleteFunc(all, func(name string) bool { return !outline.StartsAny(name, st.Makes) })
}

// NoteComputedNames follows such a statement.
func (c *Scope) NoteComputedNames(st *effects.Statement) {
	c.Doubts.foreign = c.foreignNames()
	c.Backend.DefineComputed(st.Makes)
	c.Doubts.starts = outline.SortedUnion(c.Doubts.starts, st.Makes)
	for _, name := range c.followedNames(st) {
		if !c.Settings.Has(name) {
			c.Delta.Add(session.Localized, name) // so that it is read after the transaction
		}
	}
}

// MayHaveComputed reports whether an earlier transaction may have made a setting under a computed name, unfollowed.
func (u Unknown) MayHaveComputed(name string) bool {
	return slices.ContainsFunc(u, func(entry string) bool {
		start, computed := strings.CutSuffix(entry, anyRest)
		return computed && (name == reuse.AnyName || strings.HasPrefix(name, start))
	}) && !slices.Contains(u, followed+name)
}

// mayHaveComputed is that for the present transaction too.
func (c *Scope) mayHaveComputed(name string) bool {
	starts := c.Doubts.starts
	return c.Unknown.MayHaveComputed(name) || len(starts) > 0 && (name == reuse.AnyName || outline.StartsAny(name, starts) && c.Delta.Fate(name) == session.Unnoted)
}

// KeepComputed ends a transaction.
func (c *Scope) KeepComputed() {
	starts := c.Doubts.starts
	if len(starts) == 0 {
		return
	}
	var entries []string
	for name := range c.Delta.Fates() {
		if !c.Settings.Has(name) && !c.Unknown.MayHaveComputed(name) {
			entries = append(entries, followed+name)
		}
	}
	for _, start := range starts {
		entries = append(entries, start+anyRest)
	}
	*c.Unknown = outline.SortedUnion(entries, slices.DeleteFunc(*c.Unknown, func(entry string) bool {
		name, is := strings.CutPrefix(entry, followed)
		return is && outline.StartsAny(name, starts)
	}))
}

// foreignNames returns the names that the backend has only from other sessions.
func (c *Scope) foreignNames() []string {
	if k := c.Doubts; len(k.starts) > 0 {
		return k.foreign
	}
	var names []string
	for name := range c.Backend.Defined() {
		if name == reuse.AnyName || c.Lacks(name) || c.isUnknown(name) && !c.Settings.Has(name) {
			names = append(names, name)
		}
	}
	return names
}

// CheckComputed sees to it that such a read has a backend that the session can keep.
func (c *Scope) CheckComputed(stmts []effects.Statement, bind []byte) flow.Step {
	if c.backendKnowsBest() || bind != nil && len(bind) == 0 {
		return flow.Step{}
	}
	var earlier []string
	for _, entry := range *c.Unknown {
		if start, computed := strings.CutSuffix(entry, anyRest); computed {
			earlier = append(earlier, start)
		}
	}
	starts := slices.Clip(c.Doubts.starts)
	for i := range stmts {
		if outline.ReadsComputed(&stmts[i], earlier) {
			return flow.RefuseWith(errBothComputed)
		}
		if starts = append(starts, stmts[i].Makes...); !outline.ReadsComputed(&stmts[i], starts) {
			continue
		}
		switch foreign := c.foreignNames(); {
		case earlier != nil, foreign != nil && (!c.Source.Movable() || c.HadError):
			return flow.RefuseWith(errBothComputed)
		case foreign != nil:
			return flow.RestartWith(flow.Needs{Unset: append(foreign, reuse.AnyName)})
		case !c.Pool.MayPin():
			return flow.WaitUntil(flow.ForPin)
		}
	}
	return flow.Step{}
}

var errBothComputed = failure.Explained(failure.New(failure.CodeNotRunnable, "cannot tell whether a setting with a computed name is unset or empty"),
	"The session has also set settings by computed names, on a server connection that it shared with others.",
	"Read it within nullif(..., ''), or give either name as a constant or a bound value.")

// NoteComputedReads pins the session for such a read.
func (c *Scope) NoteComputedReads(st *effects.Statement) {
	if len(c.Doubts.starts) > 0 && outline.ReadsComputed(st, c.Doubts.starts) {
		c.Doubts.blind = true
	}
}

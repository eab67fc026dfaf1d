package effects

import (
	"bytes"
	"slices"
	"strings"
	"unicode/utf8"
)

// A statement's locks keep its tables as they are, but do not keep its names from coming to mean other tables.

// FindsOthers reports whether a text may now name other objects than it did for an earlier analyzer. Unlike
// NamesChangedSince it covers DDL, and passes over relations of schemas that are neither in the text nor on the path.
func (a *Analyzer) FindsOthers(q *Query, text []byte, earlier *Analyzer, onPath func(schema string) bool) bool {
	h, since := a.catalog.history, earlier.catalog.serial
	if a.catalog.serial <= since {
		return false
	}
	names, lower := q.Names(), LowerASCII(string(text))
	defines := slices.ContainsFunc(q.Statements, func(st Statement) bool { return st.Flags&Schema != 0 })
	runsCode := slices.ContainsFunc(q.Statements, func(st Statement) bool { return st.RunsCode })
	spells := func(schema string) bool {
		return !isWord(schema) || bytes.Contains(text, []byte(`&"`)) || strings.Contains(lower, LowerASCII(schema))
	}
	rebound := a.catalog.rebindingSince(earlier.catalog, func(schema string) bool { return runsCode || spells(schema) || onPath(schema) })
	if rebound.renamed || rebound.regranted && slices.ContainsFunc(q.Statements, func(st Statement) bool { return st.Secured }) {
		return true
	}
	if defines { // its analysis looks few names up, and what it makes goes to the first schema that it may use
		if h.moved.Load() > since || rebound.regranted || rebound.redefined || slices.ContainsFunc(rebound.added, func(schema string) bool { return !isWord(schema) || onPath(schema) }) {
			return true
		}
		names = slices.Concat(names, strings.FieldsFunc(lower, endsWord), strings.Split(string(text), `"`))
	}
	return h.withdrawn.Load() > since || slices.ContainsFunc(names, func(name string) bool {
		reaches := func(schema string) bool {
			return !isWord(name) || spells(schema) || standsBare(lower, LowerASCII(name)) && onPath(schema)
		}
		if rebound.regranted && a.catalog.isAmbiguous(name, func(schema string) bool { return runsCode || reaches(schema) }) {
			return true
		}
		return h.stamp(name).Load() > since && (a.catalog.hasMoreThanRelations(name) || earlier.catalog.hasMoreThanRelations(name) ||
			!slices.Equal(a.catalog.relationsIn(name, reaches), earlier.catalog.relationsIn(name, reaches)))
	})
}

func endsWord(c rune) bool {
	return c < utf8.RuneSelf && c != '_' && c != '$' && (c < '0' || c > '9') && (c|' ' < 'a' || c|' ' > 'z')
}

func isWord(name string) bool {
	return name != "" && IsASCII(name) && !strings.ContainsFunc(name, endsWord)
}

// standsBare reports whether a text has a name anywhere but after a dot.
func standsBare(text, name string) bool {
	for {
		before, after, found := strings.Cut(text, name)
		if !found || !strings.HasSuffix(strings.TrimSuffix(before, `"`), ".") {
			return found
		}
		text = after
	}
}

// hasMoreThanRelations reports whether a name is also a function's, or a type's that is no row's.
func (c *catalog) hasMoreThanRelations(name string) bool {
	n := c.named(name)
	return len(n.functions) > 0 || slices.ContainsFunc(n.types, func(t object) bool { return t.Callable })
}

// isAmbiguous reports whether the right to use a schema can decide which object a name finds. Only relations' schemas are known.
func (c *catalog) isAmbiguous(name string, schemas func(string) bool) bool {
	n := c.named(name)
	callable := len(n.functions)
	for _, t := range n.types {
		if t.Callable {
			callable++
		}
	}
	if _, builtin := c.builtins[name]; builtin {
		callable++
	}
	return callable > 1 || len(c.relationsIn(name, schemas)) > 1 || name == unnamed && len(c.operators) > 0
}

// relationsIn lists those of a name in some schemas, in a form that can be compared between catalogs.
func (c *catalog) relationsIn(name string, schemas func(string) bool) (found []placed) {
	for _, r := range c.named(name).relations {
		if schemas(r.Schema) {
			found = append(found, placed{r.Actions[actRead], r.Schema})
		}
	}
	return found
}

type placed struct {
	id     nodeID
	schema string
}

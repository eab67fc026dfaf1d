package effects

import (
	"slices"
	"strconv"
	"strings"

	"github.com/zeebo/xxh3"
)

// PL/pgSQL gives a variable its type at a backend's first call of the function,
// and keeps it whatever becomes of the table or the type that was named.

// declares notes the names in the types of a body's variables.
func (w *walker) declares(body *cutter) {
	for _, name := range body.types {
		w.useType(name)
		if found := w.find(name); len(found.relations)+len(found.types) > 0 {
			w.Declares = append(w.Declares, name)
		}
	}
	if slices.ContainsFunc(body.unqualified, func(name string) bool { return w.find(name).several() }) {
		w.Flags |= compiles.hidden()
	}
}

// retypes notes DDL after which a name may give a variable another type.
func (w *walker) retypes(name string) { w.Retypes = append(w.Retypes, w.src.resolve(name)) }

func (n *named) several() bool { return len(n.relations) > 1 || len(n.types) > 1 }

// Meaning is all that a name can give a variable.
type Meaning struct {
	Hash    uint64
	Several bool // the search path chooses
}

// Meaning returns that of one of Statement.Declares.
func (a *Analyzer) Meaning(name string) Meaning {
	n := a.catalog.named(name)
	m := Meaning{Several: n.several()}
	for _, r := range n.relations {
		u := a.catalog.unit(r.Actions[actRead])
		m.Hash += xxh3.HashStringSeed(u.Schema+" "+strconv.FormatUint(u.Columns, 10), uint64(u.ID))
	}
	for _, t := range n.types {
		m.Hash += xxh3.HashStringSeed("", uint64(t.Node))
	}
	return m
}

// RoleChooses reports whether the role can decide what a name means under a path from KnownSchemas:
// by $user, or by its right to use one of several schemas there. The server's own path is empty.
func (a *Analyzer) RoleChooses(name, path string) bool {
	n, schemas, inPath := a.catalog.named(name), strings.Split(path, ","), 0
	for _, r := range n.relations {
		if _, ofRole := slices.BinarySearch(a.catalog.RoleSchemas, r.Schema); ofRole && (path == "" || slices.Contains(schemas, "$user")) {
			return n.several()
		} else if slices.Contains(schemas, r.Schema) || !IsASCII(r.Schema) {
			inPath++
		}
	}
	return inPath > 1 || n.several() && len(n.types) > len(n.relations) // the schemas of other types are not known
}

func sortedOnce(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

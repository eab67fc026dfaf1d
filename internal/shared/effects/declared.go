package effects

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"

	"holdfast/internal/shared/sqltext"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/zeebo/xxh3"
)

// PL/pgSQL gives a variable its type at a backend's first call of the function,
// and keeps it whatever becomes of the table or the type that was named.

// declares notes the names in the types of a body's variables.
func (w *walker) declares(body *cutter) {
	w.noteTypeSchemas(body)
	for _, name := range body.types {
		w.useType(name)
		if found := w.find(name); len(found.relations)+len(found.types) > 0 {
			w.Declares = append(w.Declares, name)
		}
	}
	for _, column := range body.columns {
		if table, _, _ := strings.Cut(column, columnSeparator); len(w.find(table).relations) > 0 {
			w.Declares = append(w.Declares, column)
		} else {
			w.Traits |= DeclaresUnknown
		}
	}
	if slices.ContainsFunc(body.declared, func(d declared) bool { return w.mayBeArrayOfUnknown(body, d.typeName) }) {
		w.Traits |= DeclaresUnknown
	}
	if slices.ContainsFunc(body.tokens, func(t sqltext.Token) bool { return body.Is(t, "collate") }) {
		w.Declares = append(w.Declares, anyCollation)
	}
	if slices.ContainsFunc(body.unqualified, func(name string) bool { return w.findAnywhere(name).several() }) {
		w.Flags |= compiles.hidden()
	}
}

// DeclaresUnknown means that a variable may keep a type that it has from a relation which the catalog lacks, such as a
// temporary one. The type of a whole row is not kept: the server looks it up again once that relation is gone.
const DeclaresUnknown Traits = 1 << 14

func (w *walker) mayBeArrayOfUnknown(body *cutter, typeName []sqltext.Token) bool {
	i := slices.IndexFunc(typeName, func(t sqltext.Token) bool { return body.Is(t, "[", "array") })
	if i < 1 || !typeName[i-1].IsName() {
		return false
	}
	name := body.Name(typeName[i-1])
	_, builtin := w.catalog.builtins[name]
	return !builtin && !tameTypes[name]
}

// retypes notes DDL after which a name may give a variable another type.
func (w *walker) retypes(name string) { w.Retypes = append(w.Retypes, w.src.resolve(name)) }

// retypesColumn is the same for one column. A %ROWTYPE follows such a change by itself.
func (w *walker) retypesColumn(table *pg.RangeVar, column string) {
	w.retypes(columnOf(w.src.resolve(table.GetRelname()), w.src.resolve(column)))
}

// mayFindExisting reports whether CREATE TABLE IF NOT EXISTS most likely makes nothing.
func (w *walker) mayFindExisting(n *pg.CreateStmt) bool {
	found, _ := w.relations(w.src.resolve(n.Relation.GetSchemaname()), w.src.resolve(n.Relation.GetRelname()))
	return n.IfNotExists && n.Relation.GetRelpersistence() != "t" && len(found) > 0
}

const columnSeparator = "\x00"

// anyCollation is among Statement.Declares if a variable may have one of a user's.
const anyCollation = " collate"

// collations is the meaning of that. The catalog does not tell them from the other objects that the search path finds.
func (c *catalog) collations() Meaning {
	m := Meaning{types: map[string][]byte{}}
	if u := c.unit(bindingsUnit); u != nil {
		for _, b := range u.Bindings {
			if key := string(binary.BigEndian.AppendUint32([]byte(b.Within), b.Name)); b.Within != "" && !b.Called {
				m.Hash += xxh3.HashStringSeed(key, uint64(b.OID))
				m.types[key] = binary.BigEndian.AppendUint32(m.types[key], b.OID)
			}
		}
	}
	return m
}

// columnOf returns the name of a column among Statement.Declares and Retypes.
func columnOf(table, column string) string { return table + columnSeparator + column }

// IsColumn reports whether one of Statement.Declares is such a name.
func IsColumn(declared string) bool { return strings.Contains(declared, columnSeparator) }

const shortHashSize = 3

func shortHash(text string) []byte {
	return binary.BigEndian.AppendUint64(nil, xxh3.HashString(text))[:shortHashSize]
}

func (n *named) several() bool { return len(n.relations) > 1 || len(n.types) > 1 }

// Meaning is all that a name can give a variable.
type Meaning struct {
	Hash    uint64
	Several bool // the search path chooses

	types map[string][]byte // by schema
}

// Misleads reports whether a variable that was given an earlier meaning may have the wrong type.
func (m Meaning) Misleads(earlier Meaning) bool {
	for schema, was := range earlier.types {
		if is, exists := m.types[schema]; exists && !bytes.Equal(is, was) {
			return true
		}
	}
	return m.Several && !earlier.Several
}

// Meaning returns that of one of Statement.Declares, or of Kept.Functions.
func (a *Analyzer) Meaning(name string) Meaning { return a.catalog.meaning(name) }

func (c *catalog) meaning(name string) Meaning {
	if name == anyCollation {
		return c.collations()
	}
	if function, isFunction := strings.CutPrefix(name, functionMark); isFunction {
		return c.definitionsOf(function)
	}
	name, column, isColumn := strings.Cut(name, columnSeparator)
	n, wanted := c.named(name), shortHash(column)
	m := Meaning{Several: n.several(), types: map[string][]byte{}}
	for _, r := range n.relations {
		u := c.unit(r.Actions[actRead])
		m.Hash += xxh3.HashStringSeed(u.Schema+" "+string(u.Columns), uint64(u.ID))
		for entry := range slices.Chunk(u.Columns, 2*shortHashSize) {
			if dataType, found := bytes.CutPrefix(entry, wanted); found && isColumn {
				m.types[u.Schema] = dataType
			}
		}
	}
	for _, t := range n.types {
		schema := c.unit(t.Node).Schema
		if m.Hash += xxh3.HashStringSeed(schema, uint64(t.Node)); schema != "" && !isColumn {
			m.types[schema] = binary.BigEndian.AppendUint64(nil, uint64(t.Node))
		}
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

package effects

import (
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"holdfast/internal/shared/sqltext"

	"github.com/zeebo/xxh3"
)

// A search path is not parsed. It is taken to lead to each schema whose name is made of words that it has.

// appendWords appends those of a text, in lower case. It reports whether the text is wholly known.
func appendWords(words []string, text string) (_ []string, complete bool) {
	for word := range strings.FieldsFuncSeq(text, isWordless) {
		words = append(words, LowerASCII(word))
	}
	return words, !strings.Contains(text, sqltext.Hole)
}

// onAnyPath reports whether a path may lead to a schema without having its words: it is PostgreSQL's own, or its name may be
// spelt in another encoding, be cut short, or be written as a number.
func onAnyPath(schema string) bool {
	if !IsASCII(schema) || len(schema) >= sqltext.MaxNameLength || strings.HasPrefix(schema, "pg_") || !strings.ContainsFunc(schema, func(r rune) bool { return !isWordless(r) }) {
		return true
	}
	if !strings.ContainsAny(schema[:1], "0123456789+-.") {
		return false
	}
	_, notFloat := strconv.ParseFloat(schema, 64)
	_, notInteger := strconv.ParseUint(schema, 0, 64)
	return notFloat == nil || notInteger == nil
}

// schemaIndex has the schemas of a catalog. Only extents changes.
type schemaIndex struct {
	byWord map[string][]string // by the last word of their names, and under "" those that are onAnyPath
	byHash map[uint32]string   // see binding.Name

	extents extents
}

func (x *schemaIndex) has(schema string) bool {
	return x != nil && (x.byHash[uint32(xxh3.HashString(schema))] == schema || schema == "pg_catalog")
}

// indexSchemas follows a change of the bindings. What an analysis has noted of a schema does not outlast its name.
func (r *revision) indexSchemas() {
	u := r.unit(bindingsUnit)
	if u == r.old.unit(bindingsUnit) {
		return
	}
	if r.schemas = nil; u == nil {
		return
	}
	r.schemas = &schemaIndex{byWord: map[string][]string{"": {"pg_catalog"}}, byHash: map[uint32]string{}}
	for _, b := range u.Bindings {
		if b.Schema == "" {
			continue
		}
		last := ""
		if words, _ := appendWords(nil, b.Schema); !onAnyPath(b.Schema) {
			last = words[len(words)-1]
		}
		r.schemas.byWord[last], r.schemas.byHash[b.Name] = append(r.schemas.byWord[last], b.Schema), b.Schema
		if was, known := r.old.binding(b.OID); known && was.Schema != b.Schema || r.old.schemas == nil {
			r.history.everything.Store(r.serial)
		}
	}
}

// homeOf returns the schema of a relation, type or function, or "" if that is not known.
func (c *catalog) homeOf(u *unit) string {
	const catalogSchema = 11
	switch {
	case u.ID.kind() != ofFunction:
		return c.schemaOf(u.ID)
	case u.typing().Schema == catalogSchema:
		return "pg_catalog"
	}
	home, _ := c.binding(u.typing().Schema)
	return home.Schema
}

type stampOf func(name string) *atomic.Uint32

// placedStamps tells when each name last changed in each schema, and under "" when it did in one that cannot be told. Some share a stamp.
type placedStamps [1 << 15]atomic.Uint32

func (p *placedStamps) at(name uint64, schema string) *atomic.Uint32 {
	return &p[xxh3.HashStringSeed(schema, name)%uint64(len(p))]
}

// stamp notes a change under a name to a unit of the old catalog's, or of the new one's.
func (r *revision) stamp(name string, u *unit) {
	r.revised.names = append(r.revised.names, name)
	r.history.stamp(name).Store(r.serial)
	r.history.placed.at(xxh3.HashString(name), r.placeOf(u)).Store(r.serial)
}

func (r *revision) placeOf(u *unit) string {
	if u == nil || u.Sequence && r.unit(u.ID) == nil { // other schemas' sessions must stop asking for its value
		return ""
	}
	in := r.old
	if r.unit(u.ID) == u {
		in = r.catalog
	}
	if home := in.homeOf(u); r.schemas.has(home) {
		return home
	}
	return ""
}

// HasNamesakes reports whether a change by these names could be taken for one to objects in another schema.
func (a *Analyzer) HasNamesakes(c *Changes) bool {
	const ownSchemas = 3 // pg_catalog, information_schema and one more
	x := a.catalog.schemas
	return x != nil && len(x.byHash)+1 > ownSchemas && a.Alters(c)
}

// Along returns a change to objects that exist, with the schemas where a text most likely finds them.
func (f *Footprint) Along(c Changes) Changes {
	c.In = nil
	for _, name := range c.Names {
		n, schemas := f.catalog.named(name), slices.Clone(f.Schemas())
		schemas = slices.DeleteFunc(schemas, func(schema string) bool {
			here := func(o object) bool { return f.catalog.homeOf(f.catalog.unit(o.Node)) == schema }
			return !slices.ContainsFunc(n.relations, func(r *relation) bool { return r.Schema == schema }) &&
				(len(n.relations) > 0 || !slices.ContainsFunc(n.functions, here) && !slices.ContainsFunc(n.types, here))
		})
		c.place(name, schemas...)
	}
	return c
}

package effects

import (
	"encoding/hex"
	"slices"
	"strings"
)

// ChangeIn returns a change to what has that name in one schema, or in any if that is "".
func ChangeIn(schema, name string) Changes {
	c := Changes{Names: []string{name}}
	c.place(name, schema)
	return c
}

// place says where a name's objects are, unless a schema is one that no two sides need spell alike.
func (c *Changes) place(name string, schemas ...string) {
	if len(schemas) == 0 || slices.ContainsFunc(schemas, func(schema string) bool { return schema == "" || !IsASCII(schema) }) {
		return
	}
	if c.In == nil {
		c.In = map[string][]string{}
	}
	c.In[name] = sortedOnce(schemas)
}

// Merge is Add without a limit on the names.
func (c Changes) Merge(other Changes) Changes {
	if c.All || other.All {
		return Changes{All: true}
	}
	sum := Changes{Names: slices.Compact(slices.Sorted(slices.Values(slices.Concat(c.Names, other.Names))))}
	if len(c.In)+len(other.In) == 0 {
		return sum
	}
	anywhere := map[string]bool{}
	for _, part := range [...]Changes{c, other} {
		for _, name := range part.Names {
			anywhere[name] = anywhere[name] || len(part.In[name]) == 0
		}
	}
	for _, name := range sum.Names {
		if !anywhere[name] {
			sum.place(name, slices.Concat(c.In[name], other.In[name])...)
		}
	}
	return sum
}

// PlacesArgument returns that of probe.Places.
func (c Changes) PlacesArgument() []byte {
	return []byte(strings.Join(slices.DeleteFunc(slices.Clone(c.Names), func(name string) bool { return !IsASCII(name) }), "\n"))
}

// Placed returns the change with the schemas that the answer to probe.Places tells. An object that is
// gone, or has been renamed or moved, was where the catalog has it.
func (a *Analyzer) Placed(c Changes, answer []byte) Changes {
	found := map[string][]string{}
	var renamed []string // schemas, by both their names
	for entry := range strings.FieldsSeq(string(answer)) {
		oid, names, _ := strings.Cut(entry, ":")
		for _, k := range [...]kind{ofRelation, ofType, ofFunction} {
			if u := a.catalog.unit(nodeOf(k, parseOID(oid), 0)); u != nil {
				found[u.Name] = append(found[u.Name], a.catalog.homeOf(u))
			}
		}
		text, _ := hex.DecodeString(names) // the server made it
		schema, name, exists := strings.Cut(string(text), "\x00")
		switch was, known := a.catalog.binding(parseOID(oid)); {
		case name != "":
			found[name] = append(found[name], schema)
		case exists && !known:
			renamed = append(renamed, schema)
		case exists && was.Schema != schema:
			renamed = append(renamed, schema, was.Schema)
		}
	}
	c.In = nil
	for name, schemas := range found {
		if slices.Contains(c.Names, name) && IsASCII(name) && !strings.Contains(name, "\n") {
			c.place(name, append(schemas, renamed...)...)
		}
	}
	return c
}

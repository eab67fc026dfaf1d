package effects

import (
	"slices"

	"github.com/zeebo/xxh3"
)

// One analysis serves every session, so a name in it stands for all its namesakes. But a session's statement uses an object only if
// that is in a schema on its search path, or in one that the analysis has noted: see leads. No change elsewhere bears on it.

// Seeker is a session, as far as it decides what names mean.
type Seeker interface {
	// Sight returns words for Analyzer.Along. A Footprint asks only once a name of its statement's has namesakes or has changed.
	Sight() string
	Lexing() Lexing
}

// AnyRole is a word of a Seeker's whose path has $user, if that may stand for any role.
const AnyRole = "pg_any_role"

// Footprint is the objects that a text may use in one session.
type Footprint struct {
	*Query
	catalog *catalog
	text    []byte
	seeker  Seeker  // nil once it has been asked
	extent  *extent // nil if any schema will do
}

// Footprint takes the analysis of a text. Without a seeker, it is for any session.
func (a *Analyzer) Footprint(q *Query, text []byte, seeker Seeker) Footprint {
	return Footprint{Query: q, catalog: a.catalog, text: text, seeker: seeker}
}

// bounded reports whether some schemas are out of the footprint.
func (f *Footprint) bounded() bool {
	const longestSpelt = 16 << 10
	seeker, b := f.seeker, f.basis.Load()
	if f.seeker = nil; seeker == nil || b == nil || b.leads.anywhere || b.leads.spelt && len(f.text) > longestSpelt || f.catalog.schemas == nil {
		return f.extent != nil
	}
	along := seeker.Sight()
	if along == "" {
		return false
	}
	if b.leads.spelt {
		along += " " + Spelling(f.text, seeker.Lexing())
	}
	f.extent = f.catalog.extentOf(along, &b.leads)
	return f.extent != nil
}

// Has reports whether the statement may use an object in that schema, which need not exist yet.
func (f *Footprint) Has(schema string) bool { return !f.bounded() || f.extent.has(schema) }

// Schemas lists those of the catalog's that the footprint has. It is nil if that is all, or too many to be worth telling apart.
// The list must not be modified.
func (f *Footprint) Schemas() []string {
	if !f.bounded() {
		return nil
	}
	return f.extent.list()
}

// Meets reports whether such a change could change what the statement does.
func (f *Footprint) Meets(c *Changes) bool {
	if c.Empty() || !f.DependsOn(c) {
		return false
	}
	// A role's new name may lead $user to any schema.
	if c.All || len(c.In) == 0 || f.ComputesNames() || slices.Contains(c.Names, Roles) {
		return true
	}
	return slices.ContainsFunc(f.basis.Load().names, func(name string) bool {
		_, changes := slices.BinarySearch(c.Names, name)
		return changes && (c.In[name] == nil || slices.ContainsFunc(c.In[name], f.Has))
	})
}

// ChangedSince reports whether anything in the footprint may differ from what it was in an earlier version.
func (f *Footprint) ChangedSince(v Version) bool {
	c := f.catalog
	return f.UsesCatalog() && c.changedSince(f.basis.Load(), uint32(v)) &&
		(c.history.everything.Load() > uint32(v) || f.stamped(c.lately, &c.history.placed, c.history.stamp, uint32(v)))
}

// StorageChangedSince reports whether a table in the footprint has had its storage changed since that version.
func (f *Footprint) StorageChangedSince(v StorageVersion) bool {
	h := &f.catalog.history.storage
	return f.catalog.storageSerial > uint32(v) && f.UsesCatalog() && f.stamped(f.catalog.latelyStored, &h.placed, h.stamp, uint32(v))
}

// Holds reports whether the analysis, which may be of an earlier catalog, is right for the footprint.
func (f *Footprint) Holds() bool {
	b := f.basis.Load()
	return b == nil || f.catalog.holds(b) || !f.ChangedSince(Version(b.serial))
}

func (f *Footprint) stamped(l lately, placed *placedStamps, byName stampOf, since uint32) bool {
	var schemas []string
	return l.anyChanged(f.basis.Load().names, since, byName, func(name string) bool {
		if schemas == nil {
			schemas = f.Schemas()
		}
		hash := xxh3.HashString(name)
		later := func(schema string) bool { return placed.at(hash, schema).Load() > since }
		return schemas == nil || later("") || slices.ContainsFunc(schemas, later)
	})
}

// Objects returns the statement's Names, with the schemas in which it may use those that have namesakes.
func (f *Footprint) Objects() Changes {
	c := Changes{Names: f.Names()}
	var schemas []string
	for _, name := range c.Names {
		if !f.catalog.named(name).manyOfAKind() {
			continue
		}
		if schemas == nil {
			if schemas = f.Schemas(); schemas == nil {
				return c
			}
		}
		c.place(name, schemas...)
	}
	return c
}

func (n *named) manyOfAKind() bool { return max(len(n.relations), len(n.functions), len(n.types)) > 1 }

// within returns a test for the schemas of a name's objects, that is quick enough for thousands.
func (f *Footprint) within(n *named) func(schema string) bool {
	var schemas []string
	if n.manyOfAKind() {
		schemas = f.Schemas()
	}
	return func(schema string) bool { return schemas == nil || schema == "" || slices.Contains(schemas, schema) }
}

// Relations returns the OIDs of those that the statement may use, unless it ComputesNames.
func (f *Footprint) Relations() (oids []uint32) {
	for _, name := range f.Names() {
		n := f.catalog.named(name)
		has := f.within(n)
		for _, r := range n.relations {
			if has(r.Schema) {
				oids = append(oids, uint32(r.Actions[actRead].key()))
			}
		}
	}
	return oids
}

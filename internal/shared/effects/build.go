package effects

import "github.com/zeebo/xxh3"

// Table describes a table of an engine that has no pg_catalog.
type Table struct {
	Name      string
	Sequences []uint32 // OIDs of the sequences that its defaults advance
	Flags     Flags    // what else those may do
	Columns   []Column // all of them, if they tell all that it generates
}

// Sequence describes a sequence of an engine that has no pg_catalog.
type Sequence struct {
	Name string
	OID  uint32
}

// Function describes a function of an engine that has no pg_catalog. One that
// has the name of a PostgreSQL function with effects gets those as well.
type Function struct {
	Name  string
	Flags Flags
}

// BuildCatalog makes a snapshot for an engine that has no pg_catalog and no
// schemas. PostgreSQL's own functions need not be listed. The same arguments, in
// the same order, give the same bytes.
func BuildCatalog(tables []Table, sequences []Sequence, functions []Function) []byte {
	snapshot := appendLine(header{Whole: true}.encode(), unit{ID: databaseUnit, Database: &database{UTF8: true}})
	named := func(k kind, name string) unit { return unit{ID: nodeOf(k, xxh3.HashString(name), 0), Name: name} }
	for _, t := range tables {
		u := named(ofRelation, t.Name)
		if len(t.Sequences) > 0 {
			t.Flags |= advances
		}
		if t.Flags != 0 {
			u.Nodes = []*node{{ID: u.ID.at(actDefaults), facts: facts{Flags: t.Flags, Sequences: t.Sequences}}}
			u.Defaults = []object{{Node: u.ID.at(actDefaults)}}
		}
		if t.Columns != nil {
			u.Storage, u.Layout = 1, builtLayout(t.Columns) // see definitionOf
		}
		snapshot = appendLine(snapshot, u)
	}
	for _, q := range sequences {
		u := named(ofRelation, q.Name)
		u.Sequence, u.Nodes = true, []*node{
			{ID: u.ID.at(actRead), facts: facts{Flags: PrimaryOnly}},
			{ID: u.ID.at(actAdvance), facts: facts{Flags: advances, Sequences: []uint32{q.OID}}},
		}
		snapshot = appendLine(snapshot, u)
	}
	for _, f := range functions {
		u := named(ofFunction, f.Name)
		u.Nodes = []*node{{ID: u.ID, facts: facts{Flags: f.Flags}}}
		snapshot = appendLine(snapshot, u)
	}
	return snapshot
}

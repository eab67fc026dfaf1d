package effects

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

// extent is the schemas that a Footprint has. Each request asks for that several times, and sessions of one tenant all get the same answer.
type extent struct {
	// All that it is made from.
	index       *schemaIndex
	along       string
	leads       leads
	roleSchemas []string

	words    []string // in order
	role     string   // the schema that has the present name of the session's role
	asOthers bool     // $user may stand for any role

	listed  sync.Once
	schemas []string
}

// extents has some that were made from one schemaIndex. One may take another's place at any time.
type extents [1 << 12]atomic.Pointer[extent]

// extentOf takes a Seeker's words and an analysis's leads. It returns nil if those do not rule any schema out.
func (c *catalog) extentOf(along string, l *leads) *extent {
	const longestKept, mostLeadsKept = 512, 16
	if len(along) > longestKept || len(l.words) > mostLeadsKept {
		return c.newExtent(along, l)
	}
	hash := xxh3.HashString(along)
	for _, word := range l.words {
		hash += xxh3.HashString(word)
	}
	slot := &c.schemas.extents[hash%uint64(len(c.schemas.extents))]
	e := slot.Load()
	if e == nil || e.along != along || e.leads.asOthers != l.asOthers || !slices.Equal(e.leads.words, l.words) || e.asOthers && !slices.Equal(e.roleSchemas, c.RoleSchemas) {
		if e = c.newExtent(along, l); e != nil {
			slot.Store(e)
		}
	}
	return e
}

func (c *catalog) newExtent(along string, l *leads) *extent {
	words, complete := appendWords(slices.Clone(l.words), along)
	if !complete || len(words) == 0 {
		return nil
	}
	e := &extent{index: c.schemas, along: along, leads: *l, roleSchemas: c.RoleSchemas, words: sortedOnce(words)}
	e.asOthers = l.asOthers && slices.Contains(words, "user") || slices.Contains(words, AnyRole)
	if role, known := c.binding(loginOf(along)); known {
		e.role = c.schemas.byHash[role.Name]
	}
	return e
}

func (e *extent) has(schema string) bool {
	if onAnyPath(schema) || schema == e.role {
		return true
	}
	if _, ofRole := slices.BinarySearch(e.roleSchemas, schema); e.asOthers && (ofRole || !e.index.has(schema)) {
		return true
	}
	words, _ := appendWords(make([]string, 0, 4), schema)
	return !slices.ContainsFunc(words, func(word string) bool {
		_, found := slices.BinarySearch(e.words, word)
		return !found
	})
}

// list is Footprint.Schemas.
func (e *extent) list() []string {
	e.listed.Do(func() { e.schemas = e.gather() })
	return e.schemas
}

func (e *extent) gather() []string {
	const most = 64
	if len(e.index.byWord[""]) > most || e.asOthers && len(e.roleSchemas) > most {
		return nil
	}
	schemas := append(make([]string, 0, 8), e.index.byWord[""]...)
	if e.role != "" {
		schemas = append(schemas, e.role)
	}
	if e.asOthers {
		schemas = append(schemas, e.roleSchemas...)
	}
	for _, word := range e.words {
		for _, schema := range e.index.byWord[word] {
			if e.has(schema) {
				schemas = append(schemas, schema)
			}
		}
	}
	if len(schemas) > most {
		return nil
	}
	return sortedOnce(schemas)
}

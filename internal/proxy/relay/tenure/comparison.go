package tenure

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"slices"
	"strings"

	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/schemawatch"
	"holdfast/internal/shared/effects"
)

// A replay is held against the changes to the schema since its first run. Nothing is recorded for that until there is a replay.

// comparison is a replay's part in having its basis checked.
type comparison struct {
	owesComparison    bool                // it has sent writes since Compared
	comparisonRefresh schemawatch.Refresh // of the catalog, for which that must wait
	hasGuard          *effects.Statement  // the one that is about to be executed, if it does
	replayedNames     *replayedNames
}

// replayedNames is the statements of a replay that are more than reads.
type replayedNames struct {
	statements []replayedStatement
	types      []uint32 // of their parameters
	movesPath  bool     // one may have changed where names are looked for

	comparedTo *effects.Analyzer
	changes    *effects.Redefinition // from the first run's catalog to that
	compared   int                   // of the statements
}

type replayedStatement struct {
	*effects.Statement
	query *effects.Query // nil if it may use any object
	text  []byte         // nil if it may name any schema
}

// OwesComparison reports whether the replay has sent writes that are yet to be held against the catalog.
func (c *comparison) OwesComparison() bool { return c.owesComparison }

// Compared notes that they have been.
func (c *comparison) Compared() { c.owesComparison = false }

// Refresh returns the one that must come before that, or zero.
func (c *comparison) Refresh() schemawatch.Refresh { return c.comparisonRefresh }

// Requested takes it.
func (c *comparison) Requested(refresh schemawatch.Refresh) { c.comparisonRefresh = refresh }

// Replayed follows a statement of a replay that is more than a read. It is part of a query with some text.
// prepared is what it runs if it is an EXECUTE. mayUseAny says that it may use an object that no catalog has.
func (c *comparison) Replayed(st *effects.Statement, query *effects.Query, text []byte, prepared *effects.Query, mayUseAny bool) {
	if c.owesComparison = true; c.replayedNames == nil {
		c.replayedNames = &replayedNames{}
	}
	r := c.replayedNames
	r.movesPath = r.movesPath || st.SetsAny || st.Flags&effects.ResetsAll != 0 || slices.ContainsFunc(st.Sets, func(set effects.Setting) bool {
		return set.Name == "search_path" || set.Name == "" || set.Name == "role" || set.Name == "session_authorization"
	})
	if prepared != nil {
		r.statements, text = append(r.statements, replayedStatement{&prepared.Statements[0], prepared, nil}), nil
	}
	if mayUseAny {
		r.statements = append(r.statements, replayedStatement{Statement: st})
	} else if st.Kind == effects.Execute || st.Kind == effects.Plain && (st.Flags&(effects.Writes|effects.Opaque) != 0 || st.IsCursor || len(st.Sets) > 0 && !st.IsSet || st.SetsAny) {
		r.statements = append(r.statements, replayedStatement{st, query, text})
	}
}

// BoundTypes follows the Bind of any statement. They are as in its Parse.
func (c *comparison) BoundTypes(types []byte) {
	if r := c.replayedNames; r != nil && c.owesComparison && len(types) > 2 {
		for oid := range slices.Chunk(types[2:], 4) {
			if len(oid) == 4 && !slices.Contains(r.types, binary.BigEndian.Uint32(oid)) {
				r.types = append(r.types, binary.BigEndian.Uint32(oid))
			}
		}
	}
}

// CompareNames goes by the catalog that is at hand, and does it all again for a later one.
// onPath reports whether the search path with which the transaction began may lead to a schema.
func (c *comparison) CompareNames(b *replay.Basis, now *effects.Analyzer, onPath func(schema string) bool) {
	r := c.replayedNames
	if r.comparedTo != now {
		r.comparedTo, r.changes, r.compared = now, now.Since(b.First().Schema), 0
	}
	affected := func(st replayedStatement) bool {
		return st.query == nil || r.changes.Affects(st.query, st.Statement, func(schema string) bool { return r.movesPath || mayName(st.text, schema, onPath) })
	}
	if r.changes.Any() && (slices.ContainsFunc(r.statements[r.compared:], affected) || slices.ContainsFunc(r.types, r.changes.AffectsType)) {
		b.Redefined()
	}
	r.compared = len(r.statements)
}

// simpleName has only one spelling, but for its case and for escapes.
var simpleName = regexp.MustCompile(`^[\w-]{1,62}$`)

// mayName reports whether a text, or the search path, may lead to a schema.
func mayName(text []byte, schema string, onPath func(string) bool) bool {
	if text == nil || !simpleName.MatchString(schema) || schema == "pg_catalog" || onPath(schema) {
		return true
	}
	text = bytes.ToLower(text)
	return bytes.Contains(text, []byte(strings.ToLower(schema))) || bytes.Contains(text, []byte(`u&"`))
}

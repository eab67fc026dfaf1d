package relay

import (
	"bytes"
	"encoding/binary"
	"regexp"
	"slices"
	"strings"

	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// A replay is held against the changes to the schema since its first run. Nothing is recorded for that until there is a replay.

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

// noteReplayedNames follows such a statement as it is sent.
func (s *Session) noteReplayedNames(st *effects.Statement) {
	w := s.w
	if w.replayedNames == nil {
		w.replayedNames = &replayedNames{}
	}
	r, text := w.replayedNames, w.text
	if w.script.active {
		text = w.running()
	}
	r.movesPath = r.movesPath || st.SetsAny || st.Flags&effects.ResetsAll != 0 || slices.ContainsFunc(st.Sets, func(set effects.Setting) bool {
		return isPath(set.Name) || set.Name == "role" || set.Name == "session_authorization"
	})
	if s.executes(st) != nil {
		q := s.statements.Get([]byte(st.Name)).Query
		r.statements, text = append(r.statements, replayedStatement{&q.Statements[0], q, nil}), nil
	}
	if st.Unseen && !w.made.isPlain(st) {
		r.statements = append(r.statements, replayedStatement{Statement: st})
	} else if st.Kind == effects.Execute || st.Kind == effects.Plain && (st.Flags&(effects.Writes|effects.Opaque) != 0 || st.IsCursor || len(st.Sets) > 0 && !st.IsSet || st.SetsAny) {
		r.statements = append(r.statements, replayedStatement{st, w.query, text})
	}
	s.compareNames()
}

// noteReplayedTypes follows the Bind of any statement.
func (s *Session) noteReplayedTypes(st *session.Statement) {
	if r := s.w.replayedNames; r != nil && s.w.owesComparison && len(st.Types) > 2 {
		for oid := range slices.Chunk(st.Types[2:], 4) {
			if len(oid) == 4 && !slices.Contains(r.types, binary.BigEndian.Uint32(oid)) {
				r.types = append(r.types, binary.BigEndian.Uint32(oid))
			}
		}
	}
}

// compareNames goes by the catalog that is at hand, and does it all again for a later one.
func (s *Session) compareNames() {
	w, r, now := s.w, s.w.replayedNames, s.class.db.analyzer
	if r.comparedTo != now {
		r.comparedTo, r.changes, r.compared = now, now.Since(w.basis.First().Schema), 0
	}
	affected := func(st replayedStatement) bool {
		return st.query == nil || r.changes.Affects(st.query, st.Statement, func(schema string) bool { return r.movesPath || s.mayName(st.text, schema) })
	}
	if r.changes.Any() && (slices.ContainsFunc(r.statements[r.compared:], affected) || slices.ContainsFunc(r.types, r.changes.AffectsType)) {
		w.basis.Redefined()
	}
	r.compared = len(r.statements)
}

// simpleName has only one spelling, but for its case and for escapes.
var simpleName = regexp.MustCompile(`^[\w-]{1,62}$`)

// mayName reports whether a text, or the search path with which the transaction began, may lead to a schema.
func (s *Session) mayName(text []byte, schema string) bool {
	path := s.searchPath()
	if path == "" && s.class.db.config.values["search_path"] == defaultPathHash {
		path = defaultPath
	}
	if text == nil || path == "" || !simpleName.MatchString(schema) || schema == "pg_catalog" || s.leadsTo(path, schema) {
		return true
	}
	text = bytes.ToLower(text)
	return bytes.Contains(text, []byte(strings.ToLower(schema))) || bytes.Contains(text, []byte(`u&"`))
}

package relay

import (
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/control"
	"holdfast/internal/effects"
	"holdfast/internal/probe"
	"holdfast/internal/session"
)

// Until its block commits, a cursor WITH HOLD reads under the snapshot of its DECLARE, as any other does.
// Some drivers use one for every scrollable result, so a commit counts against its replay only if it
// may have changed the cursor's tables. The backend's locks name those. Whoever writes to one after
// the DECLARE shows in the log, and whoever had done so before and not yet committed had a lock too.

var (
	sqlWriters    = session.Own(probe.Writers)
	sqlTablesRead = session.Own(probe.TablesRead)
)

const (
	firstUserOID = 16384 // a catalog's writers do not keep their locks
	mostListed   = 4096  // bytes of either answer
)

// heldCursors is what an attempt knows of the tables that such cursors read.
type heldCursors struct {
	mayHold     bool // one may have been declared, over anything
	restsOnMore bool // something else depends on more than its own rows

	writersAsked bool
	untouched    control.LSN // zero unless that is answered
	written      []string    // the OIDs of the relations that others had locked then

	tablesOwed bool   // a cursor has been declared since they were last asked for
	files      string // as in control.Sight; empty if they are not known, or are no help
}

// holdsCursor reports whether a statement declares such a cursor. One whose query may write is treated as any write.
func holdsCursor(st *effects.Statement) bool {
	const cursor = effects.Acquires | effects.ForceMarker
	return st.Flags&(cursor|effects.Writes) == cursor && st.Kind == effects.Plain
}

// holdsRows reports whether it does so over a table.
func holdsRows(st *effects.Statement) bool { return holdsCursor(st) && st.ReadsRows }

// askWriters comes ahead of the first of them, under the snapshot that stands for it.
func (s *Session) askWriters(next []effects.Statement) {
	w := s.w
	if w.writersAsked || !slices.ContainsFunc(next, func(st effects.Statement) bool { return holdsRows(&st) }) {
		return
	}
	if w.writersAsked = true; s.mayQueryAhead(&next[0]) && !s.class.db.analyzer.Builtin() {
		s.run(sqlWriters, support).reads = tableWriters
	}
}

func (c *heldCursors) gotWriters(text []byte) {
	if fields := strings.Fields(string(text)); len(fields) > 0 && len(text) <= mostListed {
		end, _ := strconv.ParseUint(fields[0], 10, 64)
		c.untouched, c.written = control.LSN(end), fields[1:]
	}
}

// noteLeaning follows a statement that depends on more than its own rows.
func (c *heldCursors) noteLeaning(st *effects.Statement) {
	// Code can lock a table long after the DECLARE.
	c.restsOnMore = c.restsOnMore || !holdsRows(st) || st.RunsCode || len(st.Sets) > 0 || !c.writersAsked
	c.tablesOwed, c.files = !c.restsOnMore, ""
}

// askTablesRead follows them, and reports whether there was anything to ask.
func (s *Session) askTablesRead() (asked bool) {
	w := s.w
	if asked = w.tablesOwed && w.block && w.basis.Bar(w.asRun()) == "" && !s.class.db.analyzer.Builtin(); asked {
		s.run(sqlTablesRead, support).reads = tablesRead
	}
	w.tablesOwed = false
	return asked
}

func (c *heldCursors) gotTablesRead(text []byte) {
	if c.files = ""; c.untouched == 0 || c.tablesOwed || len(text) > mostListed {
		return
	}
	var files []string
	for field := range strings.FieldsSeq(string(text)) {
		relation, file, _ := strings.Cut(field, ":")
		if oid, _ := strconv.ParseUint(relation, 10, 32); oid < firstUserOID || slices.Contains(c.written, relation) {
			return
		}
		files = append(files, file)
	}
	c.files = strings.Join(files, ",")
}

// narrow has a sight speak only of the cursors' tables, if nothing else rests on it.
func (c *heldCursors) narrow(sight control.Sight) control.Sight {
	if !c.restsOnMore && c.files != "" {
		sight.Files, sight.Untouched = c.files, c.untouched
	}
	return sight
}

package relay

import (
	"cmp"
	"slices"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// A kept cursor's rows are text, as the settings of its DECLARE shaped them. If they are wanted in binary, or under other settings,
// a backend writes them out again. Only a backend knows those settings, which a reload changes too. SHOW asks without taking a snapshot.

// shapedTypes gives, for each of probe.OutputSettings, those of keptTypes whose text it shapes.
var shapedTypes = map[string][]uint32{
	"extra_float_digits": {700, 701, 1021, 1022},
	"bytea_output":       {17, 1001},
	"datestyle":          {1082, 1114, 1184, 3908, 3910, 3912, 1115, 1182, 1185},
	"timezone":           {1184, 3910, 1185},
	"intervalstyle":      {1186},
}

// shaping returns those of the settings that bear on the columns.
func shaping(all *session.Settings, columns []column) session.Settings {
	return all.Only(func(name string) bool {
		return slices.ContainsFunc(columns, func(col column) bool { return slices.Contains(shapedTypes[name], col.oid) })
	})
}

// writtenOut returns rows as the client is to have them. If it returns nil, the session is waiting or the request has failed.
func (s *Session) writtenOut(q *effects.Query, more bool, result *session.Result, rows [][]byte, formats []byte) [][]byte {
	h := &s.w.holdings
	again, shown := h.rewritten, h.shown
	h.rewritten, h.shown = nil, nil
	asText := !slices.ContainsFunc(formats[2:], func(b byte) bool { return b != 0 })
	switch {
	case again != nil:
		return again
	case s.recodes(result) && slices.ContainsFunc(rows, hasOtherThanASCII):
		s.refuse(errCursorEncoding)
	case asText && (result.Shaping.Len() == 0 || shown != nil && result.Shaping.Within(shown)):
		return rows
	case !s.join(q, more):
	case asText && shown == nil:
		for name := range result.Shaping.All() {
			e := s.run(s.r.control([]byte("SHOW "+name)), exchange.Support)
			e.reads, e.name = exchange.OutputSetting, name
		}
		s.caughtUp()
	default:
		s.sendRows("", result, rows, formats, exchange.Support).reads = exchange.RewrittenRows
		s.giveUpSnapshot()
		s.caughtUp()
	}
	return nil
}

func (h *leftBehind) gotShown(name string, value []byte) {
	h.shown = cmp.Or(h.shown, &session.Settings{})
	h.shown.Set(name, string(value))
}

// recodes reports whether the client's encoding may be another than that of the rows.
func (s *Session) recodes(result *session.Result) bool {
	d := &s.w.delta
	set, _ := s.settings.Get("client_encoding")
	first, _ := s.startup.Get("client_encoding")
	return s.reported().Lexing.Encoding != result.Encoding ||
		d.Has(session.Changed, "client_encoding") || d.Has(session.Changed, "") || d.Any(session.ResetAll) && set != first
}

func hasOtherThanASCII(row []byte) bool {
	values := wire.Body(row)
	for range values.Uint16() {
		if !effects.IsASCII(values.Value()) {
			return true
		}
	}
	return false
}

var sqlBeginAgain = session.Own("COMMIT AND CHAIN")

// giveUpSnapshot follows the query that writes rows out, which has taken one where a FETCH takes none.
func (s *Session) giveUpSnapshot() {
	switch w := s.w; {
	case !w.HasBlock() || w.queried || w.snapshotTaken:
	case w.used || w.delta.Len() > 0 || s.pin&session.HeldCursors != 0:
		w.fetchedEarly = true
	default: // the backend's block has done nothing else
		s.run(sqlBeginAgain, exchange.Support)
	}
}

// checkFetchedEarly comes before a statement for which the server takes the snapshot.
func (s *Session) checkFetchedEarly() step {
	if w := s.w; w.fetchedEarly && w.snapshot && !w.queried && w.Status() != wire.Failed && w.journal.Told() {
		return refuseWith(errFetchedEarly)
	}
	return step{}
}

var errFetchedEarly = failure.Explained(failure.New(failure.CodeUnsupported, "the snapshot has been taken too early"),
	"A query has written out the rows of a held cursor, in binary or under other settings.", "Fetch them first in the block, or after its first query.")

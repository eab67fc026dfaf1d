package simulation

import (
	"bytes"
	"slices"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

// This file models what PostgreSQL has and the built-in database lacks: a catalog that lists
// the server's own functions, the schema check, and changes that are announced to nobody.

// builtins are those that the clients and the proxy call.
const builtins = `"Server":18,"Builtins":"count current_setting int4 pg_advisory_lock pg_advisory_unlock pg_advisory_unlock_all pg_try_advisory_lock set_config sum text",` +
	`"Volatile":"pg_advisory_lock pg_advisory_unlock pg_advisory_unlock_all pg_try_advisory_lock set_config",`

// snapshot is a catalog with the two tables and the one function.
func (w *world) snapshot(function effects.Flags) []byte {
	snapshot := effects.BuildCatalog([]effects.Table{{Name: "t"}, {Name: "u"}, numbered}, nil, []effects.Function{{Name: "f", Flags: function}})
	if w.builtin {
		return snapshot
	}
	return bytes.Replace(snapshot, []byte(`"UTF8":`), []byte(builtins+`"UTF8":`), 1)
}

// look is the agent's answer to a proxy that doubts the catalog. Some vouch only for the names that were asked about.
func (t *term) look() control.Looked {
	t.readCatalog()
	return control.Looked{Generation: t.generation, All: t.w.builtin || !t.w.oneIn(3), Invalidations: uint64(t.w.latest(t.node, t.w.definitions)) + t.epoch<<20}
}

// heardOfChange reports whether the backend's node has shown another definition since this was last asked. A new backend says yes.
func (s *server) heardOfChange() bool {
	now := 1 + s.w.latest(s.node, s.w.definitions)
	heard := now != s.checkedAt
	if s.w.seen["schema checks"]++; heard && s.checkedAt != 0 {
		s.w.seen["a schema check was set off"]++
	}
	s.checkedAt = now
	return heard
}

// checkSchema runs a statement if it is one of the schema checks.
func (s *server) checkSchema(text string, args [][]byte) (is, ok bool) {
	switch text {
	case probe.SchemaCheck:
		s.row(asBool(s.heardOfChange()))
	case probe.FailingSchemaCheck:
		s.w.seen["schema checks that can fail a write"]++
		if name := string(args[0]); name == s.failedCheck || s.heardOfChange() {
			s.failedCheck = name
			return true, s.fail("42704")
		}
		s.row(nil)
	default:
		return false, true
	}
	return true, true
}

// redefineUnannounced commits a new definition of the function as a direct connection does whose change no event trigger sees.
func (w *world) redefineUnannounced(locks bool) {
	defines := func(w write) bool { return w.shape == define }
	taken := slices.ContainsFunc(w.servers, func(s *server) bool { return !s.dead && slices.ContainsFunc(s.writes, defines) }) ||
		slices.ContainsFunc(w.unshown, func(t *transaction) bool { return slices.ContainsFunc(t.writes, defines) })
	if taken || w.builtin || !w.opened {
		return
	}
	st := &statement{shape: define, n: len(w.drawn), by: &client{}, locks: locks, toldOf: -1, verdict: unknown}
	w.drawn = append(w.drawn, st)
	w.seen["ran schema"]++
	w.note("unannounced definition")
	w.trace("it is %v", st)
	t, epoch := w.logCommit(w.newXID(), []write{{statement: st}}, false), w.epoch
	t.direct, w.flushed = true, w.end()
	w.when(func() bool { return w.safe >= t.at || w.epoch != epoch }, func() {
		if w.epoch == epoch {
			w.show(t)
		}
	})
}

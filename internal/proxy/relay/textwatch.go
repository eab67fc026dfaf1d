package relay

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/seed"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// No SQL shows a backend's seed or its libraries. So the backend gets a seed of the proxy's ahead of hidden text. Behind it, a sample
// of random() must follow from that seed, and no prefix of settings may be new but for the database's own modules. Otherwise the session is pinned.
// The sample has then drawn on the session's seed, which is given back before anything else runs.

var (
	sqlSow     = session.Own(probe.Sow, exchange.OIDText)
	sqlSample  = session.Own(probe.Sample)
	sqlDraw    = session.Own(probe.Draw, exchange.OIDInt8)
	sqlModules = session.Own(probe.Modules)
)

// textWatch is what an attempt knows of that.
type textWatch struct {
	owed      bool // hidden text may have run since the last answer
	lasting   bool // unseen code may run until the end, and is asked about only there
	installs  bool // beside that, a statement may have made an extension, whose module the catalog lacks
	offered   bool // the generator's seed has been sent
	sown      bool // and the backend has taken it
	generator seed.Generator
	restore   *seed.Origin // the session's seed, until the backend has it again
}

// textBaseline is what a backend keeps for it.
type textBaseline struct {
	seeds    seed.Source
	prefixes []string
	asOf     effects.Version // of the catalog; zero until it has answered
}

// sendAhead comes before statements that may run hidden text, or with none before the deferred triggers.
// If they only may meet a trigger or a view that no catalog has, lasting spares each of them the questions.
func (t *textWatch) sendAhead(s *Session, stmts []effects.Statement, lasting bool) {
	w, b, a := s.w, s.backend, s.class.db.Analyzer()
	if s.pin == session.Unnamed || w.doubts.Opaque() || effects.AnyOf(stmts, effects.Opaque) || lasting && t.lasting && t.sown {
		return
	}
	unchecked := (t.owed || t.lasting) && t.sown
	t.owed, t.lasting = t.owed || !lasting, t.lasting || lasting || effects.AnyOf(stmts, effects.Acquires) // a held cursor runs in the commit
	if w.flags&effects.Opaque != 0 {                                                                       // the session may have a seed by now
		return
	}
	// A library that is not known may take any prefix, whenever it is first used.
	unknown := b.reuse.UnknownModules(a)
	lists := !unchecked && a.ListsSettings() && (len(unknown) > 0 || b.baseline.asOf != a.Version() || w.flags&effects.Schema != 0)
	s.runAheadOf(stmts, func(role exchange.Role) {
		if lists {
			s.loadModules(unknown, role)
			s.run(sqlModules, role).reads = exchange.ModulesBeforeText
		}
		if !t.sown {
			next := b.baseline.seeds.Next()
			t.offered, t.generator = true, seed.Sown(next)
			sow(s, next, role).reads = exchange.SeedSown
		}
	})
}

func sow(s *Session, value float64, role exchange.Role) *expect {
	return s.run(sqlSow, role, strconv.AppendFloat(nil, value, 'g', -1, 64))
}

// noteRun follows a statement's Execute, which may come long after its Bind.
func (t *textWatch) noteRun(st *effects.Statement, hidden bool) {
	t.owed = t.owed || hidden && st.Flags&effects.Opaque == 0
	t.installs = t.installs || t.lasting && !hidden && st.Validates && st.RunsCode
}

// ask sends the questions, if they are owed, and reports whether it has. Nothing of the client's may follow until they are answered.
func (t *textWatch) ask(s *Session, role exchange.Role, ending bool) bool {
	switch w := s.w; {
	case !t.owed && (!ending || !t.lasting), s.pin == session.Unnamed, w.doubts.Opaque():
	case !t.offered, w.flags&effects.Opaque != 0, !s.class.db.Analyzer().ListsSettings():
		w.doubts.LoseTrack()
	default:
		s.run(sqlModules, role).reads = exchange.ModulesAfterText
		s.run(sqlSample, role).reads = exchange.SeedSampled
		return true
	}
	return false
}

// sendAtEnd is part of the epilogue.
func (t *textWatch) sendAtEnd(s *Session) {
	t.ask(s, exchange.Epilogue, true)
	t.giveBack(s, exchange.Epilogue)
}

func (t *textWatch) giveBack(s *Session, role exchange.Role) {
	if o := t.restore; o != nil {
		sow(s, o.Seed, role)
		s.run(sqlDraw, role, binary.BigEndian.AppendUint64(nil, uint64(o.Draws))).reads = exchange.SeedRestored
	}
}

// restored reports whether the client's next message may be sent. If not, the session is waiting.
func (t *textWatch) restored(s *Session) bool {
	w := s.w
	if t.restore == nil || w.Status() == wire.Failed || w.erred {
		return true
	}
	if w.flight.Pending() == 0 {
		t.giveBack(s, exchange.Support)
	}
	return s.caughtUp()
}

// read takes a row that answers any of that.
func (t *textWatch) read(s *Session, answer exchange.Reading, row *wire.Reader) {
	w, base, a := s.w, &s.backend.baseline, s.class.db.Analyzer()
	switch answer {
	case exchange.SeedSown:
		t.sown = true
	case exchange.SeedRestored:
		t.restore = nil
	case exchange.SeedSampled:
		t.gotSample(s, row)
	case exchange.ModulesBeforeText:
		base.prefixes, base.asOf = strings.Fields(string(row.Value())), a.Version()
	case exchange.ModulesAfterText:
		for prefix := range strings.FieldsSeq(string(row.Value())) {
			if t.sown && !t.installs && !slices.Contains(base.prefixes, prefix) && !a.Installs(prefix) {
				w.doubts.LoseTrack()
			}
		}
	}
}

func (t *textWatch) gotSample(s *Session, row *wire.Reader) {
	var sample seed.Sample
	for i := range sample {
		if value := row.Value(); len(value) == 8 {
			sample[i] = math.Float64frombits(binary.BigEndian.Uint64(value))
		}
	}
	if t.owed = false; !t.sown || t.restore != nil { // the text was skipped with the seed, or an earlier sample has told
		return
	}
	w := s.w
	switch found, origin := t.generator.Follow(sample); found {
	case seed.Unchanged:
		return
	case seed.Reseeded:
		if t.restore = &origin; w.epilogue == sent {
			w.epilogue = notSent
		}
	case seed.Spoilt:
		s.doom.Seal(failure.StateLost(replay.UnknownState, "the seed of random(), which dynamic SQL may have set"))
	}
	w.doubts.LoseTrack()
}

// Package textwatch finds out whether hidden text in dynamic SQL has set the seed of random(), or has loaded a library.
//
// No SQL shows a backend's seed, or before PostgreSQL 18 its libraries. So the backend gets a seed of the proxy's ahead of hidden text. Behind it, a sample
// of random() must follow from that seed, and no prefix of settings or file of a library may be new but for the database's own modules. Otherwise the session is pinned.
// The sample has then drawn on the session's seed, which is given back before anything else runs.
package textwatch

import (
	"encoding/binary"
	"math"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/proxy/relay/custom"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/setbatch"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/seed"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

var (
	sqlSow    = session.Own(probe.Sow, exchange.OIDText)
	sqlSample = session.Own(probe.Sample)
	sqlDraw   = session.Own(probe.Draw, exchange.OIDInt8)

	sqlPrefixes, sqlPrefixesAndFiles = session.Own(probe.Modules), session.Own(probe.ModulesAndFiles)
)

func sqlModules(a *effects.Analyzer) *session.Statement {
	if a.ListsLibraries() {
		return sqlPrefixesAndFiles
	}
	return sqlPrefixes
}

// Watch is what an attempt knows of that.
type Watch struct {
	owed      bool // hidden text may have run since the last answer
	lasting   bool // unseen code may run until the end, and is asked about only there
	seeds     bool // so may code that can only set the seed, for which no prefixes are listed
	unsampled bool // that has run since the last sample
	installs  bool // beside that, a statement may have made an extension, whose module the catalog lacks
	offered   bool // the generator's seed has been sent
	sowing    bool // and no error has come since, so another would replace one that the client has set behind it
	sown      bool // the backend has taken it
	generator seed.Generator
	restore   *seed.Origin // the session's seed, until the backend has it again
}

// Baseline is what a backend keeps for it.
type Baseline struct {
	seeds    seed.Source
	prefixes []string
	asOf     effects.Version // of the catalog; zero until it has answered
}

// A Plan is what goes ahead of hidden text.
type Plan struct {
	Modules []uint32           // a function of each library that the backend must load first
	lists   *session.Statement // nil if the baseline is known
}

// Ahead comes before statements that may run hidden text, or with none before the deferred triggers.
// If they only may meet a trigger or a view that no catalog has, lasting spares each of them the questions.
// If a plan is due, Send must follow.
func (t *Watch) Ahead(c *custom.Scope, base *Baseline, stmts []effects.Statement, lasting bool) (p Plan, due bool) {
	a := c.Analyzer
	if c.Pin == session.Unnamed || c.Doubts.Opaque() || effects.AnyOf(stmts, effects.Opaque) || lasting && t.lasting && t.sown {
		return Plan{}, false
	}
	unchecked := (t.owed || t.lasting) && t.sown
	t.owed, t.lasting = t.owed || !lasting, t.lasting || lasting || effects.AnyOf(stmts, effects.Acquires) // a held cursor runs in the commit
	if c.Flags&effects.Opaque != 0 {                                                                       // the session may have a seed by now
		return Plan{}, false
	}
	// A library that is not known may take any prefix, whenever it is first used.
	unknown := c.Backend.UnknownModules(a)
	lists := !unchecked && a.ListsSettings() && (len(unknown) > 0 || base.asOf != a.Version() || c.Flags&effects.Schema != 0)
	if lists {
		p = Plan{unknown, sqlModules(a)}
	}
	return p, true
}

// AheadOfSeed is Ahead for statements that may set the seed, and are trusted to load nothing. The plan is empty.
func (t *Watch) AheadOfSeed(c *custom.Scope, stmts []effects.Statement) (due bool) {
	if !followsSeed(c) || effects.AnyOf(stmts, effects.Opaque) {
		return false
	}
	t.seeds = true
	return !t.sown && !t.sowing
}

// followsSeed is false if the session keeps its backend anyway, and may have a seed of its own there.
func followsSeed(c *custom.Scope) bool {
	return c.Pin != session.Unnamed && !c.Doubts.Opaque() && c.Flags&effects.Opaque == 0
}

// Send carries a plan out, once its modules have been sent.
func (t *Watch) Send(to setbatch.Sender, base *Baseline, p Plan, role exchange.Role) {
	if p.lists != nil {
		to.Ask(p.lists, role, exchange.ModulesBeforeText, "")
	}
	if !t.sown && !t.sowing {
		next := base.seeds.Next()
		t.offered, t.sowing, t.generator = true, true, seed.Sown(next)
		to.Ask(sqlSow, role, exchange.SeedSown, "", asText(next))
	}
}

// NoteError follows one, for which the backend may skip a seed that is on its way.
func (t *Watch) NoteError() { t.sowing = false }

func asText(value float64) []byte { return strconv.AppendFloat(nil, value, 'g', -1, 64) }

// NoteRun follows a statement's Execute, which may come long after its Bind.
func (t *Watch) NoteRun(st *effects.Statement, hidden bool) {
	t.owed = t.owed || hidden && st.Flags&effects.Opaque == 0
	t.unsampled = t.unsampled || t.seeds && (st.MaySeed() || st.Fetches)
	t.installs = t.installs || t.lasting && !hidden && st.Validates && st.RunsCode
}

// Ask sends the questions, if they are owed, and reports whether it has. Nothing of the client's may follow until they are answered.
func (t *Watch) Ask(c *custom.Scope, role exchange.Role, ending bool) bool {
	switch {
	case c.Pin == session.Unnamed, c.Doubts.Opaque():
	case !t.owed && (!ending || !t.lasting):
		return ending && t.Sample(c, role)
	case !t.offered, c.Flags&effects.Opaque != 0, !c.Analyzer.ListsSettings():
		c.Doubts.LoseTrack()
	default:
		c.Sender.Ask(sqlModules(c.Analyzer), role, exchange.ModulesAfterText, "")
		c.Sender.Ask(sqlSample, role, exchange.SeedSampled, "")
		return true
	}
	return false
}

// Unsampled reports whether a request must end with Sample, so that a block's seed is known if its backend is lost.
func (t *Watch) Unsampled() bool { return t.unsampled }

// Sample is Ask for code that can only set the seed.
func (t *Watch) Sample(c *custom.Scope, role exchange.Role) bool {
	asks := t.seeds && followsSeed(c)
	if t.unsampled = false; asks {
		c.Sender.Ask(sqlSample, role, exchange.SeedSampled, "")
	}
	return asks
}

// SendAtEnd is part of the epilogue.
func (t *Watch) SendAtEnd(c *custom.Scope) {
	t.Ask(c, exchange.Epilogue, true)
	t.GiveBack(c, exchange.Epilogue)
}

// GiveBack sends the session's seed, if that is owed.
func (t *Watch) GiveBack(c *custom.Scope, role exchange.Role) {
	if o := t.restore; o != nil {
		c.Sender.Run(sqlSow, role, asText(o.Seed))
		c.Sender.Ask(sqlDraw, role, exchange.SeedRestored, "", binary.BigEndian.AppendUint64(nil, uint64(o.Draws)))
	}
}

// Read takes a row that answers any of that, and returns what has become of the seed.
func (t *Watch) Read(c *custom.Scope, base *Baseline, answer exchange.Reading, row *wire.Reader) (found seed.Finding) {
	a := c.Analyzer
	switch answer {
	case exchange.SeedSown:
		t.sown = true
	case exchange.SeedRestored:
		t.restore = nil
	case exchange.SeedSampled:
		return t.gotSample(c, row)
	case exchange.ModulesBeforeText:
		base.prefixes, base.asOf = strings.Fields(string(row.Value())), a.Version()
	case exchange.ModulesAfterText:
		for prefix := range strings.FieldsSeq(string(row.Value())) {
			if t.sown && !t.installs && !slices.Contains(base.prefixes, prefix) && !a.Installs(prefix) {
				c.Doubts.LoseTrack()
			}
		}
	}
	return seed.Unchanged
}

func (t *Watch) gotSample(c *custom.Scope, row *wire.Reader) seed.Finding {
	var sample seed.Sample
	for i := range sample {
		if value := row.Value(); len(value) == 8 {
			sample[i] = math.Float64frombits(binary.BigEndian.Uint64(value))
		}
	}
	if t.owed = false; !t.sown || t.restore != nil { // the text was skipped with the seed, or an earlier sample has told
		return seed.Unchanged
	}
	found, origin := t.generator.Follow(sample)
	if found == seed.Reseeded {
		t.restore = &origin
	}
	if found != seed.Unchanged {
		c.Doubts.LoseTrack()
	}
	return found
}

// ErrSpoilt ends a session whose seed cannot be given back.
var ErrSpoilt = failure.StateLost(replay.UnknownState, "the seed of random(), which dynamic SQL may have set")

// Idle reports whether it has nothing to ask, and nothing to give back.
func (t *Watch) Idle() bool { return !t.owed && !t.lasting && !t.seeds && t.restore == nil }

// Owes reports whether the session's seed has yet to be given back.
func (t *Watch) Owes() bool { return t.restore != nil }

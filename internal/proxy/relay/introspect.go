package relay

import (
	"encoding/hex"
	"strings"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// A session that looks at itself must see what the proxy keeps for it, and not what its backend happens to have.

// introspective is the needs whose stand-ins are lent here.
const introspective = standbysUse | effects.ResetsUse | effects.Statements | effects.Channels | effects.Sources

// introspection is what an attempt keeps for that.
type introspection struct {
	tallying
	exposed []namedStatement // the session's, when code that may change them was sent; nil once they have been read back

	lastQuery []byte // the start of it, in a transaction that is still open
}

// needsOf sums up statements that are about to run, with what an EXECUTE among them runs.
func (s *Session) needsOf(stmts []effects.Statement) (needs, hidden effects.Needs, flags effects.Flags) {
	for i := range stmts {
		st := &stmts[i]
		if body := s.executes(st); body != nil {
			needs, hidden, flags = needs|body[0].Needs, hidden|body[0].Hidden, flags|body[0].Flags
		}
		if st.Kind != effects.Prepare {
			needs, hidden, flags = needs|st.Needs, hidden|st.Hidden, flags|st.Flags
		}
	}
	return needs, hidden, flags
}

// readyToIntrospect does what is best done before the session takes a backend.
// If it returns false, the session is parked or the request has failed.
func (s *Session) readyToIntrospect(stmts []effects.Statement) bool {
	const counters = standbysUse | effects.ResetsUse | effects.Counters | effects.Flushes
	needs, hidden, _ := s.needsOf(stmts)
	switch {
	case needs|hidden == 0 || s.w.Status() == wire.Failed || s.class.db.Analyzer().Builtin():
		return true
	case hidden&effects.Channels != 0 && s.listening.Any():
		s.refuse(errHiddenChannels)
		return false
	case hidden&effects.Sources != 0 && s.startup.Len() > 0 && !s.class.logins.Private() && !s.wantsPrimaryStatistics():
		s.refuse(errHiddenSources)
		return false
	}
	return (needs|hidden)&counters == 0 || s.gatherCounters(needs, hidden)
}

var errHiddenChannels = failure.Explained(failure.New(failure.CodeUnsupported, "a view or function cannot list or leave the session's channels"),
	"The statement did not run. The proxy listens for the session, on another server connection.",
	"Send UNLISTEN, or call pg_listening_channels(), in the statement itself.")

var errHiddenSources = failure.Explained(failure.New(failure.CodeUnsupported, "a view or function cannot read where the session's settings are from"),
	"The statement did not run. There, source and reset_val in pg_settings are those of a server connection that sessions share.",
	"Read those columns in the statement itself, or accept that connection's with the setting "+probe.StatisticsSetting+" = primary.")

// lendIntrospection gives the stand-ins of these needs what they read.
func (s *Session) lendIntrospection(needs, hidden effects.Needs, flags effects.Flags) {
	if needs|hidden == 0 && flags&effects.Opaque == 0 || s.class.db.Analyzer().Builtin() {
		return
	}
	lend := func(setting string, value any) { s.set(setting, new(string(asJSON(value))), true, exchange.Support) }
	s.lendTally(needs, hidden)
	if flags&effects.Opaque != 0 || hidden&effects.Statements != 0 {
		s.exposeStatements(hidden&effects.Statements != 0, flags&effects.Opaque != 0)
	}
	if needs&effects.Statements != 0 {
		lend(probe.StatementsSetting, s.describeStatements())
	}
	if needs&effects.Channels != 0 {
		lend(probe.ChannelsSetting, s.listening.Describe())
	}
	if needs&effects.Sources != 0 {
		lend(probe.StartupSetting, s.describeStartup())
	}
}

// followIntrospection comes behind statements that have just been sent.
func (s *Session) followIntrospection(stmts []effects.Statement) {
	w := s.w
	if w.Status() == wire.Failed || effects.AnyOf(stmts, effects.CopyIn|effects.Unparsed) {
		return
	}
	s.followCounters(stmts)
	if w.inBlock() || !w.Script.Active() && !effects.AnyOf(stmts, effects.OwnTransaction) {
		s.askWhatTextHolds()
	}
	if !w.inBlock() && w.Script.Active() {
		return // the epilogue is next
	}
	if s.relistStatements(exchange.Support); w.holdings.text.watch.ask(s, exchange.Support, false) || w.exposed != nil {
		s.caughtUp()
	}
}

// inHex is for text in the client's encoding, which JSON cannot hold.
func inHex[T string | []byte](text T) string { return hex.EncodeToString([]byte(text)) }

func (s *Session) describeStartup() map[string]*string {
	startup := map[string]*string{}
	for name, value := range s.startup.All() {
		now, _ := s.settings.Get(name)
		for _, reported := range session.ParseTime {
			if strings.EqualFold(name, reported) && now == s.greeted.Get(reported) {
				now = value // a RESET has left it in the server's spelling
			}
		}
		if startup[name] = nil; now != value || s.w.delta.Stands(session.Changed, name) {
			startup[name] = &value
		}
	}
	return startup
}

package relay

import (
	"encoding/binary"
	"regexp"
	"slices"
	"strconv"
	"time"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/listen"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// Some views and functions would answer for the backend, where the client asks about its session. They are
// replaced in the client's text, and what the replacements read is lent as settings local to the transaction.

var (
	sqlForgetActivity = session.Own(probe.ForgetActivity)
	sqlOwners         = session.Own(probe.Owners, exchange.OIDText, exchange.OIDText)
	sqlActivity       = session.Own(probe.Activity, exchange.OIDBytea)
)

const (
	aboutPIDs   = effects.OwnPID | effects.Owners | effects.Activity | effects.Signals
	needsCensus = effects.Owners | effects.Activity | effects.Signals
)

// lending is what an attempt has been lent.
type lending struct {
	census    *control.Census // for the next statement
	targets   *targets
	signed    listen.Signature // see signNotifications
	permitted time.Duration    // until when; see permitAlterSystem
	alteredIn uint64           // the epoch of an ALTER SYSTEM that is not known to be carried
}

// met returns the needs that the proxy meets for the session.
func (s *Session) met() effects.Needs {
	kind, has := s.settings.Get(probe.PIDsSetting)
	if !has {
		kind, _ = s.class.logins.DefaultOf(probe.PIDsSetting)
	}
	if kind == "backend" {
		return effects.ConstantNeeds&^aboutPIDs | introspective
	}
	return effects.ConstantNeeds | aboutPIDs | introspective
}

// rewrite returns the text with stand-ins, or nil if it needs none.
func (s *Session) rewrite(text []byte, stmts []effects.Statement) *effects.Rewritten {
	if !readsSequence(stmts) && !slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Needs != 0 }) {
		return nil
	}
	met := s.met() | effects.ComputedNames
	if s.class.db.Analyzer().Builtin() {
		met &= effects.OwnPID
	}
	return effects.Rewrite(text, s.told.Lexing, stmts, met, s.key.PID, s.class.db.Analyzer().Shadowed(s.searchPath())...)
}

// lendNeeds comes between enter and the statements. bind is their Bind, if they
// have one. If it returns false, the session is parked or the request has failed.
func (s *Session) lendNeeds(stmts []effects.Statement, bind []byte) bool {
	if s.w.Status() == wire.Failed {
		return true
	}
	needs, hidden, flags := s.needsOf(stmts)
	if needs&effects.SpoilsSettings != 0 {
		s.refuse(errSpoilsSettings)
		return false
	}
	if needs&effects.OwnDirectory != 0 && s.r.nodesShareFiles() {
		s.refuse(errSharedDirectory)
		return false
	}
	if (needs|hidden)&effects.AltersSystem != 0 {
		if bind == nil && !s.permitAlterSystem() {
			return false
		}
		s.w.alteredIn = s.backend.id.Epoch
	}
	if len(s.sequences) > 0 && !s.holdsTrapped(stmts) || needs|hidden != 0 && !s.lendPIDs(stmts, bind, needs, hidden, flags) {
		return false
	}
	// Those wait until all that was sent is answered, so a step that runs again must not have sent this.
	s.readyForText(stmts, bind)
	if s.lendIntrospection(needs, hidden, flags); slices.ContainsFunc(stmts, func(st effects.Statement) bool { return st.Unseen }) {
		s.exposeStatements(false, false) // it may name one of another session's
	}
	if (bind == nil || len(bind) > 0) && s.class.db.OwesProof(stmts) && !s.provesAhead(stmts) {
		s.proveProxy(exchange.Support)
	}
	if needs&effects.ComputedNames != 0 && (bind == nil || len(bind) > 0) {
		s.customs().LendHidden(stmts, bind)
	}
	if len(stmts) == 1 {
		s.lendSequences(s.executes(&stmts[0]))
	}
	s.barPrepare(stmts)
	s.namePreparer(stmts)
	if s.lendSequences(stmts); len(stmts) == 1 && stmts[0].Kind == effects.Plain {
		s.noteBoundDraws(&stmts[0], bind)
	}
	return true
}

func (s *Session) lendPIDs(stmts []effects.Statement, bind []byte, needs, hidden effects.Needs, flags effects.Flags) bool {
	w := s.w
	if flags&(effects.OwnTransaction|effects.Unparsed) == effects.OwnTransaction && !w.inBlock() && len(stmts) == 1 {
		needs, hidden = needs&effects.OwnPID, hidden&^effects.Notifies // it must come first in its transaction
	}
	met := s.met()
	needs, hidden = needs&met, hidden&met
	switch {
	case hidden&effects.Signals != 0:
		s.refuse(errStoredSignal)
		return false
	case hidden&effects.OwnPID != 0 && needs&effects.PIDSetting == 0:
		s.refuse(errStoredPID)
		return false
	case hidden&effects.Owners != 0 && needs&effects.Signals == 0 && !s.namesNoSession(bind),
		needs&needsCensus != 0 && !s.lendCensus(needs):
		return false
	}
	if needs&effects.PIDSetting != 0 {
		s.set(probe.PIDSetting, new(strconv.Itoa(int(s.key.PID))), true, exchange.Support)
	}
	if needs&effects.Notifies != 0 || hidden&effects.Notifies != 0 && s.listening.Any() {
		s.signNotifications(stmts)
	}
	return true
}

const useBackendPIDs = `With the setting ` + probe.PIDsSetting + ` = backend, a session gets the server's own PIDs.`

var (
	errStoredPID = failure.Explained(failure.New(failure.CodeUnsupported, "pg_backend_pid() cannot give the session's PID within a function, view, default or trigger, or beside one that lists processes"),
		"The statement did not run. It would get the PID of a server process that sessions share.",
		`Pass the PID as an argument, or have that code read current_setting('`+probe.PIDSetting+`'). `+useBackendPIDs)
	errStoredSignal = failure.Explained(failure.New(failure.CodeUnsupported, "pg_cancel_backend and pg_terminate_backend must be called by the statement itself, with unnamed arguments"),
		"The statement did not run. From a function, view or DO block, a signal could reach another client's statement.", useBackendPIDs)
	errStoredLookup = failure.Explained(failure.New(failure.CodeUnsupported, "a session's PID cannot be looked up within a function or view"),
		"The statement did not run. There, pg_stat_activity and pg_locks list the server's processes, which sessions share.",
		"Read them in the statement itself.")
)

// takeCensus returns the fleet's answer, or nil if the session is parked or the request has failed.
func (s *Session) takeCensus(q control.Question) *control.Census {
	r, w := s.r, s.w
	if c := w.census; c != nil {
		w.census = nil
		return c
	}
	if !s.caughtUp() {
		return nil
	}
	waiting := s.park(forTask)
	r.world.Census(q, func(c *control.Census, err error) {
		switch r.now = r.world.Now(); {
		case !waiting.valid():
		case err != nil:
			s.wakeToRefuse(failure.Explained(failure.New(failure.CodeNotRunnable, "cannot list the sessions of all proxies"), "The statement did not run: "+err.Error()+".", "Try again."))
		case q.Activity && c.Sessions > control.MaxActivity:
			s.wakeToRefuse(failure.Explained(failure.Limit("the number of sessions in pg_stat_activity", control.MaxActivity), "", useBackendPIDs))
		default:
			w.census = c
			s.wake()
		}
	})
	return nil
}

func (s *Session) lendCensus(needs effects.Needs) bool {
	b, builtin := s.backend, s.class.db.Analyzer().Builtin()
	q := control.Question{Node: b.id.Node, Activity: needs&effects.Activity != 0, ASCII: s.told.Get("server_encoding") != "UTF8"}
	if needs&effects.Signals != 0 {
		q.To = 1<<32 - 1
	}
	c := s.takeCensus(q)
	if c == nil {
		return false
	}
	others := slices.DeleteFunc(c.Owners, func(o control.Owner) bool { return o.Backend == b.id.PID })
	c.Owners = append(others, control.Owner{Backend: b.id.PID, Session: s.key.PID, Sure: true})
	switch {
	case needs&effects.Owners == 0:
	case builtin:
		s.set(probe.OwnersSetting, new(string(asJSON(c.Owners))), true, exchange.Support)
		s.set(probe.ActivitySetting, new(string(c.Activity)), true, exchange.Support)
	default:
		s.run(sqlForgetActivity, exchange.Support)
		if s.run(sqlOwners, exchange.Support, asJSON(c.Owners), []byte(c.Began.UTC().Format(time.RFC3339Nano))); q.Activity {
			s.run(sqlActivity, exchange.Support, c.Activity)
		}
	}
	if c.Activity, s.r.scratch = nil, small(s.r.scratch); needs&effects.Signals != 0 {
		s.lendTargets(c, builtin)
	}
	return true
}

var tenDigits = regexp.MustCompile(`\b1\d{9}\b`)

// namesNoSession refuses a statement that has a session's PID among its constants or
// parameters, since its stored code would look for that among the backends and find nothing.
func (s *Session) namesNoSession(bind []byte) bool {
	var numbers []uint32
	add := func(n uint64) {
		if n >= lowestPID && n <= highestPID {
			numbers = append(numbers, uint32(n))
		}
	}
	for _, text := range [][]byte{s.w.running(), bind} {
		for _, digits := range tenDigits.FindAll(text, -1) {
			n, _ := strconv.ParseUint(string(digits), 10, 64)
			add(n)
		}
	}
	if bind != nil {
		values := exchange.Parameters(bind)
		for range values.Uint16() {
			if value := values.Value(); len(value) == 4 || len(value) == 8 {
				add(uint64(binary.BigEndian.Uint32(value[len(value)-4:])))
			}
		}
	}
	if numbers == nil {
		return true
	}
	c := s.takeCensus(control.Question{From: slices.Min(numbers), To: slices.Max(numbers)})
	if c != nil && slices.ContainsFunc(numbers, func(n uint32) bool { _, listed := c.UserOf[n]; return listed }) {
		s.refuse(errStoredLookup)
		return false
	}
	return c != nil
}

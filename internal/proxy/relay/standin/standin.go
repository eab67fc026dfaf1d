// Package standin decides what a statement that asks about its own session is given.
//
// Some views and functions would answer for the backend, where the client asks about its session. They are
// replaced in the client's text, and what the replacements read is lent as settings local to the transaction.
package standin

import (
	"slices"
	"strings"
	"time"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/login"
	"holdfast/internal/proxy/relay/tally"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

var (
	sqlForgetActivity = session.Own(probe.ForgetActivity)
	sqlOwners         = session.Own(probe.Owners, exchange.OIDText, exchange.OIDText)
	sqlActivity       = session.Own(probe.Activity, exchange.OIDBytea)
)

// Sets of needs.
const (
	aboutPIDs   = effects.OwnPID | effects.Address | effects.Owners | effects.Activity | effects.Signals
	NeedsCensus = effects.Owners | effects.Activity | effects.Signals
)

// Introspective is the needs whose stand-ins read what the proxy keeps for the session.
const Introspective = tally.StandbysUse | effects.ResetsUse | effects.Statements | effects.Channels | effects.Sources

// ErrHiddenChannels is for stored code that asks about a listener's channels.
var ErrHiddenChannels = failure.Explained(failure.New(failure.CodeUnsupported, "a view or function cannot list or leave the session's channels"),
	"The statement did not run. The proxy listens for the session, on another server connection.",
	"Send UNLISTEN, or call pg_listening_channels(), in the statement itself.")

// ErrHiddenSources is for stored code that asks about settings of the startup packet.
var ErrHiddenSources = failure.Explained(failure.New(failure.CodeUnsupported, "a view or function cannot read where the session's settings are from"),
	"The statement did not run. There, source and reset_val in pg_settings are those of a server connection that sessions share.",
	"Read those columns in the statement itself, or accept that connection's with the setting "+probe.StatisticsSetting+" = primary.")

const useBackendPIDs = `With the setting ` + probe.PIDsSetting + ` = backend, a session gets the server's own PIDs.`

var (
	errStoredPID = failure.Explained(failure.New(failure.CodeUnsupported, "pg_backend_pid() cannot give the session's PID within a function, view, default or trigger, or beside one that lists processes"),
		"The statement did not run. It would get the PID of a server process that sessions share.",
		`Pass the PID as an argument, or have that code read current_setting('`+probe.PIDSetting+`'). `+useBackendPIDs)
	errStoredSignal = failure.Explained(failure.New(failure.CodeUnsupported, "pg_cancel_backend and pg_terminate_backend must be called by the statement itself, with unnamed arguments"),
		"The statement did not run. From a function, view or DO block, a signal could reach another client's statement.", useBackendPIDs)
	// ErrStoredLookup is for a statement that NamesSession.
	ErrStoredLookup = failure.Explained(failure.New(failure.CodeUnsupported, "a session's PID cannot be looked up within a function or view"),
		"The statement did not run. There, pg_stat_activity and pg_locks list the server's processes, which sessions share.",
		"Read them in the statement itself.")
)

// Met returns the needs that the proxy meets for a session with that value of probe.PIDsSetting.
func Met(kind string) effects.Needs {
	if kind == "backend" {
		return effects.ConstantNeeds&^aboutPIDs | Introspective
	}
	return effects.ConstantNeeds | aboutPIDs | Introspective
}

// Refusal returns the error for needs about PIDs that are hidden in stored code, where no stand-in can meet them.
func Refusal(needs, hidden effects.Needs) *wire.Error {
	switch {
	case hidden&effects.Signals != 0:
		return errStoredSignal
	case hidden&effects.OwnPID != 0 && needs&effects.PIDSetting == 0:
		return errStoredPID
	}
	return nil
}

// Question asks the fleet what a statement with those needs is to be lent on that node.
func Question(needs effects.Needs, node, serverEncoding string) control.Question {
	q := control.Question{Node: node, Activity: needs&effects.Activity != 0, ASCII: serverEncoding != "UTF8"}
	if needs&effects.Signals != 0 {
		q.To = 1<<32 - 1
	}
	return q
}

// CheckCensus returns the statement's error if the answer will not do.
func CheckCensus(q *control.Question, c *control.Census, err error) *wire.Error {
	switch {
	case err != nil:
		return failure.Explained(failure.New(failure.CodeNotRunnable, "cannot list the sessions of all proxies"), "The statement did not run: "+err.Error()+".", "Try again.")
	case q.Activity && c.Sessions > control.MaxActivity:
		return failure.Explained(failure.Limit("the number of sessions in pg_stat_activity", control.MaxActivity), "", useBackendPIDs)
	}
	return nil
}

// LendCensus gives one to a statement with those needs. self is its own backend and session, whatever the census says of that.
func LendCensus(to exchange.Sender, c *control.Census, needs effects.Needs, self control.Owner, builtin bool) {
	c.Owners = append(slices.DeleteFunc(c.Owners, func(o control.Owner) bool { return o.Backend == self.Backend }), self)
	switch {
	case needs&effects.Owners == 0:
	case builtin:
		to.Lend(probe.OwnersSetting, string(exchange.JSON(c.Owners)), exchange.Support)
		to.Lend(probe.ActivitySetting, string(c.Activity), exchange.Support)
	default:
		to.Run(sqlForgetActivity, exchange.Support)
		if to.Run(sqlOwners, exchange.Support, exchange.JSON(c.Owners), []byte(c.Began.UTC().Format(time.RFC3339Nano))); needs&effects.Activity != 0 {
			to.Run(sqlActivity, exchange.Support, c.Activity)
		}
	}
}

// NamesSession reports whether one of a statement's numbers is a session's PID.
func NamesSession(c *control.Census, numbers []uint32) bool {
	return slices.ContainsFunc(numbers, func(n uint32) bool { _, listed := c.UserOf[n]; return listed })
}

// Startup is the value of probe.StartupSetting: each setting of the startup packet, with its value there if the session has changed it.
func Startup(first, settings *session.Settings, greeted *session.Parameters, delta *session.Delta) map[string]*string {
	startup := map[string]*string{}
	for name, value := range first.All() {
		now, _ := settings.Get(name)
		for _, reported := range session.ParseTime {
			if strings.EqualFold(name, reported) && now == greeted.Get(reported) {
				now = value // a RESET has left it in the server's spelling
			}
		}
		if startup[name] = nil; now != value || delta.Stands(session.Changed, name) {
			startup[name] = &value
		}
	}
	return startup
}

// MetFor is Met for a session with those settings.
func MetFor(settings *session.Settings, logins *login.Class) effects.Needs {
	kind, has := settings.Get(probe.PIDsSetting)
	if !has {
		kind, _ = logins.DefaultOf(probe.PIDsSetting)
	}
	return Met(kind)
}

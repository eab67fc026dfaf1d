// Package tally makes the statistics that a session reads count what every server has served.
//
// A server counts the reads that it has served, and a backend publishes its counts
// up to ten seconds late. So before a statement reads statistics, the idle backends
// publish theirs, and the standbys' are fetched for its stand-ins to add.
package tally

import (
	"bytes"
	"cmp"
	"strconv"
	"time"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

const (
	// StandbysUse is the needs that the standbys' counters add to.
	StandbysUse = effects.ObjectUse | effects.DatabaseUse
	// flushPatience is the longest wait for backends to publish, which a frozen server never would.
	flushPatience = 250 * time.Millisecond
	// flushEvery is how often a busy backend publishes by itself.
	flushEvery = time.Second
)

// Flush has a backend publish its counts. Resets lists what its transaction has reset.
var (
	Flush  = wire.AppendText(nil, wire.Query, probe.FlushCounters)
	Resets = session.Own(probe.Resets)
)

// Standby is a node other than the primary.
type Standby struct {
	Name   string
	Serves bool // it takes reads at present
}

// Gathered is what a transaction has gathered. Like the server's own counters, it stands until the transaction asks for new ones.
type Gathered struct {
	flushFrom time.Duration
	flushed   bool
	tallied   effects.Needs
	tally     string
	untallied *wire.Error
}

const readEachServer = "Connect to each server, or SET " + probe.StatisticsSetting + " = primary for that server's alone."

var errHidden = failure.Explained(failure.New(failure.CodeUnsupported, "a view or function cannot be given the standbys' statistics"),
	"It would count only the reads that the primary has served, and an index that is in use could look unused.",
	"Name the statistics view in the statement itself. "+readEachServer)

var warnPrimaryAlone = failure.WithSeverity(wire.SeverityWarning, failure.Explained(failure.New(failure.CodeWarning, "these statistics lack the reads that the standbys have served"), "", readEachServer))

func errUntallied(node string, err error) *wire.Error {
	return failure.Explained(failure.New(failure.CodeNotRunnable, "the statistics of standby %s cannot be read", node), err.Error(), "Try again. "+readEachServer)
}

func warnUntallied(node string) *wire.Error {
	return failure.WithSeverity(wire.SeverityWarning, failure.New(failure.CodeWarning, "these statistics lack the reads of standby %s, which does not answer", node))
}

// WantsFlush reports whether statements with those needs must wait for the backends to publish. The session began at since, and they
// were last told to at flushedAt. The estimates of rows are read often, and by some applications for every page, so for those a recent time will do.
func (g *Gathered) WantsFlush(needs effects.Needs, since, flushedAt, now time.Duration) bool {
	recent := needs&(StandbysUse|effects.ResetsUse|effects.Flushes) == 0 && g.flushFrom == 0 && flushedAt > max(since, now-flushEvery)
	return !g.flushed && !recent
}

// FlushFrom returns when that wait began, and whether it begins now.
func (g *Gathered) FlushFrom(now time.Duration) (_ time.Duration, begins bool) {
	if begins = g.flushFrom == 0; begins {
		g.flushFrom = now
	}
	return g.flushFrom, begins
}

// Impatient reports whether it has lasted too long.
func (g *Gathered) Impatient(now time.Duration) bool { return now-g.flushFrom > flushPatience }

// Flushed ends it. It returns those of the needs for which the standbys have yet to be asked, and the error if they have been in vain.
func (g *Gathered) Flushed(needs effects.Needs) (missing effects.Needs, _ *wire.Error) {
	g.flushed = true
	return needs & StandbysUse &^ g.tallied, g.untallied
}

// Failed takes the failure of a standby as it stands now, and returns a warning if the statement may go on.
// One that is down may stay so for days, and most often has lost its counters. Monitoring must go on.
func (g *Gathered) Failed(s Standby, err error) (warning *wire.Error) {
	if !s.Serves {
		return warnUntallied(s.Name)
	}
	g.untallied = errUntallied(s.Name, err)
	return nil
}

// Got takes the sum of the others' answers, which may have the counters of objects.
func (g *Gathered) Got(sum string, objects bool) {
	if g.untallied != nil {
		return
	}
	if g.tally, g.tallied = sum, effects.DatabaseUse; objects {
		g.tallied = StandbysUse
	}
}

// Lend gives the sum to statements with those needs.
func (g *Gathered) Lend(to exchange.Sender, needs effects.Needs) {
	if needs&StandbysUse != 0 {
		to.Lend(probe.TallySetting, cmp.Or(g.tally, "{}"), exchange.Support)
	}
}

// Follow comes behind statements with those needs, which may have reset counters, or asked for new ones.
func (g *Gathered) Follow(needs effects.Needs) {
	if needs&(effects.ResetsUse|effects.Flushes|effects.ClearsCounters) != 0 {
		*g = Gathered{}
	}
}

// ResetsIn reads the row of Resets as a request to the standbys.
func ResetsIn(row *wire.Reader, database string) control.TallyRequest {
	oids := func() (list []uint32) {
		for field := range bytes.SplitSeq(row.Value(), []byte(",")) {
			if oid, err := strconv.ParseUint(string(field), 10, 32); err == nil {
				list = append(list, uint32(oid))
			}
		}
		return list
	}
	return control.TallyRequest{Database: database, ResetAll: len(oids()) > 0, ResetRelations: oids(), ResetFunctions: oids()}
}

// Scope is whose counters a session is to read.
type Scope struct {
	Nodes        int
	ReplicaReads bool
	PrimaryOnly  bool // by probe.StatisticsSetting
}

// standbysRead reports whether its statistics should have reads that the primary has not counted.
func (s Scope) standbysRead() bool { return s.Nodes > 1 && s.ReplicaReads && !s.PrimaryOnly }

// Admit returns the needs that must be met, or an error if stored code has one that no stand-in can meet.
func (s Scope) Admit(needs, hidden effects.Needs) (effects.Needs, *wire.Error) {
	if hidden&effects.ObjectUse != 0 && s.standbysRead() {
		return 0, errHidden
	}
	if s.Nodes < 2 || s.PrimaryOnly {
		needs &^= StandbysUse
	}
	return needs, nil
}

// Warning is for stored code that reads other counters. Those cannot be met either, but tools that poll them must go on working.
func (s Scope) Warning(hidden effects.Needs) *wire.Error {
	if hidden&(effects.ServerUse|effects.DatabaseUse) != 0 && s.standbysRead() {
		return warnPrimaryAlone
	}
	return nil
}

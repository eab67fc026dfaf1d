// Package eager picks those of a session's settings that its backend must always have, and identifies them for each cache that depends on some.
//
// A backend gets all of its session's settings. If those are very many, a statement that runs no code of a user's gets only
// the custom ones that it names, or that any object of the database reads. A backend never keeps another session's value.
package eager

import (
	"math/bits"
	"slices"
	"strings"
	"time"

	"holdfast/internal/proxy/relay/block"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/reuse"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

// Settings is the settings that a backend must have for any statement. Only Of and Agree change it, and the zero value is outdated.
type Settings struct {
	session.Settings
	Analyzer    *effects.Analyzer // by whose word the others can wait
	IdleTimeout time.Duration
	Context     uint64 // identifies those that can affect how text is parsed
	Planned     uint64 // and those that a plan may hold
	Storing     uint64 // see hashStoring
	Aspects     reuse.Aspects
	agreed      uint64 // identifies a backend's parameters and the client's that differed only by these
	Schemas     uint32 // identifies the search path, as far as it names schemas that exist
	Isolation   effects.Isolation
}

// Outdate follows a change of the session's settings.
func (e *Settings) Outdate() { *e = Settings{} }

// Of makes them those among all of a session's. idle is its idle_session_timeout, if that is valid.
func (e *Settings) Of(all *session.Settings, a *effects.Analyzer, idle time.Duration) {
	eager := all.Only(func(name string) bool {
		if name == control.IdleSessionTimeout {
			return idle == 0 // the proxy keeps a valid one, and a backend must not
		}
		return !strings.Contains(name, ".") || !a.Inert(name)
	})
	eager.Pack()
	// The server plans a statement again if the path leads to other schemas than
	// last time. So sessions share statements when theirs lead to the same.
	parsing, schemas := eager.Only(outline.AffectsParsing), uint64(0)
	if path, has := parsing.Get("search_path"); has {
		path = a.KnownSchemas(path)
		parsing.Set("search_path", path)
		schemas = session.HashPair("search_path", path)
	}
	*e = Settings{Settings: eager, Analyzer: a, IdleTimeout: idle, Context: parsing.Hash(), Planned: hashPlanned(&eager, a), Aspects: reuse.HashAspects(&eager, a), Schemas: uint32(schemas)}
	e.Storing = hashStoring(&eager)
	if level, has := eager.Get("default_transaction_isolation"); has && block.IsSnapshot(level) {
		e.Isolation = effects.Snapshot
	} else if has {
		e.Isolation = effects.ReadCommitted
	}
}

// Agree returns what a backend would have reported, had it kept those that it has borrowed, or nil if the client has been told just that.
func (e *Settings) Agree(told *session.Parameters, reported *session.Settings, reportedHash uint64) *session.Parameters {
	both := told.Hash ^ bits.RotateLeft64(reportedHash, 1)
	if e.agreed == both {
		return nil
	}
	params := told.Updated(reported, func(reported string) bool {
		for name := range e.All() {
			if strings.EqualFold(name, reported) || name == "role" && reported == "is_superuser" {
				return false
			}
		}
		return true
	})
	if params == nil {
		e.agreed = both
	}
	return params
}

// IsStoring reports whether a setting may be one of probe.StoringSettings. An empty name stands for any.
func IsStoring(name string) bool { return name == "" || slices.Contains(probe.StoringSettings, name) }

// hashStoring identifies a session's own values.
func hashStoring(settings *session.Settings) (hash uint64) {
	for name, value := range settings.All() {
		if IsStoring(name) {
			hash += session.HashPair(name, value)
		}
	}
	return hash | 1
}

func hashPlanned(settings *session.Settings, a *effects.Analyzer) (hash uint64) {
	for name, value := range settings.All() {
		if outline.PlanMayHold(name, a) {
			hash += session.HashPair(name, value)
		}
	}
	return hash
}

// DefaultsToSnapshot reports whether the session's transactions are repeatable
// read or serializable unless they say otherwise, given whether the server's are.
func (e *Settings) DefaultsToSnapshot(server bool) bool {
	if level := e.Isolation; level != effects.DefaultIsolation {
		return level == effects.Snapshot
	}
	return server
}

// Package config has the settings of a relay, so that its packages can be given them.
package config

import (
	"cmp"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/memory"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/control"
)

// Config is the relay's settings. Sizes are in bytes.
type Config struct {
	Proxy     uint32            // see control.ProxyNumber; it must never change
	AuthorKey control.AuthorKey // nor must this

	DrawPID  func(n uint32) uint32 // in place of rand.Uint32N, for a simulation that must repeat; or nil
	FullPath bool                  // no check is left out for an ordinary statement, so that a simulation can compare

	Zone                string // whose replicas are preferred, if any
	ReplicaReads        bool
	AlwaysDelegates     bool // replicas answer reads in blocks also where that does not pay
	ServesFew           bool // the primary answers the short reads of a few clients, beside writes
	RetakeUnprovenLocks bool
	SessionConsistency  bool          // a read need only see its own session's commits
	ReplicaWait         time.Duration // for a replica to catch up, before the primary serves a read
	StackDepth          int           // reads, or writes, that may share a backend at once

	Hold         time.Duration // the longest wait for a primary
	QueueTimeout time.Duration // the longest wait for a backend

	Aliases map[string]string // the database that each leads to

	Quotas pool.Rules // a session has the first that matches

	MaxClients        int
	MaxMessage        int
	MaxSettings       int // in one session
	MaxStatements     int // in one session
	BackendStatements int // prepared on one backend
	MaxJournal        int // for one transaction
	MaxJournals       int // for all together
	MaxMemory         int
}

// Database returns the one that a name leads to.
func (c *Config) Database(name string) string { return cmp.Or(c.Aliases[name], name) }

// JournalCaps bounds the input that is kept for replays.
func (c *Config) JournalCaps() replay.Caps {
	return replay.Caps{Each: c.MaxJournal, All: min(c.MaxJournals, memory.ForJournals(c.MaxMemory))}
}

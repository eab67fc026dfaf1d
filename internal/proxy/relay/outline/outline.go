// Package outline is what the rules on settings and on the reuse of backends are told of a transaction, and
// what they all read in a statement and its Bind. It decides nothing, and keeps nothing.
package outline

import (
	"time"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// Txn is a session's transaction as it stands. It is made for one question, and is not kept.
type Txn struct {
	Analyzer *effects.Analyzer
	Query    *effects.Query    // the latest
	Settings *session.Settings // the session's, as of its last transaction's end
	Startup  *session.Settings // what RESET returns to
	Delta    *session.Delta
	Source   Source
	Now      time.Duration
	Flags    effects.Flags // of all its statements
	Pin      session.Holdings

	Greeted       bool // the client has logged in
	Started       bool // the backend has been sent something of it
	Executed      bool // a statement has been bound
	Block         bool // the client has begun one
	InBlock       bool // the client or the proxy has
	Failed        bool // and it has failed
	Simple        bool // the request is a Query
	Read          bool
	Replica       bool
	Stale         bool // its statements were judged by a catalog that may be outdated
	Snapshot      bool // it is repeatable read or serializable
	SnapshotTaken bool // by a statement, so that a query of the proxy's changes nothing
	Queried       bool // its client has sent a statement for which the server takes the snapshot
}

// Source answers what is too costly to find out ahead of each question.
type Source interface {
	// Prepared returns what SQL's EXECUTE of that name runs.
	Prepared(name string) []effects.Statement
	// Unseen reports whether a statement may run code that its analysis does not cover.
	Unseen(st *effects.Statement) bool
	// Skips reports whether a statement will not run.
	Skips(st *effects.Statement) bool
	// Running returns the text at the cursor.
	Running() []byte
	// Lexing returns how the server now reads the client's text.
	Lexing() effects.Lexing
	// Movable reports whether the transaction may start over on another backend.
	Movable() bool
	// LoginValue returns the value with which the session's backends log in.
	LoginValue(name string) (string, bool)
}

// Executes returns what a statement runs, if it is SQL's EXECUTE.
func (t *Txn) Executes(st *effects.Statement) []effects.Statement {
	if st.Kind != effects.Execute {
		return nil
	}
	return t.Source.Prepared(st.Name)
}

// Standing returns the value of a setting with which the transaction began.
func (t *Txn) Standing(name string) string {
	value, has := t.Settings.Get(name)
	if !has {
		value, _ = t.Source.LoginValue(name)
	}
	return value
}

// SettingName returns the name of a setting, which may be a bound value.
func (t *Txn) SettingName(set effects.Setting, bind []byte) (name string, known bool) {
	if set.Param == 0 {
		return set.Name, true
	}
	if len(bind) == 0 {
		return "", bind != nil
	}
	value, _ := exchange.BoundValue(bind, set.Param)
	if !effects.IsASCII(value) && !t.Source.Lexing().Verbatim {
		return "", false // a name is kept in the database's encoding
	}
	return set.Prefix + effects.LowerASCII(string(value)), true
}

// HasChanged reports whether the transaction may have given a setting another value. RESET ALL leaves one that the session has not made.
func (t *Txn) HasChanged(name string) bool {
	return t.Delta.Has(session.Changed, name) || t.Delta.Any(session.ResetAll) && t.Settings.Has(name)
}

// Unbounded is false for a statement that is unseen only because its code computes names or constants.
// Its analysis then has every object that those could be.
func (t *Txn) Unbounded(st *effects.Statement) bool {
	asWritten := *st
	asWritten.Unseen = false
	return st.Traits&effects.Unread != 0 || t.Stale || t.Source.Unseen(&asWritten)
}

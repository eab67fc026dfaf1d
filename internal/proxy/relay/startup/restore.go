package startup

import (
	"slices"

	"holdfast/internal/proxy/relay/commit"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/setbatch"
	"holdfast/internal/proxy/relay/settings"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// The proxy follows a RESET with the value from the startup packet. A query would take the snapshot, which the
// client's RESET has not. So SET does it, unless that would spell the value otherwise, or put a custom
// setting's in a statement's text: it may be a secret. If the client could tell that a query has done it instead, the
// transaction starts over on backends that log in with the value. If it could not start over, the value is put back with its first query.
// A rollback to a savepoint from before that makes it due again.

// Restoration is what an attempt knows of that.
type Restoration struct {
	queried  bool           // its client has sent a statement for which the server takes the snapshot
	early    []string       // the settings that a query has put back before that
	putOff   []startupValue // and those that are still to be put back
	putOffAt []putOffAt     // the same, at the savepoints that had some
}

// Query follows a statement for which the server takes the snapshot.
func (r *Restoration) Query() { r.queried = true }

// Queried reports whether there has been one.
func (r *Restoration) Queried() bool { return r.queried }

// Owes reports whether a value has been put off.
func (r *Restoration) Owes() bool { return r.putOff != nil }

// Reset is the circumstances of a RESET.
type Reset struct {
	Logins       *session.Settings // what the backend has logged in with, of the startup packet
	Last         bool              // it ends a Query
	MayStartOver bool
	// Command returns the statement for a text that backends may keep.
	Command func(text []byte) *session.Statement
	// Nothing is an empty statement.
	Nothing *session.Statement
}

// Restore follows a statement that Undoes the startup packet, with the values from that.
func (r *Restoration) Restore(c *settings.Scope, st *effects.Statement, at Reset) {
	for name, value := range c.Startup.All() {
		i := slices.IndexFunc(st.Sets, func(set effects.Setting) bool { return set.Reset && set.Name == name })
		if i >= 0 {
			r.setAgain(c, name, value, st.Sets[i].Local, at)
		} else if st.Flags&effects.ResetsAll != 0 && !session.Identity(name) {
			r.setAgain(c, name, value, false, at)
			c.Delta.Add(session.Assigned, name)
		}
	}
}

// setAgain puts one value back.
func (r *Restoration) setAgain(c *settings.Scope, name, value string, local bool, at Reset) {
	if logsInWith(at.Logins, name, value) {
		return // the backend has gone back to it
	}
	if c.SnapshotTaken || !c.Block && at.Last || c.Analyzer.Builtin() {
		c.Set(name, &value, local, exchange.Support)
		return
	}
	command, exact := setCommand(name, value, local)
	mayWait := !r.queried && !at.MayStartOver && (c.Block || c.Snapshot)
	switch secret := outline.IsCustom(name) && !c.Analyzer.OfModule(name); {
	case exact && !outline.IsCustom(name):
		c.Sender.Run(at.Command(command), exchange.Support)
	case mayWait && secret && c.Block:
		r.putOff = append(r.putOff, startupValue{name: name, value: value, local: local})
	case mayWait && !secret && command != nil:
		c.Backend.Define(name)
		c.Sender.Run(&session.Statement{Text: command, Types: []byte{0, 0}}, exchange.Support) // which no backend keeps
		c.Sender.Run(at.Nothing, exchange.Support)                                             // and pg_stat_activity does not go on showing
	default:
		c.Set(name, &value, local, exchange.Support)
		r.noteEarly(name)
	}
}

// PutBackBefore sends what has been put off, unless the statements can do without it. A mere Parse need not take the snapshot.
func (r *Restoration) PutBackBefore(c *settings.Scope, stmts []effects.Statement, onlyParsed bool) {
	switch {
	case c.Failed:
		r.putOff = nil // any rollback goes by putOffAt
	case slices.ContainsFunc(stmts, func(st effects.Statement) bool { return !r.mayOvertake(&st, onlyParsed) }):
		if !effects.AnyQuery(stmts) {
			for _, v := range r.putOff {
				r.noteEarly(v.name)
			}
		}
		r.PutBack(c)
	}
}

// PutBack sends it in any case, by a query.
func (r *Restoration) PutBack(c *settings.Scope) {
	for _, v := range r.putOff {
		if v.masked {
			setbatch.Copy(c.Sender, setbatch.KeptPrefix+v.name, v.name)
		}
		if c.Set(v.name, &v.value, v.local, exchange.Support); v.masked {
			setbatch.Copy(c.Sender, v.name, setbatch.KeptPrefix+v.name)
		}
	}
	r.putOff = nil
}

// TookSnapshot reports whether a query has put a value back before the client has sent any.
func (r *Restoration) TookSnapshot() bool { return r.early != nil && !r.queried }

// Check then starts the transaction over before its client could tell, or before it no longer can.
// tells says that the statements would, and mayStartOver that it still can.
func (r *Restoration) Check(stmts []effects.Statement, tells, mayStartOver, pinned bool) flow.Step {
	switch {
	case mayStartOver && (tells || !effects.AnyQuery(stmts) && effects.AnyOf(stmts, commit.Markable|effects.Holds)):
		return flow.RestartWith(flow.Needs{Startup: r.early})
	case tells && pinned:
		return flow.RefuseWith(ErrSnapshotTaken)
	case tells:
		return flow.GiveUpWith(ErrSnapshotTaken)
	}
	return flow.Step{}
}

type startupValue struct {
	name, value string
	local       bool
	masked      bool // a local value has been set on top of it
}

type putOffAt struct {
	mark   int // in the delta, just after the savepoint
	values []startupValue
}

func (r *Restoration) noteEarly(name string) {
	if !r.queried && !slices.Contains(r.early, name) {
		r.early = append(r.early, name)
	}
}

// mayOvertake reports whether it makes no difference if the values are put back after a statement.
func (r *Restoration) mayOvertake(st *effects.Statement, onlyParsed bool) bool {
	mayBePutOff := func(get effects.Setting) bool {
		return get.Computed || get.Param != 0 || !effects.IsASCII(get.Name) || slices.ContainsFunc(r.putOff, func(v startupValue) bool { return v.name == get.Name })
	}
	switch {
	case st.Kind == effects.Savepoint, st.Kind == effects.Release, st.Kind == effects.RollbackTo,
		st.Kind == effects.Listen, st.Kind == effects.Unlisten, st.Kind == effects.Begin, st.Kind == effects.StartTransaction:
		return true
	case st.IsFetch:
		return !r.queried // so its cursor is a held one, whose query has run
	case st.RunsCode || slices.ContainsFunc(st.Gets, mayBePutOff):
		return false
	}
	return onlyParsed || effects.IsBare(st) && !st.SetsAny && st.Flags&(effects.ReadsAnySetting|effects.Opaque) == 0 &&
		!slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return !effects.IsASCII(set.Name) })
}

// Note follows a statement that is being executed, and may have overtaken the values. mark is the length of the delta.
func (r *Restoration) Note(st *effects.Statement, mark int) {
	if st.Kind == effects.Savepoint {
		if r.putOffAt = slices.DeleteFunc(r.putOffAt, func(at putOffAt) bool { return at.mark >= mark }); r.putOff != nil {
			r.putOffAt = append(r.putOffAt, putOffAt{mark, slices.Clone(r.putOff)})
		}
	}
	var left []startupValue
	for _, v := range r.putOff {
		replaced := st.Flags&effects.ResetsAll != 0
		for _, set := range st.Sets {
			if set.Name == v.name {
				replaced, v.masked = replaced || v.local || !set.Local, true
			}
		}
		if !replaced {
			left = append(left, v)
		}
	}
	r.putOff = left
}

// RolledBackTo follows a rollback to a savepoint.
func (r *Restoration) RolledBackTo(mark int) {
	r.putOff = nil
	if i := slices.IndexFunc(r.putOffAt, func(at putOffAt) bool { return at.mark == mark }); i >= 0 {
		r.putOff = slices.Clone(r.putOffAt[i].values)
	}
}

// ErrSnapshotTaken is for a transaction whose client could tell.
var ErrSnapshotTaken = failure.Explained(failure.Because(replay.BackendUnfit, failure.New(failure.CodeSerialization, "the snapshot has been taken too early")),
	"A query has put back a setting from the startup packet after RESET, and the transaction cannot start over.", "Reset it before the transaction.")

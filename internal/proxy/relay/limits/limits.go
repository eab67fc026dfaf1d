// Package limits bounds what one session may make the proxy remember.
package limits

import (
	"slices"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// LongestSettingName bounds what outlives a session: backends, databases and the relay remember the names that it has used.
const LongestSettingName = 1024

// Names returns the error of statements that name a longer one, or nil. bind is their Bind, if any.
func Names(stmts []effects.Statement, bind []byte) *wire.Error {
	overlong := func(setting effects.Setting) bool {
		length := len(setting.Name) + len(setting.Prefix)
		if setting.Param > 0 && len(bind) > 0 {
			value, _ := exchange.BoundValue(bind, setting.Param)
			length += len(value)
		}
		return length > LongestSettingName
	}
	for i := range stmts {
		if slices.ContainsFunc(stmts[i].Gets, overlong) || slices.ContainsFunc(stmts[i].Sets, overlong) {
			return failure.Limit("the length of a setting's name in bytes", LongestSettingName)
		}
	}
	return nil
}

// Settings returns the error of statements that could take a session past its limit, or nil.
// has is its settings, changes those of its transaction so far, and nameOf reads a name that may be a parameter.
func Settings(limit int, has *session.Settings, changes *session.Delta, stmts []effects.Statement, nameOf func(effects.Setting) string) *wire.Error {
	most := has.Len() + changes.Len()
	for i := range stmts {
		most += len(stmts[i].Sets)
	}
	if most <= limit {
		return nil
	}
	added := map[string]bool{}
	add := func(name string) {
		if value, _ := has.Get(name); !session.Valued(value) && name != "" && session.Lasting(name) {
			added[name] = true
		}
	}
	for i := range stmts {
		for _, set := range stmts[i].Sets {
			if !set.Local {
				add(nameOf(set))
			}
		}
	}
	if len(added) == 0 {
		return nil
	}
	for c := range changes.Each(session.Assigned) {
		add(c.Name)
	}
	if has.Count()+len(added) <= limit {
		return nil
	}
	return failure.Limit("the number of settings", limit)
}

// Oversized is the error of a message that is longer than the limit.
func Oversized(limit int) *wire.Error {
	return failure.Limit("the size of the message in bytes", limit)
}

var errSharedDirectory = failure.Explained(failure.New(failure.CodeUnsupported, "a tablespace cannot be created while several nodes run on one host"),
	"They would all keep it in the same directory, and overwrite each other's files.", "Give each node a host or a container of its own.")

// Tablespace returns the refusal of a new one, if those nodes cannot have it.
func Tablespace(nodes []control.Node) *wire.Error {
	if slices.ContainsFunc(nodes, func(n control.Node) bool { return n.SharesFiles }) {
		return errSharedDirectory
	}
	return nil
}

// Statements returns the refusal of another prepared statement, if a session has the most that it may.
func Statements(most int, own *session.Statements) *wire.Error {
	if own.Len() >= most {
		return failure.Limit("the number of prepared statements", most)
	}
	return nil
}

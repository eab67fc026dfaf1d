package reuse

import (
	"slices"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/effects"
)

// A module defines its settings when it is loaded, which a session's own connection does at its first use. Until then
// they are unknown, or take any text. So a backend loads the module before a statement reads or changes one of them.

// eachOfModules yields the settings that statements read or change, and that a module may own.
func (r *Request) eachOfModules(stmts []effects.Statement, bind []byte, yield func(effects.Setting)) {
	for i := range stmts {
		st := &stmts[i]
		if st.Lists {
			yield(effects.Setting{Computed: true})
		}
		for _, list := range [...][]effects.Setting{st.Gets, st.Sets} {
			for _, setting := range list {
				if name, _ := r.SettingName(setting, bind); setting.Computed || outline.IsCustom(name) && !r.Analyzer.Inert(name) {
					yield(effects.Setting{Name: name, Computed: setting.Computed})
				}
			}
		}
	}
}

// Unloaded returns a function of each library that the backend needs for statements, or for the block that they begin, and may lack.
func (b *Backend) Unloaded(r *Request, stmts []effects.Statement, bind []byte, begins bool) (functions []uint32) {
	add := func(setting effects.Setting) {
		for _, oid := range r.Analyzer.ModulesOf(setting) {
			if !slices.Contains(b.modules, oid) && !slices.Contains(functions, oid) {
				functions = append(functions, oid)
			}
		}
	}
	r.eachOfModules(stmts, bind, add)
	for i := 0; begins && i < len(r.Class.lateModules); i++ {
		add(r.Class.lateModules[i])
	}
	return functions
}

// loadsTooEarly reports whether loading a module for statements would take their block's snapshot, which they do not.
func (b *Backend) loadsTooEarly(r *Request, stmts []effects.Statement, bind []byte) bool {
	return r.Started && r.Block && !r.Queried && !r.Failed && !effects.AnyQuery(stmts) && b.Unloaded(r, stmts, bind, false) != nil
}

// NoteLateModules has later blocks load such a module before they begin.
func (b *Backend) NoteLateModules(r *Request, stmts []effects.Statement, bind []byte) {
	const most = 64
	if !b.loadsTooEarly(r, stmts, bind) {
		return
	}
	late := &r.Class.lateModules
	r.eachOfModules(stmts, bind, func(setting effects.Setting) {
		if !slices.Contains(*late, setting) {
			*late = append((*late)[max(0, len(*late)-most):], setting)
		}
	})
}

// CheckModules starts such a block over.
func (b *Backend) CheckModules(r *Request, stmts []effects.Statement, bind []byte) flow.Step {
	switch {
	case !b.loadsTooEarly(r, stmts, bind):
	case r.Server.MayStartOver() && !r.Needs.Modules:
		return flow.RestartWith(flow.Needs{Modules: true})
	case r.Snapshot:
		return flow.RefuseWith(errModuleUnloaded)
	}
	return flow.Step{}
}

var errModuleUnloaded = failure.Explained(failure.Because(replay.BackendUnfit, failure.New(failure.CodeSerialization, "the module of this setting has yet to be loaded")),
	"Loading it now would take the transaction's snapshot too early.", "Run the transaction again.")

// UnknownModules returns a function of each library that could take any prefix, and that the backend may lack.
func (b *Backend) UnknownModules(a *effects.Analyzer) []uint32 {
	return slices.DeleteFunc(a.ModulesOf(effects.Setting{}), func(oid uint32) bool { return slices.Contains(b.modules, oid) })
}

// Loads notes that the backend is told to load the library of a function.
func (b *Backend) Loads(function uint32) { b.modules = append(b.modules, function) }

// LoadFailed follows such a statement that has not run.
func (b *Backend) LoadFailed() { b.modules = nil }

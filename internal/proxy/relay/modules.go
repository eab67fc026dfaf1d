package relay

import (
	"slices"

	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// A module defines its settings when it is loaded, which a session's own connection does at its first use. Until then
// they are unknown, or take any text. So a backend loads the module before a statement reads or changes one of them.

// eachOfModules yields the settings that statements read or change, and that a module may own.
func (s *Session) eachOfModules(stmts []effects.Statement, bind []byte, yield func(effects.Setting)) {
	for i := range stmts {
		st := &stmts[i]
		if st.Lists {
			yield(effects.Setting{Computed: true})
		}
		for _, list := range [...][]effects.Setting{st.Gets, st.Sets} {
			for _, setting := range list {
				if name, _ := s.settingName(setting, bind); setting.Computed || isCustom(name) && !s.class.db.analyzer.Inert(name) {
					yield(effects.Setting{Name: name, Computed: setting.Computed})
				}
			}
		}
	}
}

// unloaded returns a function of each library that the backend needs for statements, or for the block that they begin, and may lack.
func (s *Session) unloaded(stmts []effects.Statement, bind []byte, begins bool) (functions []uint32) {
	add := func(setting effects.Setting) {
		for _, oid := range s.class.db.analyzer.ModulesOf(setting) {
			if !slices.Contains(s.backend.modules, oid) && !slices.Contains(functions, oid) {
				functions = append(functions, oid)
			}
		}
	}
	s.eachOfModules(stmts, bind, add)
	for i := 0; begins && i < len(s.class.names.modules); i++ {
		add(s.class.names.modules[i])
	}
	return functions
}

// loadsTooEarly reports whether loading a module for statements would take their block's snapshot, which they do not.
func (s *Session) loadsTooEarly(stmts []effects.Statement, bind []byte) bool {
	w := s.w
	return w.started && w.HasBlock() && !w.queried && w.Status() != wire.Failed && !effects.AnyQuery(stmts) && s.unloaded(stmts, bind, false) != nil
}

// noteLateModules has later blocks load such a module before they begin.
func (s *Session) noteLateModules(stmts []effects.Statement, bind []byte) {
	const most = 64
	if !s.loadsTooEarly(stmts, bind) {
		return
	}
	late := &s.class.names.modules
	s.eachOfModules(stmts, bind, func(setting effects.Setting) {
		if !slices.Contains(*late, setting) {
			*late = append((*late)[max(0, len(*late)-most):], setting)
		}
	})
}

// checkModules starts such a block over.
func (s *Session) checkModules(stmts []effects.Statement, bind []byte) step {
	switch w := s.w; {
	case !s.loadsTooEarly(stmts, bind):
	case s.mayStartOver() && !w.needs.modules:
		return restartWith(needs{modules: true})
	case w.snapshot:
		return refuseWith(errModuleUnloaded)
	}
	return step{}
}

var errModuleUnloaded = failure.Explained(failure.Because(replay.BackendUnfit, failure.New(failure.CodeSerialization, "the module of this setting has yet to be loaded")),
	"Loading it now would take the transaction's snapshot too early.", "Run the transaction again.")

// loadModules has the backend load the libraries of these functions.
func (s *Session) loadModules(functions []uint32, role exchange.Role) {
	b, db := s.backend, s.class.db
	for _, oid := range functions {
		s.run(s.r.control([]byte(probe.Load(oid, db.analyzer.RunsDo()))), role).reads = exchange.ModuleLoaded
		if b.changesSeen() >= db.changes { // or a standby may yet lack the function
			b.modules = append(b.modules, oid)
		}
	}
}

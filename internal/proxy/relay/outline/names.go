package outline

import (
	"slices"
	"strings"

	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// IsCustom reports whether a setting is a custom one, and not the proxy's own.
func IsCustom(name string) bool {
	return strings.Contains(name, ".") && !strings.HasPrefix(name, session.ReservedPrefix)
}

// StartsAny reports whether a name begins as one of starts.
func StartsAny(name string, starts []string) bool {
	return slices.ContainsFunc(starts, func(start string) bool { return strings.HasPrefix(name, start) })
}

// SortedUnion returns the names of both lists, each once.
func SortedUnion(a, b []string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}

// AffectsParsing reports whether a setting can change what a text means.
func AffectsParsing(name string) bool {
	switch name {
	case "search_path", "role", "session_authorization", "datestyle", "intervalstyle", "timezone", "timezone_abbreviations",
		"client_encoding", "standard_conforming_strings", "backslash_quote", "transform_null_equals", "array_nulls",
		"lc_monetary", "xmloption":
		return true
	}
	return false
}

// PlanMayHold is false for the settings that are known not to matter. Those that affect parsing set statements apart
// already, or the server plans again for them, as it does for row_security. What reads the rest is never folded.
func PlanMayHold(name string, a *effects.Analyzer) bool {
	switch {
	case OnlyObserves(name):
		return false
	case strings.Contains(name, "."):
		return !a.Inert(name)
	}
	return !AffectsParsing(name) && !slices.Contains([]string{"application_name", "client_min_messages", "row_security"}, name) &&
		!strings.HasSuffix(name, "_timeout") && !strings.HasPrefix(name, "default_transaction_") && !strings.HasPrefix(name, "tcp_")
}

// OnlyObserves reports whether a setting decides no more than what the server logs or counts.
func OnlyObserves(name string) bool {
	return slices.ContainsFunc([]string{"log_", "track_", "auto_explain.", "pg_stat_statements.", "pgaudit."},
		func(prefix string) bool { return strings.HasPrefix(name, prefix) })
}

// SetsAsTold reports whether a statement gives settings the values that it names, and so has the same reply if it runs again.
func SetsAsTold(st *effects.Statement) bool {
	return len(st.Sets) > 0 && !st.RunsCode && !st.ReadsRows && st.Flags&effects.TransactionTime == 0 &&
		!slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return set.MayBeNull })
}

// ReadsComputed reports whether a statement tells NULL from empty by a computed name, which may begin as one of starts.
func ReadsComputed(st *effects.Statement, starts []string) bool {
	return st.Kind != effects.Prepare && slices.ContainsFunc(st.Gets, func(get effects.Setting) bool {
		return get.Computed && !get.Lenient && (StartsAny(get.Name, starts) || slices.ContainsFunc(starts, get.Covers))
	})
}

// IsPath reports whether a setting may be the search path. An empty name stands for any.
func IsPath(name string) bool { return name == "search_path" || name == "" }

// Identity is the settings that decide which others may be changed, in the order in which they are set.
var Identity = [...]string{"session_authorization", "role"}

// Privileged reports whether a role that the session has since taken may be unable to read a setting.
func Privileged(name string) bool {
	return name == "dynamic_library_path" || name == "extension_control_path" || name == "session_preload_libraries"
}

// realEndings are those of the real settings of PostgreSQL and of well-known modules.
var realEndings = strings.Fields(`_cost _fraction _multiplier _factor _rate _bias geqo_seed vacuum_cost_delay similarity_threshold similarity_limit`)

// IsReal reports whether a setting has such an ending.
func IsReal(name string) bool {
	return slices.ContainsFunc(realEndings, func(ending string) bool { return strings.HasSuffix(name, ending) })
}

// MayBeReal is false for a custom setting, which is text.
func (t *Txn) MayBeReal(name string) bool {
	if strings.Contains(name, ".") {
		return t.Analyzer.OfModule(name)
	}
	return IsReal(name)
}

// NamesSettings reports whether statements read, change or list any, or may through SQL's EXECUTE. Most do not, and need no outline for the rules on those.
func NamesSettings(stmts []effects.Statement) bool {
	for i := range stmts {
		if NamesSetting(&stmts[i]) {
			return true
		}
	}
	return false
}

// NamesSetting is that for one statement.
func NamesSetting(st *effects.Statement) bool {
	return len(st.Gets)+len(st.Sets)+len(st.Makes) > 0 || st.Lists || st.Kind == effects.Execute
}

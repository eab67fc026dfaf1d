package reuse

import (
	"iter"
	"slices"
	"strings"

	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/probe"
)

// A backend keeps the plans of domains' checks and of indexes' expressions for life: see effects.Kept.
// If they hold something in which two sessions differ, the second needs another backend.

// kept is what a backend's were planned under, by the name of each hold.
type kept map[string]keptChoice

type keptChoice struct {
	hold
	Choice
}

// hold is one thing that they can hold. It is an Aspect, or all of the search path, or the schemas among which that chooses.
type hold struct {
	of    Aspect
	path  bool
	among []string
}

var holdNames = [aspects]string{ofSettings: "settings", ofRole: "role", ofMoment: "moment"}

// holds yields those of the statements, with their names.
func (r *Request) holds(stmts []effects.Statement) iter.Seq2[string, hold] {
	return func(yield func(string, hold) bool) {
		for i := range stmts {
			k := stmts[i].Kept
			if body := r.Executes(&stmts[i]); body != nil {
				k = body[0].Kept
			}
			if k == nil {
				continue
			}
			for of, held := range [aspects]bool{ofSettings: k.Settings, ofRole: k.Role, ofMoment: k.Moment} {
				if held && !yield(holdNames[of], hold{of: Aspect(of)}) {
					return
				}
			}
			if k.Path && !yield("path", hold{path: true}) {
				return
			}
			for _, schemas := range k.Among {
				// With one schema, the path decides only whether the name is found at all. That is not worth a backend for each SET LOCAL.
				if (len(schemas) > 1 || r.pathForTypes(stmts) != UnknownChoice) && !yield("\x00"+strings.Join(schemas, "\x00"), hold{among: schemas}) {
					return
				}
			}
		}
	}
}

// shapesValues reports whether a setting decides how a constant is read or shown. An empty name stands for any.
func shapesValues(name string) bool {
	return name == "" || slices.Contains(probe.StoringSettings, name) &&
		!slices.Contains([]string{"search_path", "session_replication_role", "default_tablespace", "default_table_access_method"}, name)
}

// valueOf identifies the session's, as the statements will find it.
func (r *Request) valueOf(h hold, stmts []effects.Statement) uint64 {
	switch {
	case h.path:
		return r.pathForTypes(stmts)
	case h.among != nil:
		path := r.Server.Path()
		found, byRole := r.Analyzer.FindsAmong(h.among, path)
		hash, role := r.choiceByPath(found, stmts), uint64(2)
		if byRole || path == "" {
			role = r.roleForTypes(stmts)
		}
		if hash == UnknownChoice || role == UnknownChoice {
			return UnknownChoice
		}
		return hash + 3*role | 2
	case h.of == ofRole:
		return r.roleForTypes(stmts)
	case h.of == ofMoment, r.choiceBy(shapesValues, "", stmts) == UnknownChoice:
		return UnknownChoice
	}
	var hash uint64
	for _, name := range probe.StoringSettings {
		if value := r.Standing(name); shapesValues(name) && value != "" {
			hash += session.HashPair(name, value)
		} else if shapesValues(name) {
			hash += session.HashPair(name, "") * uint64(r.Server.Configured(name))
		}
	}
	return hash | 2
}

func (k keptChoice) misleads(r *Request, stmts []effects.Statement) bool {
	return !k.IsFreeFor(r.User) && !k.is(r.valueOf(k.hold, stmts))
}

// misleads reports whether the statements would go by what another session has left.
func (k kept) misleads(r *Request, stmts []effects.Statement) bool {
	for name := range r.holds(stmts) {
		if k[name].misleads(r, stmts) {
			return true
		}
	}
	return false
}

// mayMislead reports whether any statement of the transaction that these begin could, when it may be too late to move.
func (k kept) mayMislead(r *Request, stmts []effects.Statement) bool {
	for _, choice := range k {
		if choice.misleads(r, stmts) {
			return true
		}
	}
	return false
}

func (k *kept) note(r *Request, stmts []effects.Statement) {
	for name, h := range r.holds(stmts) {
		if *k == nil {
			*k = kept{}
		}
		choice := (*k)[name].Choice
		choice.Note(r.User, r.valueOf(h, stmts))
		(*k)[name] = keptChoice{h, choice}
	}
}

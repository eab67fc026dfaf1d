package relay

import (
	"slices"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/exchange"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/outline"
	"holdfast/internal/proxy/relay/placing"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// Hidden code can make a custom setting that was never asked for. A backend never forgets a name, so one that gives NULL for it
// proves that no code there has made it. A session can therefore read such a name if it is on the one backend that has run all of its
// hidden code. Elsewhere, and for a name that is computed, the read is refused. Another session's code leaves an empty value at most.

// unaskedRead is a read of a setting that such code may have made.
type unaskedRead struct {
	name string // empty if it is computed
	own  bool   // the code was the session's, and not only another's on its backend
}

// unaskedReads returns those of some statements, and has the names that they read asked for from now on.
func (s *Session) unaskedReads(stmts []effects.Statement, bind []byte) (reads []unaskedRead) {
	db, t := s.class.db, &s.backend.triggers
	asked, hid := s.askedNames()
	for i := range stmts {
		st := &stmts[i]
		runs := st.Kind != effects.Prepare && (bind == nil || len(bind) > 0 || st.Shows)
		for _, get := range t.getsOf(st, s.w) {
			name, known := s.outline().SettingName(get, bind)
			foreign := !get.Lenient && !t.by.IsFreeFor(&s.user)
			if get.Computed || !known {
				if runs && !st.Splices && (hid || foreign) { // what free text reads cannot be told in any case
					reads = append(reads, unaskedRead{own: hid})
				}
				continue
			}
			if !outline.IsCustom(name) {
				continue
			}
			db.noteUsedName(name)
			own := hid && !slices.Contains(asked, name)
			if _, configured := db.config.Values()[name]; runs && (own || foreign && !t.accountsFor(name, s)) &&
				!configured && s.lacks(name) && !setsSurely(stmts[:i], name) && !s.beginsBySetting(stmts, i, bind, name) {
				reads = append(reads, unaskedRead{name, own})
			}
		}
	}
	return reads
}

// checkUnnamed refuses those that the backend cannot be asked about, or finds the transaction another.
func (s *Session) checkUnnamed(stmts []effects.Statement, bind []byte) step {
	w, home := s.w, s.hiddenOn
	for _, read := range s.unaskedReads(stmts, bind) {
		askable := read.name != "" && (!w.HasBlock() || w.queried || effects.AnyQuery(stmts)) // or the question would take the block's snapshot
		switch {
		case askable && (!read.own || s.backend == home):
		case !read.own:
			return stepOf(s.needing().NeedsFreshBackend(errMadeByAnother))
		case askable && w.replica && home != nil && home.State < pool.Closing:
			return step{kind: restartAsWrite}
		default:
			return refuseWith(errMadeUnseen(read.name))
		}
	}
	return step{}
}

// askUnnamed asks about the others, once the backend has the session's state.
func (s *Session) askUnnamed(stmts []effects.Statement, bind []byte) step {
	w, b := s.w, s.backend
	if w.Status() == wire.Failed || s.hiddenOn != b && b.triggers.by.IsFreeFor(&s.user) {
		return step{}
	}
	var unread []string
	values := map[unaskedRead]*string{}
	for _, read := range s.unaskedReads(stmts, bind) {
		if _, taken := values[read]; taken {
			continue
		}
		value, has := w.delta.Take(read.name)
		if values[read] = value; !has {
			unread = append(unread, read.name)
		}
	}
	switch {
	case len(values) == 0:
		return step{}
	case w.seat != placing.Alone || w.joined > 0:
		return step{kind: restartUnstacked}
	case unread != nil:
		s.runAheadOf(stmts, func(role exchange.Role) { s.readValues(namesOf(values), role) })
		return waitUntil(forReplies)
	}
	var emptied []string
	for read, value := range values {
		switch {
		case value == nil:
			s.addAsked(read.name)
		case *value != "": // the backend keeps no value of another session's
			continue
		case read.own:
			emptied = append(emptied, read.name)
			fallthrough
		default:
			b.reuse.Define(read.name)
		}
		b.triggers.asked = outline.SortedUnion(b.triggers.asked, []string{read.name})
	}
	if emptied != nil {
		return refuseWith(errMadeUnseen(slices.Min(emptied)))
	}
	return s.checkNames(stmts, bind)
}

func namesOf(reads map[unaskedRead]*string) (names []string) {
	for read := range reads {
		names = append(names, read.name)
	}
	slices.Sort(names)
	return names
}

// beginsBySetting reports whether a statement gives the setting a value before it reads it.
func (s *Session) beginsBySetting(stmts []effects.Statement, i int, bind []byte, name string) bool {
	switch c := &s.w.Script; {
	case !slices.ContainsFunc(stmts[i].Sets, func(set effects.Setting) bool { return set.Name == name }):
		return false
	case bind != nil:
		return s.w.executing != nil && effects.BeginsBySetting(boundText(s.w.executing), name, s.w.executing.Parsed.Lexing)
	default:
		return c.Active() && c.Sets() == nil && c.Next()+i < len(c.Query().Statements) && &stmts[i] == &c.Query().Statements[c.Next()+i] &&
			effects.BeginsBySetting(s.statementText(c.Next()+i), name, s.told.Lexing)
	}
}

var errMadeByAnother = failure.Explained(failure.Because(replay.BackendUnfit, failure.New(failure.CodeSerialization, "cannot tell whether a setting is unset or empty")),
	"Another session has run dynamic SQL or C code that can make any setting, on the server connection to which the transaction is tied.", "Run the transaction again, or connect again.")

func errMadeUnseen(name string) *wire.Error {
	const ran = "The session has run code that can make any setting, such as dynamic SQL or a C trigger"
	if name == "" {
		return failure.Explained(failure.New(failure.CodeNotRunnable, "cannot tell whether an earlier statement has made a setting whose name is computed"),
			ran+".", "Give the name as a constant or a bound value, or connect again.")
	}
	return failure.Explained(failure.New(failure.CodeNotRunnable, `cannot tell whether an earlier statement has made the setting "%s"`, name),
		ran+", before anything was known to read that setting.", "SET or RESET it, or connect again.")
}

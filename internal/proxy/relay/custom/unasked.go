package custom

import (
	"slices"

	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/flow"
	"holdfast/internal/proxy/relay/outline"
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
func (c *Scope) unaskedReads(stmts []effects.Statement, bind []byte) (reads []unaskedRead) {
	t := c.Triggers
	asked, hid := c.askedNames()
	for i := range stmts {
		st := &stmts[i]
		runs := st.Kind != effects.Prepare && (bind == nil || len(bind) > 0 || st.Shows)
		for _, get := range t.getsOf(st, c.Request) {
			name, known := c.SettingName(get, bind)
			foreign := !get.Lenient && !t.by.IsFreeFor(c.User)
			if get.Computed || !known {
				if runs && !st.Splices && (hid || foreign) { // what free text reads cannot be told in any case
					reads = append(reads, unaskedRead{own: hid})
				}
				continue
			}
			if !outline.IsCustom(name) {
				continue
			}
			c.DB.noteUsedName(name)
			own := hid && !slices.Contains(asked, name)
			if _, configured := c.Pool.Configured(name); runs && (own || foreign && !t.accountsFor(name, c.User)) &&
				!configured && c.Lacks(name) && !setsSurely(stmts[:i], name) && !c.Request.BeginsBySetting(stmts, i, bind, name) {
				reads = append(reads, unaskedRead{name, own})
			}
		}
	}
	return reads
}

// Home is where the one backend is that has run all of the session's hidden code.
type Home uint8

const (
	Gone Home = iota // or there have been several
	Here
	Elsewhere
)

// CheckUnnamed refuses those that the backend cannot be asked about, or finds the transaction another.
// It may return the refusal for a transaction that needs a backend which has run no other session's code.
func (c *Scope) CheckUnnamed(stmts []effects.Statement, bind []byte, home Home) (_ flow.Step, needsFresh *wire.Error) {
	for _, read := range c.unaskedReads(stmts, bind) {
		askable := read.name != "" && (!c.Block || c.Queried || effects.AnyQuery(stmts)) // or the question would take the block's snapshot
		switch {
		case askable && (!read.own || home == Here):
		case !read.own:
			return flow.Step{}, errMadeByAnother
		case askable && c.Replica && home == Elsewhere:
			return flow.Step{Kind: flow.RestartAsWrite}, nil
		default:
			return flow.RefuseWith(errMadeUnseen(read.name)), nil
		}
	}
	return flow.Step{}, nil
}

// AskUnnamed asks about the others, once the backend has the session's state.
// It may return names, which must be read first. stacked says that other requests share the backend.
func (c *Scope) AskUnnamed(stmts []effects.Statement, bind []byte, home Home, stacked bool) (_ flow.Step, ask []string) {
	if c.Failed || home != Here && c.Triggers.by.IsFreeFor(c.User) {
		return flow.Step{}, nil
	}
	var unread []string
	values := map[unaskedRead]*string{}
	for _, read := range c.unaskedReads(stmts, bind) {
		if _, taken := values[read]; taken {
			continue
		}
		value, has := c.Delta.Take(read.name)
		if values[read] = value; !has {
			unread = append(unread, read.name)
		}
	}
	switch {
	case len(values) == 0:
		return flow.Step{}, nil
	case stacked:
		return flow.Step{Kind: flow.RestartUnstacked}, nil
	case unread != nil:
		return flow.WaitUntil(flow.ForReplies), namesOf(values)
	}
	var emptied []string
	for read, value := range values {
		switch {
		case value == nil:
			c.addAsked(read.name)
		case *value != "": // the backend keeps no value of another session's
			continue
		case read.own:
			emptied = append(emptied, read.name)
			fallthrough
		default:
			c.Backend.Define(read.name)
		}
		c.Triggers.asked = outline.SortedUnion(c.Triggers.asked, []string{read.name})
	}
	if emptied != nil {
		return flow.RefuseWith(errMadeUnseen(slices.Min(emptied))), nil
	}
	return c.CheckNames(stmts, bind), nil
}

func namesOf(reads map[unaskedRead]*string) (names []string) {
	for read := range reads {
		names = append(names, read.name)
	}
	slices.Sort(names)
	return names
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

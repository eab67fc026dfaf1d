package judgement

import (
	"reflect"
	"slices"

	"holdfast/internal/proxy/relay/catalog"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// FirstOutdated brings the analyses that still hold up to date, and returns the first that does not, or nil. early says that more
// statements are to come before the check. steered reports whether the session now finds objects that an analysis has left out.
func (j *Attempt) FirstOutdated(db *catalog.Copy, early bool, steered func(*effects.Query, []byte) bool) *Relied {
	for i, version := 0, db.Analyzer().Version(); i < len(j.relied); i++ {
		on := &j.relied[i]
		// A cursor's code, or a deferred trigger, goes by the path of a later moment.
		if on.query.RunsCode() && steered(on.query, on.text) || on.underWay(db) || on.version != version && on.Changed(db) {
			return on
		}
		on.passage, on.fresh = passageAt(on.query, db), on.fresh && early
	}
	return nil
}

// Next returns the analyzer that that one must be judged by.
func (on *Relied) Next(db *catalog.Copy) *effects.Analyzer { return on.next(db) }

// Replace takes its analysis, and returns the old one.
func (on *Relied) Replace(q *effects.Query, by *effects.Analyzer) (was Relied) {
	was, on.query, on.late = *on, q, nil
	on.take(q, by)
	return was
}

// MoreThan returns those of is's statements that differ from was's, without the settings that were known.
func MoreThan(was, is *effects.Query) (more []effects.Statement) {
	for i, st := range is.Statements {
		if i < len(was.Statements) {
			old := &was.Statements[i]
			if reflect.DeepEqual(old, &st) {
				continue
			}
			st.Sets = slices.DeleteFunc(slices.Clone(st.Sets), func(set effects.Setting) bool { return slices.Contains(old.Sets, set) })
		}
		st.Kind, st.Name = effects.Plain, "" // a PREPARE stands for its EXECUTE
		more = append(more, st)
	}
	return more
}

// Leaves reports whether such statements may have left something on the backend.
func Leaves(more []effects.Statement) bool {
	return slices.ContainsFunc(more, func(st effects.Statement) bool {
		return st.Flags&(effects.Holds|effects.Opaque) != 0 || len(st.Sets)+len(st.Sequences) > 0
	})
}

// Finding is how things stand with a text that may have done more than it was taken to.
type Finding struct {
	Leaves    bool
	Harmless  bool // it has only read
	Lacked    bool // it may have read a setting that its backend lacked, or have had a variable with an old type
	Movable   bool // the transaction can run again
	Committed bool // or may have
	Marked    bool // with a marker
	Beside    bool // other sessions' messages are on its backend too
}

// Remedy is what is done about that.
type Remedy uint8

const (
	Stand   Remedy = iota // the attempt goes on, with the new effects
	Discard               // the backend
	Rerun                 // alone
	Fail
)

// Remedy also returns the error for Fail.
func (f *Finding) Remedy() (Remedy, *wire.Error) {
	switch {
	case f.Leaves && f.Beside:
		return Discard, nil // what it left cannot be told from what the others did, and they must not use it
	case f.Harmless, f.Lacked && !f.Committed && f.Movable:
		return Rerun, nil // it may have lacked a setting
	case f.Committed && f.Marked, !f.Lacked:
		return Stand, nil // a marked commit has had its check first, if a setting could be lacking
	case f.Committed:
		return Fail, errCommittedWithout
	}
	return Fail, ErrChanged
}

// ErrChanged is for a transaction that cannot run again, and has not committed.
var ErrChanged = failure.Explained(failure.Because(replay.SchemaChanged, failure.New(failure.CodeSerialization, "could not serialize access due to a concurrent change of the schema")),
	"A statement may have run a new definition without a custom setting that it reads, or a function with a column's old type. The transaction did not commit.", "Run the transaction again.")

var errCommittedWithout = failure.Explained(failure.Because(replay.SchemaChanged, failure.New(failure.CodeOutcomeUnknown, "the statement met a concurrent change of the schema")),
	"It may have run a new definition without a custom setting that it reads, or a function with a column's old type, and may have committed what that wrote.", failure.CheckBeforeRetry)

// Suspect notes a setting that a statement may have made, if it ran a new definition.
func (j *Attempt) Suspect(name string) { j.suspects = append(j.suspects, name) }

// ClearSuspects takes back those that have been read back empty. That is what the backend had, so the old definition ran.
func (j *Attempt) ClearSuspects(delta *session.Delta) {
	for _, name := range j.suspects {
		if value, _ := delta.Value(name); value != nil && *value == "" {
			delta.Read(name, nil)
		}
	}
}

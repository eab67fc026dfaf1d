package judgement

import (
	"bytes"
	"slices"

	"holdfast/internal/proxy/relay/catalog"
	"holdfast/internal/proxy/relay/failure"
	"holdfast/internal/proxy/relay/seal"
	"holdfast/internal/proxy/replay"
	"holdfast/internal/proxy/schemawatch"
	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
)

// A transaction that may have committed can lose its backend before it is judged again. If it ran a new definition, that may
// have left something in the session. The session ends only once that is found, before its client is answered or at its next statement.

// ErrLeftState ends it.
var ErrLeftState = failure.StateLost(replay.SchemaChanged, "whatever a definition that had just changed has left in it")

// Lost is such a transaction.
type Lost struct {
	relied []Relied
	look   schemawatch.Refresh // which stands for its check

	// How its session read texts.
	lexing effects.Lexing
	sight  string
}

// Lost returns the attempt as one. That shares its analyses, until Detach.
func (j *Attempt) Lost(lexing effects.Lexing, sight string) *Lost {
	return &Lost{j.relied, j.refreshAfterLoss, lexing, sight}
}

// Inherit returns one of which a dead worker has left the texts. Where it had steered its search path is not known.
func Inherit(texts []string, look schemawatch.Refresh, lexing effects.Lexing) *Lost {
	l := &Lost{look: look, lexing: lexing}
	for _, text := range texts {
		l.relied = append(l.relied, Relied{text: []byte(text), query: new(effects.Query)}) // so that all it does is news
	}
	return l
}

// Detach is for one whose client could be kept waiting no longer, and which must outlast its attempt.
func (l *Lost) Detach() {
	l.relied = slices.Clone(l.relied)
	for i, on := range l.relied {
		l.relied[i].text, l.relied[i].seeker = bytes.Clone(on.text), nil
	}
}

// Refresh returns the one that it must be judged by.
func (l *Lost) Refresh() schemawatch.Refresh { return l.look }

// lateFinding is what the states of the catalog have added to a lost text.
type lateFinding struct {
	passage
	more []effects.Statement
}

func (on *Relied) takeLate(q *effects.Query, by *effects.Analyzer) {
	on.late.take(q, by)
	on.late.more = append(on.late.more, MoreThan(on.query, q)...)
}

// FirstUnanalysed notes what each changed text may have done. It returns the index of the first for which that takes time to find out, or -1.
func (l *Lost) FirstUnanalysed(db *catalog.Copy) int {
	for i, a := 0, db.Analyzer(); i < len(l.relied); i++ {
		on := &l.relied[i]
		if on.late == nil && (on.underWay(db) || on.Changed(db)) {
			on.late = &lateFinding{passage: on.passage}
			on.late.begun = true
		}
		for on.late != nil && on.late.underWay(db) {
			if on.late.next(db) != a {
				return i
			}
			q := a.Along(l.sight).Quick(on.text, l.lexing)
			if q == nil {
				return i
			}
			on.takeLate(q, a)
		}
	}
	return -1
}

// A Parser analyses texts off the loop. It gives nil if it has panicked.
type Parser interface {
	Analyze(a *effects.Analyzer, text []byte, lexing effects.Lexing, done func(*effects.Query))
}

// Analyze has the text with that index analysed. The result is kept if wanted, which is told whether there is one, says so. Then done follows.
func (l *Lost) Analyze(i int, db *catalog.Copy, by Parser, wanted func(analysed bool) bool, done func()) {
	on, a := &l.relied[i], db.Analyzer()
	if on.late == nil { // it is inherited, and this worker has none of the states that it met
		on.late = &lateFinding{passage: passageAt(on.query, db)}
	} else {
		a = on.late.next(db)
	}
	by.Analyze(a.Along(l.sight), bytes.Clone(on.text), l.lexing, func(q *effects.Query) {
		if wanted(q != nil) {
			on.takeLate(q, a)
			done()
		}
	})
}

// LeftState reports whether a text that has been analysed again may have left something in the session.
// It calls ran for each statement that may have done more than was thought.
func (l *Lost) LeftState(ran func(*effects.Statement)) bool {
	for _, on := range l.relied {
		if on.late == nil {
			continue
		}
		for _, st := range on.late.more {
			if st.Flags&(effects.Acquires|effects.Opaque) != 0 || slices.ContainsFunc(st.Sets, func(set effects.Setting) bool { return !set.Local }) {
				return true
			}
			ran(&st)
		}
	}
	return false
}

// LoseDraws returns a function for LeftState, for statements whose draws were not read back.
func LoseDraws(sequences *session.Sequences) func(*effects.Statement) {
	return func(st *effects.Statement) {
		drawn := sequences.Affected(nil, st.Sequences)
		if st.Unseen {
			drawn = sequences.Affected(drawn, seal.AnySequence)
		}
		for _, oid := range drawn {
			sequences.Set(oid, session.Lost)
		}
	}
}

package effects

import "slices"

// A server reads the clock once for each message. That is statement_timestamp() in all of a Query's statements.
// So a Query may not be cut between a statement that sees that time and an earlier one that reads the wall clock.

// Clocks is a set of those that a statement may read.
type Clocks uint8

const (
	// StatementClock is statement_timestamp().
	StatementClock Clocks = 1 << iota
	// WallClock is that, or clock_timestamp().
	WallClock
	// TransactionClock is now() and its like.
	TransactionClock
)

// clockNode is builtinNode's companion, for the one function that it does not tell from its like.
func clockNode(function string) nodeID {
	if function == "statement_timestamp" {
		return readsStatementTime
	}
	return 0
}

// settleClocks follows gather. DDL and unknown code have TransactionTime whatever they read, and so do the server's own views.
func (w *walker) settleClocks(s *Statement) {
	if w.reached.statementTime {
		s.Clocks |= StatementClock | WallClock
	}
	if w.reached.wallClock {
		s.Clocks |= WallClock
	}
	if w.Flags&(TransactionTime|Opaque) == TransactionTime && w.Flags&Defines != Defines && s.Needs&^ConstantNeeds == 0 && !s.Shows {
		s.Clocks |= TransactionClock
	}
}

// OneTime returns the first and the last of the statements that must come in one message. They are the same if there are none.
// prepared has the clocks of the prepared statements that they execute, and gets those that they prepare.
func OneTime(statements []Statement, prepared map[string]Clocks) (first, last int) {
	const none = -1
	wall := none // the first to read that clock
	for i := range statements {
		st := &statements[i]
		clocks := st.Clocks
		switch st.Kind {
		case Prepare:
			prepared[st.Name] = clocks
			continue
		case Execute:
			clocks |= prepared[st.Name]
		}
		if clocks&StatementClock != 0 && wall != none {
			first, last = wall, i
		}
		if clocks&WallClock != 0 && wall == none {
			wall = i
		}
	}
	return first, last
}

// FollowedWhole reports whether the proxy would still know a session's state if the statements went whole, or else pin it as for a DO.
// It keeps cursors, channels and savepoints itself. So a savepoint must be made and released among them, unless they end its transaction.
func FollowedWhole(statements []Statement) bool {
	var made []string
	outer := false // one of the session's savepoints has been used
	for i := range statements {
		switch st := &statements[i]; st.Kind {
		case Plain:
			if st.IsCursor || st.IsFetch || st.Flags == PrimaryOnly|Holds {
				return false
			}
		case Begin, StartTransaction, Prepare, Execute, Deallocate, DeallocateAll:
		case Commit, Rollback:
			made, outer = nil, false
		case Savepoint:
			made = append(made, st.Name)
		case Release, RollbackTo:
			for len(made) > 0 && made[len(made)-1] != st.Name {
				made = made[:len(made)-1]
			}
			if outer = outer || len(made) == 0; len(made) > 0 && st.Kind == Release {
				made = made[:len(made)-1]
			}
		default:
			return false
		}
	}
	return len(made) == 0 && !outer
}

// mixesClocks reports whether a statement may choose rows by one of now() and statement_timestamp(), after another has stored the other.
// The two are equal only if the Query itself begins its transaction, and no BEGIN of the proxy's comes ahead of it.
func mixesClocks(statements []Statement) bool {
	var stored Clocks
	return Any(statements, func(st *Statement) bool {
		mixes := stored&TransactionClock != 0 && st.Clocks&StatementClock != 0 || stored&StatementClock != 0 && st.Clocks&TransactionClock != 0
		if st.Flags&Writes != 0 {
			stored |= st.Clocks
		}
		changesRows := slices.ContainsFunc(st.WritesTo, func(t TableChanges) bool { return t.Changes != NewKey })
		return mixes && (st.ReadsRows || changesRows && st.Fresh&ChoosesSteadily == 0)
	})
}

package effects

import (
	"strings"
)

// TakesSnapshot reports whether it is surely too late for SET TRANSACTION after a statement.
func TakesSnapshot(st *Statement) bool {
	mayBeSet := (len(st.Sets) > 0 || st.Flags&ResetsAll != 0) && !st.RunsCode
	return (st.Kind == Plain || st.Kind == Execute) && st.Flags&(NeedsBlock|Unparsed) == 0 &&
		!st.Shows && !st.IsNotify && !st.IsCheckpoint && !mayBeSet
}

// IsBare reports whether a statement evaluates nothing of its own, whatever the schema is. The server takes no snapshot for it, so neither may the proxy.
func IsBare(st *Statement) bool {
	return st.IsLock || st.IsSet || st.IsNotify || st.IsCheckpoint || st.Shows
}

// AnyOf reports whether one of the statements has one of the flags.
func AnyOf(stmts []Statement, flags Flags) bool {
	return Any(stmts, func(st *Statement) bool { return st.Flags&flags != 0 })
}

// Any is slices.ContainsFunc without a copy of each statement, which has over 500 bytes.
func Any(stmts []Statement, is func(*Statement) bool) bool {
	for i := range stmts {
		if is(&stmts[i]) {
			return true
		}
	}
	return false
}

// AnyQuery reports whether the server takes the snapshot for one of the statements.
func AnyQuery(stmts []Statement) bool {
	for i := range stmts {
		switch st := &stmts[i]; st.Kind {
		case Begin, StartTransaction, Commit, Rollback,
			Savepoint, Release, RollbackTo, Listen, Unlisten:
		default:
			if imports := st.Isolation == Snapshot && len(st.Sets) == 0; imports || !IsBare(st) && !st.IsFetch {
				return true
			}
		}
	}
	return false
}

// ProvenRead reports whether a statement may run anywhere, any number of times.
func ProvenRead(st *Statement) bool {
	const harmless = ReadsAnySetting | TransactionTime | SeesTimeout
	return st.Kind == Plain && st.Flags&^harmless == 0 && len(st.Sets) == 0 && st.Isolation == DefaultIsolation
}

// OpensBlock reports whether a statement is BEGIN, by either of its names.
func OpensBlock(st *Statement) bool {
	return st.Kind == Begin || st.Kind == StartTransaction
}

// ConstantNeeds are met once for a whole transaction. A statement with another is lent afresh, and so runs by itself.
const ConstantNeeds = OwnPID | PIDSetting | Address | Notifies | Subscribes

// ProvenReads reports whether each of the statements is a ProvenRead.
func ProvenReads(stmts []Statement) bool {
	return !Any(stmts, func(st *Statement) bool { return !ProvenRead(st) })
}

// RunsCode reports whether one of its statements does.
func (q *Query) RunsCode() bool {
	return Any(q.Statements, func(st *Statement) bool { return st.RunsCode })
}

// Declares reports whether one of its statements does.
func (q *Query) Declares() bool {
	return Any(q.Statements, func(st *Statement) bool { return len(st.Declares) > 0 })
}

// StartsWith reports whether a text begins with a word, in any case.
func StartsWith(q *Query, word string) bool {
	return strings.EqualFold(q.Shape[:min(len(q.Shape), len(word))], word)
}

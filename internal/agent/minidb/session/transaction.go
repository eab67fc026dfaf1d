package session

import (
	"maps"
	"slices"
	"strconv"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/agent/minidb/settings"
	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/store"
	"holdfast/internal/shared/wire"
)

type phase uint8

const (
	idle     phase = iota
	implicit       // a transaction that ends with the Query, or at Sync
	inBlock
	failed // a block that takes only its end, or a rollback to a savepoint
)

type savepoint struct {
	name     string
	data     store.Savepoint
	settings settings.Savepoint
	mode     settings.Mode
}

// begin starts an implicit transaction, unless there is a transaction already.
func (s *Session) begin() {
	if s.phase == idle {
		s.phase, s.sql.TransactionStart = implicit, s.sql.StatementStart
		s.sql.Settings.Begin()
	}
}

// end commits or rolls back the transaction.
func (s *Session) end(commit bool) {
	if commit {
		s.sql.Txn.Commit(s.sql.Settings.Get("synchronous_commit") == "off")
		s.sql.Settings.Commit()
	} else {
		s.sql.Txn.Rollback()
		s.sql.Settings.RollbackTo(0)
	}
	s.phase, s.savepoints, s.executed = idle, nil, false
	clear(s.portals)
}

func (s *Session) commitImplicit() {
	if s.phase == implicit {
		s.end(true)
	}
}

// abort follows an error. As in PostgreSQL, the failed part lets go of its locks and settings at once.
func (s *Session) abort() {
	switch s.severalRun = false; {
	case s.phase < inBlock:
		s.end(false)
		return
	case len(s.savepoints) > 0:
		s.sql.Txn.NoteAbort()
		s.rollbackTo(len(s.savepoints) - 1)
	default:
		s.sql.Txn.Rollback()
		s.sql.Settings.RollbackTo(0)
	}
	s.phase = failed
}

func (s *Session) rollbackTo(i int) {
	to := s.savepoints[i]
	s.sql.Txn.RollbackTo(to.data)
	s.sql.Settings.RollbackTo(to.settings)
	s.sql.Settings.SetMode(to.mode)
	s.savepoints = s.savepoints[:i+1]
}

// requireUsable fails in a failed block, unless the statement is a way out of it.
func (s *Session) requireUsable(n *pg.Node) {
	switch n.GetTransactionStmt().GetKind() {
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
	default:
		if s.phase == failed {
			sqlerr.Raise("25P02", "current transaction is aborted, commands ignored until end of transaction block")
		}
	}
}

const onlyInBlocks = " can only be used in transaction blocks"

func (s *Session) requireBlock(command string) {
	if s.phase < inBlock {
		sqlerr.Raise("25P01", "%s"+onlyInBlocks, command)
	}
}

func (s *Session) warnOutsideBlock(command string) {
	if s.phase < inBlock && !s.severalRun {
		s.notify(wire.SeverityWarning, "25P01", command+onlyInBlocks)
	}
}

// alone runs a command that must be a transaction of its own.
func (s *Session) alone(command string, run func()) string {
	if s.phase >= inBlock || s.severalRun {
		sqlerr.Raise("25001", "%s cannot run inside a transaction block", command)
	} else if s.executed {
		sqlerr.Raise("25001", "%s cannot be executed within a pipeline", command)
	}
	run()
	s.end(true)
	return command
}

// control runs a statement of transaction control and returns its tag.
func (s *Session) control(n *pg.TransactionStmt) string {
	switch n.Kind {
	case pg.TransactionStmtKind_TRANS_STMT_BEGIN, pg.TransactionStmtKind_TRANS_STMT_START:
		if s.phase == inBlock {
			s.notify(wire.SeverityWarning, "25001", "there is already a transaction in progress")
		}
		s.setCharacteristics(n.Options, "", true)
		if s.phase = inBlock; n.Kind == pg.TransactionStmtKind_TRANS_STMT_START {
			return "START TRANSACTION"
		}
		return "BEGIN"
	case pg.TransactionStmtKind_TRANS_STMT_COMMIT, pg.TransactionStmtKind_TRANS_STMT_ROLLBACK:
		return s.finish(n.Kind == pg.TransactionStmtKind_TRANS_STMT_COMMIT && s.phase != failed, n.Chain)
	case pg.TransactionStmtKind_TRANS_STMT_SAVEPOINT:
		s.requireBlock("SAVEPOINT")
		s.savepoints = append(s.savepoints, savepoint{n.SavepointName, s.sql.Txn.Savepoint(), s.sql.Settings.Savepoint(), s.sql.Settings.Mode})
		return "SAVEPOINT"
	case pg.TransactionStmtKind_TRANS_STMT_RELEASE:
		i := s.findSavepoint("RELEASE SAVEPOINT", n.SavepointName)
		s.sql.Settings.SetMode(s.savepoints[i].mode)
		s.savepoints = s.savepoints[:i]
		for _, p := range s.portals {
			p.depth = min(p.depth, i)
		}
		return "RELEASE"
	case pg.TransactionStmtKind_TRANS_STMT_ROLLBACK_TO:
		i := s.findSavepoint("ROLLBACK TO SAVEPOINT", n.SavepointName)
		s.rollbackTo(i)
		maps.DeleteFunc(s.portals, func(_ string, p *portal) bool { return p.depth > i })
		s.phase = inBlock
		return "ROLLBACK"
	}
	panic(sqlerr.Unsupported("prepared transactions"))
}

func (s *Session) finish(commit, chain bool) string {
	tag, mode := "ROLLBACK", s.sql.Settings.Mode
	if commit {
		tag = "COMMIT"
	}
	if chain {
		s.requireBlock(tag + " AND CHAIN")
	} else if s.phase < inBlock {
		s.notify(wire.SeverityWarning, "25P01", "there is no transaction in progress")
	}
	if s.end(commit); chain {
		s.begin()
		s.sql.Settings.SetMode(mode)
		s.phase = inBlock
	}
	return tag
}

func (s *Session) findSavepoint(command, name string) int {
	s.requireBlock(command)
	for i, each := range slices.Backward(s.savepoints) {
		if each.name == name {
			return i
		}
	}
	panic(sqlerr.New("3B001", `savepoint "%s" does not exist`, name))
}

// setCharacteristics applies ISOLATION LEVEL and the like to the settings whose names have the prefix.
func (s *Session) setCharacteristics(options []*pg.Node, prefix string, local bool) {
	for _, item := range options {
		option := item.GetDefElem()
		s.sql.Settings.Set(prefix+option.Defname, new(constantText(option.Arg)), local)
	}
}

func constantText(n *pg.Node) string {
	switch v := n.GetAConst().GetVal().(type) {
	case *pg.A_Const_Sval:
		return v.Sval.Sval
	case *pg.A_Const_Fval:
		return v.Fval.Fval
	case *pg.A_Const_Ival:
		return strconv.Itoa(int(v.Ival.Ival))
	}
	panic(sqlerr.Unsupported("this form of a setting's value"))
}

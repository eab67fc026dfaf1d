package query

import (
	"slices"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/reflect/protoreflect"

	"holdfast/internal/agent/minidb/store"
	"holdfast/internal/shared/effects"
)

// Describe gives a table as package effects takes it. It has Columns only if nothing else in it draws on a sequence or reads the clock.
func Describe(table *store.Relation, sequences []effects.Sequence) effects.Table {
	described := effects.Table{Name: table.Name, Sequences: table.Advances, Flags: effects.TransactionTime}
	if slices.ContainsFunc(table.Checks, func(c store.Check) bool { return generates(decode(c.Condition)) }) {
		return described
	}
	columns := make([]effects.Column, len(table.Columns))
	for i, column := range table.Columns {
		if columns[i].Name = column.Name; column.Default == "" {
			continue
		}
		n := decode(column.Default)
		name, args := "", n.GetFuncCall().GetArgs()
		if call := n.GetFuncCall(); call != nil {
			name = builtinName(call.Funcname)
		}
		sequence := slices.IndexFunc(sequences, func(q effects.Sequence) bool {
			return name == "nextval" && args[0].GetAConst().GetSval().GetSval() == QuoteIdentifier(q.Name)
		})
		switch {
		case sequence >= 0:
			columns[i].Sequence = sequences[sequence].OID
		case effects.MakesUUID(name):
			columns[i].UUID = true
		case name == "now", n.GetSqlvalueFunction().GetOp() == pg.SQLValueFunctionOp_SVFOP_CURRENT_TIMESTAMP:
			columns[i].Clock = "current_timestamp"
		case generates(n):
			return described
		}
	}
	described.Columns, described.Flags = columns, 0
	return described
}

func generates(n *pg.Node) (found bool) {
	eachMessage(n, func(m protoreflect.Message) {
		switch n := m.Interface().(type) {
		case *pg.SQLValueFunction:
			found = true
		case *pg.FuncCall:
			found = found || slices.Contains([]string{"nextval", "now", "transaction_timestamp"}, builtinName(n.Funcname))
		}
	})
	return found
}

package generated

import (
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5/pgproto3"
	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// value is a column of a row, or a parameter.
type value struct {
	data   []byte
	binary bool
}

// A value that is misread is harmless: the replay then shows another, and diverges.

func (v value) integer() (int64, bool) {
	switch {
	case v.binary && len(v.data) == 2:
		return int64(int16(binary.BigEndian.Uint16(v.data))), true
	case v.binary && len(v.data) == 4:
		return int64(int32(binary.BigEndian.Uint32(v.data))), true
	case v.binary && len(v.data) == 8:
		return int64(binary.BigEndian.Uint64(v.data)), true
	}
	n, err := strconv.ParseInt(string(v.data), 10, 64)
	return n, err == nil
}

// uuid returns uuid.Nil for anything else.
func (v value) uuid() (id uuid.UUID) {
	if id.Scan(v.data) != nil {
		return uuid.Nil
	}
	return id
}

// decodeBind gives an empty one for a Query, and for a message that the server will refuse.
func decodeBind(msg []byte) (bind pgproto3.Bind) {
	if len(msg) == 0 || bind.Decode(msg[wire.HeaderSize:]) != nil {
		return pgproto3.Bind{}
	}
	return bind
}

func isBinary(formats []int16, i int) bool {
	return len(formats) > 0 && formats[min(i, len(formats)-1)] != 0
}

// column returns one of each of the rows that a Bind has led to.
func column(rows, bind []byte, i int) (values []value) {
	binary := isBinary(decodeBind(bind).ResultFormatCodes, i)
	for msg := range wire.Messages(rows) {
		row := wire.Body(msg)
		row.Uint16()
		for range i {
			row.Value()
		}
		values = append(values, value{row.Value(), binary})
	}
	return values
}

// given returns the value of a constant or a parameter. Anything else has no data.
func given(n *pg.Node, bind []byte) value {
	n = bare(n)
	if b, i := decodeBind(bind), int(n.GetParamRef().GetNumber())-1; i >= 0 && i < len(b.Parameters) {
		return value{b.Parameters[i], isBinary(b.ParameterFormatCodes, i)}
	}
	switch c := n.GetAConst().GetVal().(type) {
	case *pg.A_Const_Sval:
		return value{data: []byte(c.Sval.Sval)}
	case *pg.A_Const_Ival:
		return value{data: strconv.AppendInt(nil, int64(c.Ival.Ival), 10)}
	case *pg.A_Const_Fval:
		return value{data: []byte(c.Fval.Fval)}
	}
	return value{}
}

// bare strips casts that lose nothing of an integer or a UUID.
func bare(n *pg.Node) *pg.Node {
	for {
		to := n.GetTypeCast().GetTypeName()
		if !slices.Contains([]string{"int2", "int4", "int8", "uuid", "text", "varchar"}, lastName(to.GetNames())) || to.Typmods != nil || to.ArrayBounds != nil {
			return n
		}
		n = n.GetTypeCast().Arg
	}
}

func isStar(n *pg.Node) bool {
	parts := slices.Concat(n.GetColumnRef().GetFields(), n.GetAIndirection().GetIndirection())
	return len(parts) > 0 && parts[len(parts)-1].GetAStar() != nil
}

// plainTargets returns the expression of each of a query's columns, or nil if it has a star or is no simple SELECT.
func plainTargets(n *pg.SelectStmt) (targets []*pg.Node) {
	for _, target := range n.GetTargetList() {
		targets = append(targets, target.GetResTarget().Val)
	}
	if n.GetIntoClause() != nil || slices.ContainsFunc(targets, isStar) {
		return nil
	}
	return targets
}

// shownColumns maps the places of a table's columns to theirs in a RETURNING list. alone says that no other table is in scope.
func shownColumns(list []*pg.Node, relation *pg.RangeVar, table *effects.Target, alone bool) map[int]int {
	called := relation.Relname
	if relation.Alias != nil {
		called = relation.Alias.Aliasname
	}
	places, next := map[int]int{}, 0
	for _, item := range list {
		n := bare(item.GetResTarget().Val)
		fields := n.GetColumnRef().GetFields()
		own := len(fields) == 1 && (alone || !isStar(n)) || len(fields) > 1 && lastName(fields[:len(fields)-1]) == called
		switch place := table.Place(lastName(fields)); {
		case isStar(n) && !own:
			return places
		case isStar(n):
			for place := range table.Width() {
				places[place], next = next, next+1
			}
			continue
		case own && place >= 0:
			places[place] = next
		}
		next++
	}
	return places
}

// passesOn recognizes a query that only gives columns of an INSERT in its WITH clause, and returns them as that has them.
func passesOn(n *pg.SelectStmt) (insert *pg.InsertStmt, shown []*pg.Node) {
	if len(n.FromClause) != 1 || n.WhereClause != nil || n.GroupClause != nil || n.SortClause != nil || n.DistinctClause != nil || n.LimitCount != nil || n.LimitOffset != nil {
		return nil, nil
	}
	from := n.FromClause[0].GetRangeVar()
	for _, item := range n.WithClause.GetCtes() {
		if cte := item.GetCommonTableExpr(); cte.Ctename == from.GetRelname() && from.Schemaname == "" && cte.Aliascolnames == nil && from.Alias.GetColnames() == nil {
			insert = cte.Ctequery.GetInsertStmt()
		}
	}
	renames := slices.ContainsFunc(insert.GetReturningList(), func(item *pg.Node) bool {
		return item.GetResTarget().Name != "" || len(item.GetResTarget().Val.GetColumnRef().GetFields()) != 1
	})
	for _, target := range n.TargetList {
		switch fields := target.GetResTarget().Val.GetColumnRef().GetFields(); {
		case fields != nil && isStar(target.GetResTarget().Val):
			shown = append(shown, insert.GetReturningList()...)
		case fields != nil && !renames:
			shown = append(shown, pg.MakeResTargetNodeWithVal(pg.MakeColumnRefNode(fields[len(fields)-1:], 0), 0))
		default:
			return nil, nil
		}
	}
	return insert, shown
}

package generated

import (
	"encoding/binary"
	"slices"
	"strconv"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5/pgproto3"
	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/shared/wire"
)

// value is a column of a row, or a parameter.
type value struct {
	data   []byte
	binary bool
	json   bool // it is a part of a JSON document
}

func (v value) exists() bool { return v.data != nil }

// identity is the same for an id in any format.
func (v value) identity() string {
	if n, ok := v.integer(); ok {
		return strconv.FormatInt(n, 10)
	} else if fullTime.Match(v.data) {
		return string(v.data)
	}
	return v.uuid().String()
}

func (v value) format() int16 {
	if v.binary {
		return pgproto3.BinaryFormat
	}
	return pgproto3.TextFormat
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
		values = append(values, value{data: row.Value(), binary: binary})
	}
	return values
}

// given returns the value of a constant or a parameter. Anything else has no data.
func given(n *pg.Node, bind []byte) value {
	n = bare(n)
	if b, i := decodeBind(bind), int(n.GetParamRef().GetNumber())-1; i >= 0 && i < len(b.Parameters) {
		return value{data: b.Parameters[i], binary: isBinary(b.ParameterFormatCodes, i)}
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

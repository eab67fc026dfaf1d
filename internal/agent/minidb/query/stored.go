package query

import (
	"reflect"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protopath"
	"google.golang.org/protobuf/reflect/protorange"
	"google.golang.org/protobuf/reflect/protoreflect"

	"holdfast/internal/agent/minidb/sqlerr"
)

// encode gives an expression as the catalog keeps it. That is its tree, since deparsed text can lack parentheses.
func encode(n *pg.Node) string {
	text, err := protojson.Marshal(n)
	if err != nil {
		sqlerr.Raise("XX000", "%v", err)
	}
	return string(text)
}

// isText is true of an expression as an earlier release wrote it.
func isText(stored string) bool { return strings.HasPrefix(stored, "SELECT ") }

// decode is the inverse of encode.
func decode(text string) *pg.Node {
	if isText(text) {
		return Parse(text)[0].Stmt.GetSelectStmt().TargetList[0].GetResTarget().Val
	}
	n := &pg.Node{}
	if err := protojson.Unmarshal([]byte(text), n); err != nil {
		sqlerr.Raise("XX000", "%v", err)
	}
	return n
}

// withStored compiles an expression of the catalog. While its table is being defined,
// the times in it are written back as what they mean in this session.
func (c *compiler) withStored(text *string, compile func(*pg.Node) *expr) *expr {
	n := decode(*text)
	e := compile(n)
	if c.stored {
		*text = encode(n)
	}
	return e
}

// unplaced copies an expression without its places in the text, so that equal ones compare equal.
func unplaced(n *pg.Node) *pg.Node {
	n = proto.CloneOf(n)
	eachMessage(n, func(m protoreflect.Message) {
		if location := m.Descriptor().Fields().ByName("location"); location != nil {
			m.Clear(location)
		}
	})
	return n
}

func eachMessage(n *pg.Node, visit func(protoreflect.Message)) {
	_ = protorange.Range(n.ProtoReflect(), func(v protopath.Values) error { // which never fails
		if m, ok := v.Index(-1).Value.Interface().(protoreflect.Message); ok {
			visit(m)
		}
		return nil
	})
}

func sameExpression(a, b *pg.Node) bool {
	return reflect.TypeOf(a.GetNode()) == reflect.TypeOf(b.GetNode()) && proto.Equal(unplaced(a), unplaced(b))
}

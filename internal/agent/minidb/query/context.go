// Package query compiles statements of the built-in database's SQL subset from
// PostgreSQL's parse trees into closures, and runs them. Errors, and anything
// outside the subset, are raised through sqlerr.
package query

import (
	"errors"
	"strconv"
	"strings"
	"time"

	pg "github.com/pganalyze/pg_query_go/v6"
	"github.com/pganalyze/pg_query_go/v6/parser"

	"holdfast/internal/agent/minidb/settings"
	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/store"
	"holdfast/internal/agent/minidb/value"
	"holdfast/internal/shared/effects"
)

// Host is the server, as far as SQL can reach it.
type Host interface {
	// Activity lists the clients' sessions.
	Activity() []Activity
	// Signal cancels a session's statement or ends the session, and reports whether it exists.
	Signal(pid uint32, terminate bool) bool
	// AlterSystem notes a server setting, or its reset if text is nil. Reload puts it into force.
	AlterSystem(name string, text *string)
	Reload()
}

// Activity is a row of pg_stat_activity.
type Activity struct {
	PID                                uint32
	User, Database, Application, State string
	Started                            time.Time
}

// Context is the session in which statements run.
type Context struct {
	Host           Host
	Store          *store.Store
	Txn            *store.Txn
	Settings       *settings.Values
	User, Database string
	// Notify sends the client a notice or warning.
	Notify func(severity, code, message string)

	TransactionStart, StatementStart time.Time

	currval      map[uint32]int64 // by sequence
	lastSequence uint32           // whose currval is lastval
}

// Zone is the session's time zone.
func (c *Context) Zone() *time.Location { return c.Settings.Zone }

// Now is the start of the transaction.
func (c *Context) Now() time.Time { return c.TransactionStart }

// DiscardSequences forgets currval and lastval.
func (c *Context) DiscardSequences() { c.currval, c.lastSequence = nil, 0 }

// RelationOID resolves the text of a regclass.
func (c *Context) RelationOID(text string) uint32 {
	r := c.relationNamed(text)
	if r == nil {
		raiseNoRelation(text)
	}
	return r.OID
}

func (c *Context) relationNamed(text string) *store.Relation {
	name := strings.TrimPrefix(strings.TrimPrefix(text, "public."), `"public".`)
	if len(name) > 2 && name[0] == '"' && name[len(name)-1] == '"' {
		return c.Txn.Latest(strings.ReplaceAll(name[1:len(name)-1], `""`, `"`))
	}
	return c.Txn.Latest(strings.ToLower(name))
}

// RelationName gives the text of a regclass.
func (c *Context) RelationName(oid uint32) string {
	if r := c.Txn.ByOID(oid); r != nil {
		return QuoteIdentifier(r.Name)
	}
	return strconv.FormatUint(uint64(oid), 10)
}

// QuoteIdentifier quotes a name unless it is plain lower case.
func QuoteIdentifier(name string) string {
	if name != "" && name[0] > '9' && strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789_") == "" {
		return name
	}
	return `"` + strings.ReplaceAll(name, `"`, `""`) + `"`
}

func raiseNoRelation(name string) { sqlerr.Raise("42P01", `relation "%s" does not exist`, name) }

// RequireWritable fails in a read-only transaction, which every one on a standby is.
func (c *Context) RequireWritable(action string) {
	if c.Settings.Mode.ReadOnly {
		sqlerr.Raise("25006", "cannot execute %s in a read-only transaction", action)
	}
}

// Parse cuts a text into statements.
func Parse(text string) []*pg.RawStmt {
	tree, err := effects.Parse(value.CheckText(text))
	if syntax, ok := errors.AsType[*parser.Error](err); ok {
		sqlerr.Raise("42601", "%s", syntax.Message)
	} else if err != nil {
		sqlerr.Raise("54001", "%v", err)
	}
	return tree.Stmts
}

// RefuseNode raises the error for a kind of statement or expression outside the subset.
func RefuseNode(n *pg.Node) {
	message := n.ProtoReflect()
	panic(sqlerr.Unsupported("this construct (%s)", message.WhichOneof(message.Descriptor().Oneofs().Get(0)).JSONName()))
}

func names(nodes []*pg.Node) []string {
	list := make([]string, len(nodes))
	for i, n := range nodes {
		list[i] = n.GetString_().GetSval()
	}
	return list
}

// builtinName reads the name of a function, operator or type.
func builtinName(nodes []*pg.Node) string {
	list := names(nodes)
	sqlerr.RefuseIf(len(list) > 2 || len(list) == 2 && list[0] != "pg_catalog", strings.Join(list, "."))
	return list[len(list)-1]
}

func relationName(v *pg.RangeVar) string {
	sqlerr.RefuseIf(v.Schemaname != "" && v.Schemaname != "public", v.Schemaname+"."+v.Relname)
	return v.Relname
}

// TypeOf resolves the name of a type, and its modifier.
func TypeOf(n *pg.TypeName) (value.Type, int32) {
	name := builtinName(n.Names)
	t := value.Named(name)
	var args []int32
	for _, arg := range n.Typmods {
		args = append(args, arg.GetAConst().GetIval().GetIval())
	}
	modifier, ok := t.Modifier(args)
	if len(n.ArrayBounds) > 0 {
		t, name, ok = t.Array(), name+"[]", len(args) == 0
	}
	sqlerr.RefuseIf(t == 0 || n.Setof, "the type "+name)
	sqlerr.RefuseIf(!ok, "that length or precision for "+name)
	return t, modifier
}

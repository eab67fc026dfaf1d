package effects

import (
	"encoding/binary"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/shared/sqltext"
)

// expression is a node of a stored tree with all its fields. See nodetree.go.
type expression struct {
	tag    string
	fields map[string]string
	args   []*expression
	datum  []byte
}

// readExpression follows an opening brace.
func (r *treeReader) readExpression() *expression {
	e, field := &expression{tag: r.token(), fields: map[string]string{}}, ""
	for t := r.token(); t != "}" && t != ""; t = r.token() {
		switch b, err := strconv.Atoi(t); {
		case t == "{":
			e.args = append(e.args, r.readExpression())
		case t[0] == ':':
			field = t[1:]
		case e.fields[field] == "":
			e.fields[field] = t
		case err == nil:
			e.datum = append(e.datum, byte(b))
		}
	}
	return e
}

// readDefault recognizes the defaults that a Column can describe. If it is a currval, Sequence is what that reads.
func (l *loader) readDefault(tree []byte) (_ Column, isCurrval bool) {
	const longest, implicit = 4 << 10, "2" // COERCE_IMPLICIT_CAST
	r := treeReader{text: string(tree)}
	if len(tree) > longest || r.token() != "{" {
		return Column{}, false
	}
	e := r.readExpression()
	// An assignment makes these casts again.
	for len(e.args) > 0 && e.fields["funcformat"]+e.fields["coerceformat"]+e.fields["relabelformat"]+e.fields["coercionformat"] == implicit {
		e = e.args[0]
	}
	switch name := l.builtinCalled(e); {
	case (name == "nextval" || name == "currval") && len(e.args[0].datum) == 8:
		return Column{Sequence: uint32(binary.NativeEndian.Uint64(e.args[0].datum))}, name == "currval"
	case wallClocks[name]:
		return Column{Stamp: true}, false
	case l.makesUUID(e):
		return Column{UUID: name != UUID7, UUID7: name == UUID7}, false
	case e.tag == "COERCEVIAIO" && parseOID(e.fields["resulttype"]) == typeText && l.makesUUID(e.args[0]):
		return Column{UUID: l.builtinCalled(e.args[0]) != UUID7, UUID7: l.builtinCalled(e.args[0]) == UUID7}, false
	}
	if sql := l.clockSQL(e); e.tag != "CONST" && !strings.Contains(sql, sqltext.Hole) {
		return Column{Clock: sql}, false
	}
	return Column{}, false
}

func (l *loader) builtinCalled(e *expression) string {
	return l.functions[parseOID(e.fields["funcid"]+e.fields["opfuncid"])].name
}

const uuidFunctionsQuery = `select oid from pg_proc where proname in ('gen_random_uuid', 'uuid_generate_v4') and prolang = 13`

func (l *loader) makesUUID(e *expression) bool {
	return MakesUUID(l.builtinCalled(e)) && len(e.args) == 0 || slices.Contains(l.uuidFunctions, parseOID(e.fields["funcid"]))
}

// clockKeywords is in the order of SQLValueFunctionOp.
var clockKeywords = [...]string{"current_date", "current_time", "current_time", "current_timestamp", "current_timestamp", "localtime", "localtime", "localtimestamp", "localtimestamp"}

var (
	// ofTimes compute one time from another.
	ofTimes = setOf(`now transaction_timestamp timezone timestamp timestamptz date date_trunc
		timestamptz_pl_interval timestamptz_mi_interval timestamp_pl_interval timestamp_mi_interval`)
	plainWord = regexp.MustCompile(`^[\w/+:-]+$`)
)

// clockSQL turns an expression of the transaction's time back into SQL. Any other has a hole.
func (l *loader) clockSQL(e *expression) string {
	const typeInt4, typeInterval = 23, 1186
	order, op, dataType := binary.NativeEndian, parseOID(e.fields["op"]), parseOID(e.fields["consttype"])
	switch name := l.builtinCalled(e); {
	case e.tag == "SQLVALUEFUNCTION" && op <= lastTimeFunction:
		return strings.TrimSuffix(clockKeywords[op]+"("+e.fields["typmod"]+")", "(-1)")
	case ofTimes[name]:
		args := make([]string, len(e.args))
		for i, arg := range e.args {
			args[i] = l.clockSQL(arg)
		}
		return `pg_catalog."` + name + `"(` + strings.Join(args, ", ") + ")"
	case dataType == typeText && len(e.datum) > 4 && plainWord.Match(e.datum[4:]):
		return "'" + string(e.datum[4:]) + "'::pg_catalog.text"
	case dataType == typeInt4 && len(e.datum) == 8:
		return strconv.Itoa(int(int32(order.Uint64(e.datum))))
	case dataType == typeInterval && len(e.datum) == 16:
		return fmt.Sprintf("'%+d months %+d days %+d microseconds'::interval", int32(order.Uint32(e.datum[12:])), int32(order.Uint32(e.datum[8:])), int64(order.Uint64(e.datum)))
	}
	return sqltext.Hole
}

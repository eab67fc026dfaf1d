package generated

import (
	"bytes"
	"encoding/json"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5/pgtype"
	pg "github.com/pganalyze/pg_query_go/v6"
)

// A value is kept if every step on its way from its source to the client can be undone. This file has those steps, and trace.go finds them.
// No reply would show that a value was taken from the wrong place, so a step gives nothing unless it is sure.

// origin is a column of the rows that a statement writes or reads, or else a call.
type origin struct {
	table *pg.RangeVar
	place int
	call  *pg.Node
}

// undo gives what a step was given, or a value without data. An aggregate gives several.
type undo func(value) []value

// trail leads from a value back to one origin.
type trail struct {
	origin
	steps  []undo // in the order in which the server has taken them
	alone  bool   // the value has nothing else in it
	padded bool   // but zeros, so that it may be of any length
	lossy  bool   // a step that leaves an id legible may have changed a text
	loose  bool   // rows may have been left out, repeated or reordered
}

// form is what is known of an expression. The zero value is for one that shows no generated value.
type form struct {
	trails []trail
	kind   kind
	fields []field // of a row or a tuple
	pieces []piece // of a text
	inner  *form   // of a list, or what has become JSON or text
	loose  bool    // as in a trail, and for all its parts
	sparse bool    // it may be an empty constant, or lack some keys of its JSON
}

type kind uint8

const (
	scalar kind = iota
	row
	tuple // an array with an expression for each element
	list  // and one with the same for all
	asJSON
	asText
)

// field is a column of a row.
type field struct {
	form
	name  string
	named func(string) bool // for a column of a table, whose name the catalog has only as a hash
	wild  bool              // its name is not known
	many  bool              // and it stands for any number of columns
}

var unknownFields = []field{{wild: true, many: true}}

func (f field) is(name string) bool {
	return name != "" && (f.name == name || f.named != nil && f.named(name))
}

func leaf(o origin) form { return form{trails: []trail{{origin: o, alone: true}}} }

func (f form) loosened(loose bool) form {
	f.loose = f.loose || loose
	return f
}

// mostTrails bounds those of one form. A row can have another twice, and so on.
const mostTrails = 4096

// through returns the trails after one more step. alone says that this adds nothing to a value.
func (f form) through(step undo, alone bool) (trails []trail) {
	for _, t := range f.trails[:min(len(f.trails), mostTrails)] {
		trails = append(trails, trail{t.origin, append(slices.Clip(t.steps), step), t.alone && alone, t.padded, t.lossy, t.loose || f.loose})
	}
	return trails
}

func one(step func(value) value) undo { return func(v value) []value { return []value{step(v)} } }

// computed is for a step that makes sense only of a value that stands alone.
func (f form) computed(step func(value) value) form {
	return form{trails: lossy(f.whereAlone().through(one(func(v value) value { return step(v.unquoted()) }), true))}
}

func lossy(trails []trail) []trail {
	for i := range trails {
		trails[i].lossy = true
	}
	return trails
}

func (f form) whereAlone() form {
	f.trails = slices.DeleteFunc(slices.Clone(f.trails), func(t trail) bool { return !t.alone })
	return f
}

// unquoted takes a string or a number out of JSON.
func (v value) unquoted() value {
	var text string
	switch {
	case !v.json:
		return v
	case string(v.data) == "null":
		return value{}
	case json.Unmarshal(v.data, &text) == nil:
		return value{data: []byte(text)}
	}
	return value{data: v.data}
}

func toText(f form) form {
	return form{kind: asText, inner: &f, sparse: f.sparse, trails: f.through(one(func(v value) value { return value{data: v.unquoted().data} }), true)}
}

func toJSON(f form) form {
	if f.kind == asJSON {
		return f
	}
	return form{kind: asJSON, inner: &f, trails: f.through(one(func(v value) value {
		return value{data: bytes.TrimPrefix(v.data, []byte{1}), json: true} // the version of jsonb's binary format
	}), false)}
}

func toInteger(f form) form { return linear(f, 1, 0) }

func toUUID(f form) form {
	return f.computed(func(v value) value {
		if v.uuid() == uuid.Nil {
			return value{}
		}
		return value{data: []byte(v.uuid().String())}
	})
}

// linear is for f * factor + offset.
func linear(f form, factor, offset int64) form {
	return f.computed(func(v value) value {
		if n, ok := v.integer(); ok && factor != 0 && (n-offset)%factor == 0 {
			return value{data: strconv.AppendInt(nil, (n-offset)/factor, 10)}
		}
		return value{}
	})
}

// unchanged is for a step that leaves an id legible.
func unchanged(f form) form {
	return form{trails: lossy(toText(f.whereAlone()).trails), sparse: f.sparse}
}

// padding marks the result of a step that may add zeros.
func (f form) padding() form {
	for i := range f.trails {
		f.trails[i].padded = true
	}
	return f
}

// unpadded is for a step that may cut a text short, which would leave what looks like a smaller number.
func (f form) unpadded() form {
	f.trails = slices.DeleteFunc(slices.Clone(f.trails), func(t trail) bool { return t.padded })
	return f
}

// zeroPadded is for lpad, which cuts a text that needs no padding.
func zeroPadded(f form) form {
	return f.unpadded().computed(func(v value) value {
		if !bytes.HasPrefix(v.data, []byte("0")) {
			return value{}
		}
		return value{data: v.data}
	}).padding()
}

func rowOf(fields []field) form {
	f, counted := form{kind: row, fields: fields}, true
	for i, c := range fields {
		if counted = counted && !c.many; c.trails == nil || len(f.trails) > mostTrails {
			continue
		}
		at, keyed := i, c.name != "" && lastCalled(fields, c.name) == i
		if !counted {
			at = -1
		}
		f.trails = append(f.trails, c.through(one(func(v value) value {
			if v.json && keyed {
				return members(v)[c.name]
			} else if v.json && c.named != nil {
				return memberOf(v, fields, i)
			}
			return nth(attributes(v), at)
		}), false)...)
	}
	return f
}

// memberOf returns that of a JSON object for a column whose name the catalog has only as a hash, if just one key can be its own.
func memberOf(object value, fields []field, i int) value {
	var found []value
	for key, v := range members(object) {
		if lastCalled(fields, key) == i {
			found = append(found, v)
		}
	}
	if len(found) != 1 {
		return value{}
	}
	return found[0]
}

// lastCalled returns the field that JSON has for a key, or -1 if that cannot be told.
func lastCalled(fields []field, key string) int {
	for i, c := range slices.Backward(fields) {
		if c.is(key) {
			return i
		} else if c.wild {
			break
		}
	}
	return -1
}

func tupleOf(fields []field) form {
	f := form{kind: tuple, fields: fields}
	for i, c := range fields {
		if len(f.trails) <= mostTrails {
			f.trails = append(f.trails, c.through(one(func(v value) value { return nth(elements(v), i) }), false)...)
		}
	}
	return f
}

func listOf(f form) form { return form{kind: list, inner: &f, trails: f.through(elements, false)} }

// valuesOf is for a JSON object with a key for each row.
func valuesOf(f form) form {
	return form{loose: true, trails: f.through(func(v value) []value {
		object := members(v)
		var values []value
		for _, key := range slices.Sorted(maps.Keys(object)) {
			values = append(values, object[key])
		}
		return values
	}, false)}
}

// separated is for a list as text.
func separated(f form, separator string) form {
	if separator == "" || strings.ContainsAny(separator, "-0123456789abcdefABCDEF") {
		return form{}
	}
	return form{trails: f.whereAlone().through(func(v value) (values []value) {
		for part := range bytes.SplitSeq(v.unquoted().data, []byte(separator)) {
			values = append(values, value{data: part})
		}
		return values
	}, false), loose: true} // it leaves NULLs out
}

// piece is a part of a text: a constant, or the output of a value.
type piece struct {
	form
	constant *string
}

// joined is for a text that is made of pieces. It is read only if there is just one way to cut it.
func joined(pieces []piece) (f form) {
	const mostPieces, anything, id = 32, `(.*)`, `([[:xdigit:]]{8}(?:-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12}|-?\d*)`
	const shortestID = `(-?\d*|[[:xdigit:]]{8}(?:-[[:xdigit:]]{4}){3}-[[:xdigit:]]{12})`
	pattern := func(flags string, at int, own string) *regexp.Regexp {
		parts := slices.Repeat([]string{anything}, len(pieces))
		for i, p := range pieces {
			if p.constant != nil {
				parts[i] = "(" + regexp.QuoteMeta(*p.constant) + ")"
			}
		}
		parts[at] = own
		return regexp.MustCompile(flags + "^" + strings.Join(parts, "") + "$")
	}
	cut := func(at int, long, short string) undo {
		var longest, shortest *regexp.Regexp
		return one(func(v value) value {
			if longest == nil {
				longest, shortest = pattern("(?s)", at, long), pattern("(?sU)", at, short)
			}
			text := v.unquoted().data
			if cuts := longest.FindSubmatchIndex(text); cuts != nil && slices.Equal(cuts, shortest.FindSubmatchIndex(text)) {
				return value{data: text[cuts[2*at+2]:cuts[2*at+3]]}
			}
			return value{}
		})
	}
	if len(pieces) > mostPieces {
		return form{}
	}
	f.pieces = pieces
	for i := range pieces {
		f.trails = append(f.trails, lossy(pieces[i].through(cut(i, anything, anything), false))...)
		if !pieces[i].sparse {
			f.trails = append(f.trails, lossy(pieces[i].whereAlone().through(cut(i, id, shortestID), false))...)
		}
	}
	return f
}

func nth(values []value, i int) value {
	if i < 0 || i >= len(values) {
		return value{}
	}
	return values[i]
}

// members returns those of a JSON object.
func members(v value) map[string]value {
	var object map[string]json.RawMessage
	_ = json.Unmarshal(v.data, &object) // anything else has none
	values := map[string]value{}
	for key, data := range object {
		values[key] = value{data: data, json: true}
	}
	return values
}

// attributes returns those of a row.
func attributes(v value) (values []value) {
	var scanner interface {
		Next() bool
		Bytes() []byte
	}
	switch {
	case v.json:
		return nil
	case v.binary:
		scanner = pgtype.NewCompositeBinaryScanner(nil, v.data)
	default:
		scanner = pgtype.NewCompositeTextScanner(nil, v.data)
	}
	for scanner.Next() {
		values = append(values, value{data: scanner.Bytes(), binary: v.binary})
	}
	return values
}

// elements returns those of an array.
func elements(v value) (values []value) {
	if v.json {
		var array []json.RawMessage
		_ = json.Unmarshal(v.data, &array) // anything else has none
		for _, data := range array {
			values = append(values, value{data: data, json: true})
		}
		return values
	}
	var array pgtype.Array[pgtype.Text] // which takes the bytes of any type as they are
	if pgtype.NewMap().Scan(pgtype.TextArrayOID, v.format(), v.data, &array) != nil || len(array.Dims) != 1 {
		return nil
	}
	for _, element := range array.Elements {
		if values = append(values, value{}); element.Valid {
			values[len(values)-1] = value{data: []byte(element.String), binary: v.binary}
		}
	}
	return values
}

// reply is a statement's rows, and the form of each.
type reply struct {
	form
	rows, bind []byte
}

// exactly leaves out the steps that are only sure for an id.
func (r reply) exactly() reply {
	r.fields = slices.Clone(r.fields)
	for i := range r.fields {
		r.fields[i].trails = slices.DeleteFunc(slices.Clone(r.fields[i].trails), func(t trail) bool { return t.lossy })
	}
	return r
}

// of returns the values that the client has seen of an origin. Unless loose, there is one for each row that this
// has given, in order. Otherwise they are some of those, each once.
func (r reply) of(o origin) (values []value, loose bool) {
	seen := map[string]bool{}
	for i := 0; i < len(r.fields) && !r.fields[i].many; i++ {
		for _, t := range r.fields[i].trails {
			if t.origin != o {
				continue
			}
			found := t.follow(column(r.rows, r.bind, i))
			if !r.loose && !r.fields[i].loose && !t.loose && slices.ContainsFunc(found, value.exists) {
				return found, false
			}
			for _, v := range found {
				if key := v.identity(); v.exists() && !seen[key] {
					values, seen[key] = append(values, v), true
				}
			}
		}
	}
	return values, values != nil
}

func (t trail) follow(values []value) []value {
	for _, step := range slices.Backward(t.steps) {
		var before []value
		for _, v := range values {
			before = append(before, step(v)...)
		}
		values = before
	}
	for i, v := range values {
		values[i] = v.unquoted()
	}
	return values
}

package query

import (
	"bufio"
	"bytes"
	encoding "encoding/binary"
	"io"
	"regexp"
	"strconv"
	"strings"

	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/store"
	"holdfast/internal/agent/minidb/value"
)

// copyReader cuts the data of a COPY into rows of fields. A nil field is NULL.
type copyReader struct {
	*bufio.Reader
	format, delimiter, null string
	header                  bool
}

func newCopyReader(options []*pg.Node) *copyReader {
	given := map[string]string{"format": "text"}
	for _, item := range options {
		option := item.GetDefElem()
		switch arg := option.Arg.GetNode().(type) {
		case nil:
			given[option.Defname] = "on"
		case *pg.Node_String_:
			given[option.Defname] = arg.String_.Sval
		case *pg.Node_Boolean:
			given[option.Defname] = strconv.FormatBool(arg.Boolean.Boolval)
		case *pg.Node_Integer:
			given[option.Defname] = strconv.Itoa(int(arg.Integer.Ival))
		default:
			panic(sqlerr.Unsupported("this value of the COPY option %s", option.Defname))
		}
	}
	r := &copyReader{format: given["format"], delimiter: "\t", null: `\N`}
	if r.format == "csv" {
		r.delimiter, r.null = ",", ""
	} else if r.format != "text" && r.format != "binary" {
		sqlerr.Raise("22023", `COPY format "%s" not recognized`, r.format)
	}
	for name, text := range given {
		switch name {
		case "format", "freeze":
		case "delimiter":
			r.delimiter = text
		case "null":
			r.null = text
		case "header":
			var ok bool
			r.header, ok = value.ParseBool(text)
			sqlerr.RefuseIf(!ok, "the COPY option header "+text)
		default:
			panic(sqlerr.Unsupported("the COPY option %s", name))
		}
	}
	sqlerr.RefuseIf(len(r.delimiter) != 1, "a COPY delimiter that is not one byte")
	return r
}

// Copy runs COPY FROM STDIN and returns the number of rows. It calls open when
// it is ready for the data. The reader raises its failures, and returns only io.EOF.
func (c *Context) Copy(n *pg.CopyStmt, open func(binary bool, columns int) io.Reader) (count int) {
	sqlerr.RefuseIf(!n.IsFrom || n.Filename != "" || n.WhereClause != nil, "any COPY but COPY FROM STDIN")
	c.Table(n.Relation)
	c.RequireWritable("COPY FROM")
	table := c.LockTable(n.Relation, store.Shared)
	c.Txn.Snapshot()
	defer c.Txn.EndStatement()
	c.Txn.RequireLatest(c.Txn.Lookup(table.Name))
	compiler, f := c.standalone()
	t, numbers, r := compiler.newTarget(table), columnNumbers(&table.Definition, names(n.Attlist)), newCopyReader(n.Options)
	defaults := make([]*expr, len(t.Columns))
	for _, i := range numbers {
		defaults[i] = constant(t.Columns[i].Type, value.Null)
	}
	compiler.withDefaults(t, defaults)

	r.Reader = bufio.NewReader(open(r.format == "binary", len(numbers)))
	next := r.textRow
	if r.format == "binary" {
		next = r.binaryRow
		r.binaryHeader()
	} else if r.header {
		next()
	}
	for fields := next(); fields != nil; fields, count = next(), count+1 {
		c.Txn.CheckInterrupt()
		if len(fields) > len(numbers) {
			raiseBadCopy("extra data after last expected column")
		}
		row := evalAll(f, defaults)
		for i, number := range numbers {
			column := t.Columns[number]
			if i == len(fields) {
				raiseBadCopy(`missing data for column "` + column.Name + `"`)
			}
			row[number] = column.Type.Fit(column.Type.Decode(c, fields[i], r.format == "binary"), column.Modifier, value.Assignment)
		}
		t.write(f, store.Tuple{}, row)
	}
	_, _ = io.Copy(io.Discard, r) // whatever follows the end marker
	return count
}

func raiseBadCopy(message string) { sqlerr.Raise("22P04", "%s", message) }

// textRow reads a row in the text or the CSV format, or returns nil at the end.
func (r *copyReader) textRow() (fields [][]byte) {
	line, _ := r.ReadBytes('\n')
	if len(line) == 0 || string(bytes.TrimRight(line, "\r\n")) == `\.` {
		return nil
	}
	csv, start, quoted := r.format == "csv", 0, false
	for i := 0; ; i++ {
		if i >= len(line) && (quoted || line[len(line)-1] == '\n') { // the newline was part of a field
			more, _ := r.ReadBytes('\n')
			if line = append(line, more...); quoted && len(more) == 0 {
				raiseBadCopy("unterminated CSV quoted field")
			}
		}
		switch last := i >= len(line) || line[i] == '\n' || string(line[i:min(i+2, len(line))]) == "\r\n"; {
		case i < len(line) && csv && line[i] == '"':
			quoted = !quoted
		case quoted:
		case last:
			return append(fields, r.field(line[start:min(i, len(line))]))
		case line[i] == '\r':
			panic(sqlerr.Unsupported("a carriage return in COPY data that is not quoted and has no line feed"))
		case line[i] == '\\' && !csv:
			if i++; i < len(line) && line[i] == '.' {
				raiseBadCopy("end-of-copy marker corrupt")
			}
		case line[i] == r.delimiter[0]:
			fields, start = append(fields, r.field(line[start:i])), i+1
		}
	}
}

var (
	csvQuoted  = regexp.MustCompile(`"(?:[^"]|"")*"`)
	textEscape = regexp.MustCompile(`(?s)\\(?:[0-7]{1,3}|x[0-9a-fA-F]{1,2}|.)`)
)

func (r *copyReader) field(raw []byte) []byte {
	switch {
	case string(raw) == r.null:
		return nil
	case r.format == "csv" && bytes.IndexByte(raw, '"') >= 0:
		return append([]byte{}, csvQuoted.ReplaceAllFunc(raw, func(part []byte) []byte {
			return bytes.ReplaceAll(part[1:len(part)-1], []byte(`""`), []byte(`"`))
		})...)
	case r.format == "text" && bytes.IndexByte(raw, '\\') >= 0:
		return textEscape.ReplaceAllFunc(raw, func(escape []byte) []byte {
			if n, err := strconv.ParseUint("0"+string(escape[1:]), 0, 16); err == nil { // octal, or hexadecimal after x
				return []byte{byte(n)}
			} else if i := strings.IndexByte("bfnrtv", escape[1]); i >= 0 {
				return []byte{"\b\f\n\r\t\v"[i]}
			}
			return escape[1:]
		})
	}
	return raw
}

func (r *copyReader) take(n int64) []byte {
	p, _ := io.ReadAll(io.LimitReader(r, n))
	if int64(len(p)) != n {
		raiseBadCopy("unexpected EOF in COPY data")
	}
	return p
}

func (r *copyReader) word() int64 { return int64(int32(encoding.BigEndian.Uint32(r.take(4)))) }

func (r *copyReader) binaryHeader() {
	const signature = "PGCOPY\n\377\r\n\000"
	if string(r.take(int64(len(signature)))) != signature || r.word()>>16 != 0 {
		raiseBadCopy("COPY file signature not recognized")
	}
	r.take(r.word())
}

func (r *copyReader) binaryRow() [][]byte {
	if _, err := r.Peek(1); err != nil {
		return nil
	}
	count := int16(encoding.BigEndian.Uint16(r.take(2)))
	if count < 0 {
		return nil
	}
	fields := make([][]byte, count)
	for i := range fields {
		if size := r.word(); size != -1 {
			fields[i] = r.take(size)
		}
	}
	return fields
}

package pgtest

import (
	"crypto/sha256"
	"fmt"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
)

// Reply is one message from the server, as text.
type Reply struct {
	Type string // as the protocol names it, or EOF
	// Brief is what every supported server version says alike.
	Brief string
	// Detail is the rest, such as an error's wording. It is compared only
	// between servers of one version.
	Detail string
}

// Replies are the answer to a step.
type Replies []Reply

const (
	firstUserOID = 16384 // these differ from server to server
	longestValue = 100   // longer values are shown by their digest
	longestRun   = 24    // and so are longer answers
)

func render(message pgproto3.BackendMessage) Reply {
	reply := Reply{Type: reflect.TypeOf(message).Elem().Name()}
	var brief []string
	switch m := message.(type) {
	case *pgproto3.RowDescription:
		for _, field := range m.Fields {
			brief = append(brief, fmt.Sprintf("%s:%s%s", quote(field.Name), typeName(field.DataTypeOID), strings.Repeat(":binary", int(field.Format))))
			reply.Detail += fmt.Sprintf("(%t %d %d %d)", field.TableOID != 0, field.TableAttributeNumber, field.DataTypeSize, field.TypeModifier)
		}
	case *pgproto3.ParameterDescription:
		for _, oid := range m.ParameterOIDs {
			brief = append(brief, typeName(oid))
		}
	case *pgproto3.DataRow:
		for _, value := range m.Values {
			brief = append(brief, quote(value))
		}
	case *pgproto3.CommandComplete:
		reply.Brief = string(m.CommandTag)
	case *pgproto3.ReadyForQuery:
		reply.Brief = string(m.TxStatus)
	case *pgproto3.ParameterStatus:
		reply.Brief = m.Name + "=" + quote([]byte(m.Value))
	case *pgproto3.ErrorResponse:
		reply.Brief, reply.Detail = renderError(m)
	case *pgproto3.NoticeResponse:
		reply.Brief, reply.Detail = renderError((*pgproto3.ErrorResponse)(m))
	case *pgproto3.NotificationResponse:
		brief = []string{quote([]byte(m.Channel)), quote([]byte(m.Payload))}
	case *pgproto3.CopyData:
		reply.Brief = quote(m.Data)
	case *pgproto3.CopyInResponse:
		reply.Brief = fmt.Sprint(m.ColumnFormatCodes)
	case *pgproto3.CopyOutResponse:
		reply.Brief = fmt.Sprint(m.ColumnFormatCodes)
	case *pgproto3.FunctionCallResponse:
		reply.Brief = quote(m.Result)
	}
	reply.Brief += strings.Join(brief, " ")
	return reply
}

func renderError(e *pgproto3.ErrorResponse) (brief, detail string) {
	detail = fmt.Sprintf("%q", slices.DeleteFunc(
		[]string{e.Message, e.Detail, e.Hint, e.Where, e.TableName, e.ConstraintName},
		func(field string) bool { return field == "" }))
	if e.Position != 0 {
		detail += fmt.Sprint(" at ", e.Position)
	}
	return e.SeverityUnlocalized + " " + e.Code, detail
}

func typeName(oid uint32) string {
	if oid >= firstUserOID {
		return "user"
	}
	return fmt.Sprint(oid)
}

func quote(value []byte) string {
	quoted := strconv.Quote(string(value))
	switch {
	case value == nil:
		return "NULL"
	case len(value) > longestValue:
		return fmt.Sprintf("(%d bytes, %.4x)", len(value), sha256.Sum256(value))
	case len(value) > 0 && len(quoted) == len(value)+2 && !strings.Contains(quoted, " "):
		return string(value)
	}
	return quoted
}

// Brief lists the replies as a transcript records them.
func (replies Replies) Brief() []string {
	var lines []string
	for _, r := range replies {
		// Only PostgreSQL 18 reports search_path.
		if r.Type != "ParameterStatus" || !strings.HasPrefix(r.Brief, "search_path=") {
			lines = append(lines, strings.TrimSpace(r.Type+" "+r.Brief))
		}
	}
	return shorten(lines)
}

// String shows everything that is compared between servers of one version.
func (replies Replies) String() string {
	var lines []string
	for _, r := range replies {
		lines = append(lines, strings.TrimSpace(r.Type+" "+r.Brief+" "+r.Detail))
	}
	return indent + strings.Join(shorten(lines), "\n"+indent)
}

func shorten(lines []string) []string {
	if len(lines) <= longestRun {
		return lines
	}
	const kept = longestRun / 4
	middle := lines[kept : len(lines)-kept]
	digest := fmt.Sprintf("(%d more, %.4x)", len(middle), sha256.Sum256([]byte(strings.Join(middle, "\n"))))
	return slices.Concat(lines[:kept], []string{digest}, lines[len(lines)-kept:])
}

// Of returns the brief form of each reply of one type.
func (replies Replies) Of(kind string) []string {
	var found []string
	for _, r := range replies {
		if r.Type == kind {
			found = append(found, r.Brief)
		}
	}
	return found
}

// Failure returns the first error, such as "ERROR 40001", or "EOF", or "".
func (replies Replies) Failure() string {
	if errors := replies.Of("ErrorResponse"); len(errors) > 0 {
		return errors[0]
	}
	if len(replies.Of("EOF")) > 0 {
		return "EOF"
	}
	return ""
}

// sortStatuses orders each run of ParameterStatus, whose order means nothing.
func (replies Replies) sortStatuses() {
	for start := 0; start < len(replies); start++ {
		end := start
		for end < len(replies) && replies[end].Type == "ParameterStatus" {
			end++
		}
		slices.SortStableFunc(replies[start:end], func(a, b Reply) int { return strings.Compare(a.Brief, b.Brief) })
		start = end
	}
}

package replays

import (
	"encoding/binary"
	"fmt"
	"strings"
	"time"

	"github.com/google/uuid"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"holdfast/internal/tools/testkit"
	"holdfast/test/pgtest"
)

// answer is all that a client was told for one step.
type answer struct {
	lines   []string
	failure string // such as "ERROR 40001"
	detail  string
}

// session is a client that notes its answers, and uses the values in them.
type session struct {
	*pgtest.Client
	fields []pgproto3.FieldDescription
	answer answer
	seen   map[string]string
}

func watch(client *pgtest.Client) *session {
	s := &session{Client: client, seen: map[string]string{"SEEN_ID": "1", "SEEN_UUID": uuid.Nil.String(), "SEEN_TIME": "2001-01-01"}}
	client.Patience, client.Watch = testkit.Patience, s.note
	return s
}

func (s *session) ask(text string) (answer, error) {
	for name, value := range s.seen {
		text = strings.ReplaceAll(text, name, value)
	}
	s.answer, s.fields = answer{}, nil
	replies, err := s.Do(text)
	s.answer.failure = replies.Failure()
	for _, value := range freshValue.FindAllString(strings.Join(s.answer.lines, "\n"), -1) {
		if kind := kindOf(value); kind != "" {
			s.seen["SEEN_"+kind] = value
		}
	}
	return s.answer, err
}

func (s *session) note(message pgproto3.BackendMessage) {
	var line string
	switch m := message.(type) {
	case *pgproto3.RowDescription:
		s.fields = append(s.fields[:0], m.Fields...)
		return
	case *pgproto3.DataRow:
		line = "row"
		for i, value := range m.Values {
			line += " | " + s.text(i, value)
		}
	case *pgproto3.CopyData:
		line = "copy " + strings.TrimSpace(string(m.Data))
	case *pgproto3.CommandComplete:
		line = string(m.CommandTag)
	case *pgproto3.PortalSuspended:
		line = "suspended"
	case *pgproto3.ReadyForQuery:
		line = "ready " + string(m.TxStatus)
	case *pgproto3.NoticeResponse:
		if m.SeverityUnlocalized != "NOTICE" { // the manual allows a missing warning
			return
		}
		line = "notice " + m.Message
	case *pgproto3.ErrorResponse:
		line, s.answer.detail = "error "+m.Code, m.Message+": "+m.Detail
	default:
		return
	}
	s.answer.lines = append(s.answer.lines, line)
}

// text decodes the types that the grammar asks for in binary.
func (s *session) text(column int, value []byte) string {
	if value == nil {
		return "NULL"
	}
	if column < len(s.fields) && s.fields[column].Format == pgproto3.BinaryFormat {
		switch s.fields[column].DataTypeOID {
		case pgtype.Int4OID:
			return fmt.Sprint(binary.BigEndian.Uint32(value))
		case pgtype.Int8OID:
			return fmt.Sprint(binary.BigEndian.Uint64(value))
		case pgtype.UUIDOID:
			return uuid.UUID(value).String()
		case pgtype.TimestamptzOID:
			const year2000 = 946684800e6
			return time.UnixMicro(year2000 + int64(binary.BigEndian.Uint64(value))).UTC().Format(timeLayout)
		}
	}
	return string(value)
}

package console

import (
	"context"
	"errors"
	"io"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"holdfast/internal/shared/wire"
)

const (
	maxMessage = 64 << 10
	maxNames   = 1000 // statements, and portals, in one session
	flushRows  = 1000

	codeProtocol    = "08P01"
	codeNoStatement = "26000"
	codeNoPortal    = "34000"
	codeSyntax      = "42601"
	codeLimit       = "54000"
	codeFailed      = "55000"
	codeShutdown    = "57P01"
)

// greeting has what drivers insist on. psql compares server_version with its own.
var greeting = [][2]string{
	{"server_version", "15.0 (Holdfast console)"}, {"server_encoding", "UTF8"}, {"client_encoding", "UTF8"},
	{"DateStyle", "ISO, MDY"}, {"TimeZone", "UTC"}, {"integer_datetimes", "on"}, {"standard_conforming_strings", "on"},
}

type portal struct {
	statement
	formats []int16
	rows    [][]any // still to be sent
	ran     bool
}

func (p *portal) format(column int) int16 {
	if len(p.formats) == 0 {
		return pgtype.TextFormatCode
	}
	return p.formats[min(column, len(p.formats)-1)]
}

type session struct {
	*pgproto3.Backend
	ctx        context.Context
	commands   []Command
	types      *pgtype.Map
	statements map[string]statement
	portals    map[string]*portal
	status     byte
	skipping   bool // until Sync, after an error
	isReady    bool // the last reply is a ReadyForQuery
	after      []func()
}

// Serve runs a session on a connection that has been sent AuthenticationOk,
// until the client leaves. The caller closes conn, also to end it early.
func Serve(ctx context.Context, conn io.ReadWriter, commands []Command) error {
	s := &session{
		Backend: pgproto3.NewBackend(conn, conn), ctx: ctx, commands: commands, types: pgtype.NewMap(),
		statements: map[string]statement{}, portals: map[string]*portal{}, status: wire.Idle,
	}
	s.SetMaxBodyLen(maxMessage)
	for _, p := range greeting {
		s.Send(&pgproto3.ParameterStatus{Name: p[0], Value: p[1]})
	}
	s.Send(&pgproto3.BackendKeyData{SecretKey: make([]byte, 4)})
	s.ready()
	defer s.answered()
	for {
		if err := s.Flush(); err != nil {
			return err
		}
		if s.isReady {
			s.answered()
		}
		msg, err := s.Receive()
		if _, left := msg.(*pgproto3.Terminate); left || errors.Is(err, io.ErrUnexpectedEOF) {
			return nil
		} else if err != nil {
			fatal := &wire.Error{Severity: wire.SeverityFatal, Code: codeProtocol, Message: err.Error()}
			if ctx.Err() != nil {
				fatal.Code, fatal.Message = codeShutdown, "terminating connection, since this process has stopped or handed over to another"
			}
			s.fail(fatal)
			return errors.Join(err, s.Flush())
		}
		s.handle(msg)
	}
}

func (s *session) answered() {
	for _, f := range s.after {
		f()
	}
	s.after = nil
}

func (s *session) handle(msg pgproto3.FrontendMessage) {
	s.isReady = false
	if _, ok := msg.(*pgproto3.Sync); ok {
		s.skipping = false
		s.ready()
	} else if query, ok := msg.(*pgproto3.Query); ok && !s.skipping {
		s.fail(s.query(query.String))
		s.ready()
	} else if !s.skipping {
		s.skipping = s.fail(s.extended(msg))
	}
}

func (s *session) ready() {
	if s.isReady = true; s.status == wire.Idle {
		clear(s.portals)
	}
	s.Send(&pgproto3.ReadyForQuery{TxStatus: s.status})
}

// fail sends err, and reports whether there was one.
func (s *session) fail(err error) bool {
	if err == nil {
		return false
	}
	e := Errorf(codeFailed, "%v", err)
	errors.As(err, &e)
	s.Send(&pgproto3.ErrorResponse{Severity: e.Severity, SeverityUnlocalized: e.Severity, Code: e.Code, Message: e.Message, Detail: e.Detail, Hint: e.Hint})
	return true
}

func (s *session) query(text string) error {
	statements, err := parse(s.commands, text)
	if err != nil {
		return err
	}
	if len(statements) == 0 {
		s.Send(&pgproto3.EmptyQueryResponse{})
	}
	for _, st := range statements {
		p := &portal{statement: st}
		if st.Columns != nil {
			s.describe(p)
		}
		if err := s.execute(p, 0); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) extended(msg pgproto3.FrontendMessage) error {
	switch m := msg.(type) {
	case *pgproto3.Parse:
		return s.prepare(m)
	case *pgproto3.Bind:
		p, err := s.lookUp('S', m.PreparedStatement)
		if err != nil {
			return err
		}
		if len(s.portals) >= maxNames {
			return Errorf(codeLimit, "too many portals")
		}
		p.formats = append(p.formats, m.ResultFormatCodes...)
		s.portals[m.DestinationPortal] = p
		s.Send(&pgproto3.BindComplete{})
	case *pgproto3.Describe:
		p, err := s.lookUp(m.ObjectType, m.Name)
		if err != nil {
			return err
		}
		if m.ObjectType == 'S' {
			s.Send(&pgproto3.ParameterDescription{})
		}
		s.describe(p)
	case *pgproto3.Execute:
		p, err := s.lookUp('P', m.Portal)
		if err != nil {
			return err
		}
		return s.execute(p, int(m.MaxRows))
	case *pgproto3.Close:
		if m.ObjectType == 'S' {
			delete(s.statements, m.Name)
		} else {
			delete(s.portals, m.Name)
		}
		s.Send(&pgproto3.CloseComplete{})
	case *pgproto3.Flush:
	default:
		return Errorf(codeProtocol, "the admin console does not take this kind of message")
	}
	return nil
}

func (s *session) prepare(m *pgproto3.Parse) error {
	statements, err := parse(s.commands, m.Query)
	switch {
	case err != nil:
		return err
	case len(statements) > 1:
		return Errorf(codeSyntax, "cannot insert multiple commands into a prepared statement")
	case len(s.statements) >= maxNames:
		return Errorf(codeLimit, "too many prepared statements")
	}
	s.statements[m.Name] = append(statements, statement{})[0]
	s.Send(&pgproto3.ParseComplete{})
	return nil
}

// lookUp finds a portal, or makes a new one of a statement if kind is 'S'.
func (s *session) lookUp(kind byte, name string) (*portal, error) {
	if kind != 'S' {
		if p := s.portals[name]; p != nil {
			return p, nil
		}
		return nil, Errorf(codeNoPortal, "portal %q does not exist", name)
	}
	if st, ok := s.statements[name]; ok {
		return &portal{statement: st}, nil
	}
	return nil, Errorf(codeNoStatement, "prepared statement %q does not exist", name)
}

func (s *session) describe(p *portal) {
	if p.Columns == nil {
		s.Send(&pgproto3.NoData{})
		return
	}
	var d pgproto3.RowDescription
	for i, c := range p.Columns {
		d.Fields = append(d.Fields, pgproto3.FieldDescription{Name: []byte(c.Name), DataTypeOID: c.OID, DataTypeSize: -1, TypeModifier: -1, Format: p.format(i)})
	}
	s.Send(&d)
}

// execute sends up to limit rows; zero is all of them.
func (s *session) execute(p *portal, limit int) (err error) {
	switch p.tag {
	case "":
		s.Send(&pgproto3.EmptyQueryResponse{})
		return nil
	case "BEGIN", "START TRANSACTION":
		s.status = wire.InBlock
	case "COMMIT", "ROLLBACK":
		s.status = wire.Idle
	}
	if p.Run != nil && !p.ran {
		p.ran = true
		if p.rows, err = p.Run(s.ctx, p.argument); err != nil {
			return err
		}
		if p.After != nil {
			s.after = append(s.after, p.After)
		}
	}
	for sent := 1; len(p.rows) > 0; sent++ {
		if limit > 0 && sent > limit {
			s.Send(&pgproto3.PortalSuspended{})
			return nil
		}
		if err := s.sendRow(p); err != nil {
			return err
		}
		if sent%flushRows == 0 {
			if err := s.Flush(); err != nil {
				return err
			}
		}
	}
	s.Send(&pgproto3.CommandComplete{CommandTag: []byte(p.tag)})
	return nil
}

func (s *session) sendRow(p *portal) (err error) {
	row := pgproto3.DataRow{Values: make([][]byte, len(p.Columns))}
	for i, value := range p.rows[0] {
		// pgtype ends the text with Z, which PostgreSQL never sends and some drivers cannot read.
		if at, ok := value.(pgtype.Timestamptz); ok && at.Valid && p.format(i) == pgtype.TextFormatCode {
			value = at.Time.UTC().Format("2006-01-02 15:04:05.999999-07")
		}
		if row.Values[i], err = s.types.Encode(p.Columns[i].OID, p.format(i), value, []byte{}); err != nil {
			return err
		}
	}
	p.rows = p.rows[1:]
	s.Send(&row)
	return nil
}

package session

import (
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	pg "github.com/pganalyze/pg_query_go/v6"

	"holdfast/internal/agent/minidb/query"
	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/agent/minidb/value"
	"holdfast/internal/shared/wire"
)

// start checks that a message has been read exactly, and begins its work.
func (s *Session) start(body *wire.Reader) {
	requireEnd(body)
	s.sql.StatementStart = time.Now()
	s.begin()
}

func requireEnd(body *wire.Reader) {
	if body.Short || len(body.Rest) > 0 {
		sqlerr.Raise("08P01", "invalid message format")
	}
}

func (s *Session) query(body *wire.Reader) {
	text := body.String()
	s.start(body)
	delete(s.statements, "")
	statements := s.parseText(text)
	if len(statements) == 0 {
		s.commitImplicit()
		s.send(wire.EmptyQueryResponse)
	}
	s.severalRun = len(statements) > 1
	for i, raw := range statements {
		s.begin()
		s.requireUsable(raw.Stmt)
		p := s.open(s.prepare(raw.Stmt, nil), nil)
		if delete(s.portals, ""); p.columns != nil && p.plan != nil && p.plan.Verb == "SELECT" {
			s.sendColumns(p.columns, nil)
		} else if p.columns != nil { // the others describe their rows only once they have run
			p.started, p.tag = true, s.run(p, func(row []value.Value) { p.rows = append(p.rows, row) })
			s.sendColumns(p.columns, nil)
		}
		tag := s.fetch(p, 0)
		if i == len(statements)-1 {
			s.commitImplicit()
		}
		s.out = wire.AppendText(s.out, wire.CommandComplete, tag)
	}
	s.severalRun = false
	s.ready()
}

func (s *Session) parse(body *wire.Reader) {
	name, text := readName(body), body.String()
	params := make([]value.Type, body.Uint16())
	for i := range params {
		if params[i] = value.Type(body.Int32()); params[i] == 0 {
			params[i] = value.Unknown
		}
	}
	if s.start(body); name == "" {
		delete(s.statements, "")
	}
	var node *pg.Node
	if statements := s.parseText(text); len(statements) > 1 {
		sqlerr.Raise("42601", "cannot insert multiple commands into a prepared statement")
	} else if len(statements) == 1 {
		node = statements[0].Stmt
		s.requireUsable(node)
	}
	for _, t := range params {
		sqlerr.RefuseIf(!t.Supported(), "parameters of the type "+t.String())
	}
	s.remember(name, s.prepare(node, params))
	s.send(wire.ParseComplete)
}

// readName reads the name of a statement or portal, of which PostgreSQL keeps 63 bytes.
func readName(body *wire.Reader) string {
	name := body.String()
	return string(name[:min(len(name), 63)])
}

func readFormats(body *wire.Reader) formats {
	list := make(formats, body.Uint16())
	for i := range list {
		list[i] = body.Uint16()
	}
	return list
}

func (s *Session) bind(body *wire.Reader) {
	name, statementName, given := readName(body), readName(body), readFormats(body)
	raw := make([][]byte, body.Uint16())
	for i := range raw {
		raw[i] = body.Value()
	}
	wanted := readFormats(body)
	s.start(body)
	prepared := s.statement(statementName)
	if len(given) > 1 && len(given) != len(raw) {
		sqlerr.Raise("08P01", "bind message has %d parameter formats but %d parameters", len(given), len(raw))
	} else if len(raw) != len(prepared.params) {
		sqlerr.Raise("08P01", `bind message supplies %d parameters, but prepared statement "%s" requires %d`, len(raw), statementName, len(prepared.params))
	}
	if s.requireUsable(prepared.node); name != "" && s.portals[name] != nil {
		sqlerr.Raise("42P03", `cursor "%s" already exists`, name)
	}
	delete(s.portals, name)
	args := make([]value.Value, len(raw))
	for i, t := range prepared.params {
		args[i] = t.Decode(s.sql, raw[i], given.binary(i))
	}
	p := s.open(prepared, args)
	if len(wanted) > 1 && p.columns != nil && len(wanted) != len(p.columns) {
		sqlerr.Raise("08P01", "bind message has %d result formats but query has %d columns", len(wanted), len(p.columns))
	}
	p.formats, s.portals[name] = wanted, p
	s.send(wire.BindComplete)
}

func (s *Session) portal(name string) *portal {
	p := s.portals[name]
	if p == nil {
		sqlerr.Raise("34000", `portal "%s" does not exist`, name)
	}
	return p
}

func (s *Session) describe(body *wire.Reader) {
	kind, name := body.Byte(), readName(body)
	s.start(body)
	switch kind {
	case 'S':
		prepared := s.statement(name)
		if prepared.plan != nil && prepared.plan.Columns != nil || prepared.node.GetVariableShowStmt() != nil {
			s.requireUsable(nil)
		}
		description := &pgproto3.ParameterDescription{}
		for _, t := range prepared.params {
			description.ParameterOIDs = append(description.ParameterOIDs, uint32(t))
		}
		s.encode(description)
		if s.phase == failed {
			s.sendColumns(nil, nil)
		} else {
			s.sendColumns(s.columnsOf(prepared), nil)
		}
	case 'P':
		p := s.portal(name)
		if p.columns != nil {
			s.requireUsable(nil)
		}
		s.sendColumns(p.columns, p.formats)
	default:
		sqlerr.Raise("08P01", "invalid DESCRIBE message subtype %d", kind)
	}
}

func (s *Session) encode(message pgproto3.BackendMessage) {
	out, err := message.Encode(s.out)
	if err != nil {
		sqlerr.Raise("54011", "%v", err)
	}
	s.out = out
}

func (s *Session) sendColumns(columns []query.Column, f formats) {
	if columns == nil {
		s.send(wire.NoData)
		return
	}
	fields := make([]pgproto3.FieldDescription, len(columns))
	for i, c := range columns {
		fields[i] = pgproto3.FieldDescription{
			Name: []byte(c.Name), TableOID: c.Table, TableAttributeNumber: uint16(c.Number),
			DataTypeOID: uint32(c.Type), DataTypeSize: c.Type.Size(), TypeModifier: c.Modifier, Format: int16(f.code(i)),
		}
	}
	s.encode(&pgproto3.RowDescription{Fields: fields})
}

func (s *Session) execute(body *wire.Reader) {
	name, limit := readName(body), max(body.Int32(), 0)
	s.start(body)
	p := s.portal(name)
	if p.node == nil {
		s.send(wire.EmptyQueryResponse)
		return
	}
	s.requireUsable(p.node)
	if tag := s.fetch(p, limit); tag == "" {
		s.send(wire.PortalSuspended)
	} else {
		s.out = wire.AppendText(s.out, wire.CommandComplete, tag)
	}
}

func (s *Session) close(body *wire.Reader) {
	kind, name := body.Byte(), readName(body)
	switch requireEnd(body); kind {
	case 'S':
		delete(s.statements, name)
	case 'P':
		delete(s.portals, name)
	default:
		sqlerr.Raise("08P01", "invalid CLOSE message subtype %d", kind)
	}
	s.send(wire.CloseComplete)
}

package main

import (
	"bufio"
	"cmp"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// A connection follows one session of a program. Its recorder's lock guards it.
type connection struct {
	r        *recorder
	prepared map[string]*query
	portals  map[string]*statement
	awaited  []awaited
	tx       *transaction
	settings []string
	since    time.Time // when the present wait for an answer began
	ready    bool      // it has logged in
	left     bool      // the client has closed it
	between  bool      // requests: nothing has been sent since the last was answered
}

// awaited is a message whose answer has yet to end: Query, Describe, Execute or Sync.
type awaited struct {
	kind byte
	*statement
}

// readMessage reads one whose length follows a type of that many bytes.
func readMessage(in *bufio.Reader, typeBytes int) ([]byte, error) {
	header, err := in.Peek(typeBytes + 4)
	if err != nil {
		return nil, err
	}
	message := make([]byte, typeBytes+int(binary.BigEndian.Uint32(header[typeBytes:])))
	_, err = io.ReadFull(in, message)
	return message, err
}

// forward shows each message to see and passes it on, in the packets in which they came.
func forward(to net.Conn, in *bufio.Reader, see func(kind byte, body []byte)) {
	for out := bufio.NewWriterSize(to, in.Size()); ; {
		message, err := readMessage(in, 1)
		if err != nil {
			return
		}
		see(message[0], message[5:])
		_, _ = out.Write(message) // if that end has closed, the other direction notices
		if in.Buffered() == 0 {
			out.Flush()
		}
	}
}

func (c *connection) relay(client, proxy net.Conn) {
	const buffer = 64 << 10
	fromClient := bufio.NewReaderSize(client, buffer)
	if c.startUp(client, fromClient, proxy) != nil {
		return
	}
	go func() {
		forward(proxy, fromClient, func(kind byte, body []byte) {
			c.r.delay(c)
			c.r.locked(func() { c.sent(kind, body) })
			c.r.gate.RLock()
			defer c.r.gate.RUnlock()
		})
		c.r.locked(func() { c.left = true })
		proxy.Close()
	}()
	forward(client, bufio.NewReaderSize(proxy, buffer), func(kind byte, body []byte) { c.r.locked(func() { c.received(kind, body) }) })
	c.r.locked(c.closed)
}

// startUp declines encryption, and passes the startup packet on.
func (c *connection) startUp(client net.Conn, in *bufio.Reader, proxy net.Conn) error {
	for {
		message, err := readMessage(in, 0)
		if err != nil {
			return err
		}
		var startup pgproto3.StartupMessage
		if startup.Decode(message[4:]) == nil {
			for name, value := range startup.Parameters {
				if slices.Contains([]string{"timezone", "datestyle", "extra_float_digits"}, strings.ToLower(name)) {
					c.settings = append(c.settings, fmt.Sprintf("set %s = '%s'", name, value))
				}
			}
			_, err = proxy.Write(message)
			return err
		}
		if _, err := client.Write([]byte{'N'}); err != nil {
			return err
		}
	}
}

// decode panics on a malformed message, since no count could be trusted after one.
func decode[M any, P interface {
	*M
	Decode([]byte) error
}](body []byte) (message M) {
	if err := P(&message).Decode(body); err != nil {
		panic(err)
	}
	return message
}

func (c *connection) sent(kind byte, body []byte) {
	s := &statement{query: &query{}}
	switch kind {
	case 'X':
		c.left = true
		return
	case 'P':
		m, via := decode[pgproto3.Parse](body), "prepared"
		if m.Name == "" {
			via = "extended"
		}
		c.prepared[m.Name] = newQuery(m.Query, via, m.ParameterOIDs)
		return
	case 'B':
		m := decode[pgproto3.Bind](body)
		c.portals[m.DestinationPortal] = &statement{query: cmp.Or(c.prepared[m.PreparedStatement], s.query), bind: m}
		return
	case 'Q':
		s.query = newQuery(decode[pgproto3.Query](body).String, "simple", nil)
	case 'D':
		if m := decode[pgproto3.Describe](body); m.ObjectType == 'S' {
			s.query = cmp.Or(c.prepared[m.Name], s.query)
		} else {
			s = cmp.Or(c.portals[m.Name], s)
		}
	case 'E':
		s = cmp.Or(c.portals[decode[pgproto3.Execute](body).Portal], s)
	case 'S':
	default:
		return
	}
	if len(c.awaited) == 0 {
		c.since = time.Now()
	}
	c.awaited = append(c.awaited, awaited{kind, s})
}

func (c *connection) received(kind byte, body []byte) {
	first := awaited{statement: &statement{query: &query{}}}
	if len(c.awaited) > 0 {
		first = c.awaited[0]
	}
	switch kind {
	case 'T', 'n':
		if kind == 'T' {
			first.fields = decode[pgproto3.RowDescription](body).Fields
		}
		if first.kind == 'D' {
			c.awaited = c.awaited[1:]
		}
	case 'D':
		first.rows = append(first.rows, decode[pgproto3.DataRow](body).Values)
	case 'C', 'I', 's':
		first.tag = pgconn.NewCommandTag(strings.TrimSuffix(string(body), "\x00"))
		c.answered(first.statement)
		if first.kind == 'E' {
			c.awaited = c.awaited[1:]
		}
	case 'E':
		if first.sql != "" {
			c.answered(first.statement)
		}
		c.failed(decode[pgproto3.ErrorResponse](body))
	case 'Z':
		c.awaited = c.awaited[1+slices.IndexFunc(c.awaited, func(a awaited) bool { return a.kind == 'S' || a.kind == 'Q' }):]
		c.r.waited(c.since)
		c.ready, c.between, c.since = true, len(c.awaited) == 0, time.Now()
		if body[0] == 'I' {
			c.finish()
		} else {
			c.tx.block = true
		}
	}
}

func (c *connection) answered(s *statement) {
	s.answered = time.Now()
	c.tx.statements = append(c.tx.statements, s)
	c.tx.wrote = c.tx.wrote || len(s.writes) > 0 && s.tag.RowsAffected() > 0
	if s.tag.String() == "SET" && !c.tx.block {
		c.settings = append(c.settings, s.sql)
	}
}

func (c *connection) failed(e pgproto3.ErrorResponse) {
	if c.tx.err == nil {
		c.tx.err, c.tx.errAt = &e, time.Now()
	}
	if e.Severity == "FATAL" && c.ready {
		c.ready = false
		c.r.ended++
	}
}

func (c *connection) finish() {
	c.r.finished(c.tx)
	c.tx = &transaction{}
}

func (c *connection) closed() {
	if c.ready && !c.left {
		c.failed(pgproto3.ErrorResponse{Severity: "FATAL", Code: "EOF", Message: "the connection was closed with no error"})
	}
	if c.tx.block {
		c.answered(&statement{query: &query{via: "closed"}, tag: pgconn.NewCommandTag("ROLLBACK")})
	}
	c.finish()
}

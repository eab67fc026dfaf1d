package proxy

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// backendSettings override the defaults of the role and the database.
var backendSettings = []login.Setting{
	{Name: "synchronous_commit", Value: "on"},
	{Name: "idle_session_timeout", Value: "0"},
}

// openBackend logs in to a server as the client.
func (p *Proxy) openBackend(ctx context.Context, node control.Node, who relay.Identity) (net.Conn, relay.Greeting, error) {
	var settings []login.Setting
	for name, value := range who.Packet.All() {
		settings = append(settings, login.Setting{Name: name, Value: value})
	}
	settings = append(slices.Concat(settings, backendSettings), login.Setting{Name: probe.NodeSetting, Value: node.Name})
	server, err := p.logIn(ctx, node, who, settings)
	if errors.Is(err, login.ErrTLS) {
		err = fmt.Errorf("%w; see proxy.backend_tls.mode", err)
	}
	if err != nil {
		return nil, relay.Greeting{}, err
	}
	g := relay.Greeting{PID: server.PID, Parameters: map[string]string{}, Notices: server.Notices}
	g.Connection.ByPassword, g.Connection.Plain, g.Connection.Encrypted = server.ByPassword, server.Plain, server.Encrypted
	for _, param := range server.Params {
		g.Parameters[param.Name] = param.Value
	}
	list, reached := questions(server.Conn.LocalAddr(), &who.Outset, &g), node.Name
	if _, err := netip.ParseAddrPort(node.SQLAddr); err != nil { // a host name
		list = slices.Insert(list, len(list)-1, question{text: probe.ServerName, read: func(row [][]byte) {
			if name, named := strings.CutPrefix(string(slices.Concat(row...)), probe.ServerNamePrefix); named {
				reached = name
			}
		}})
	}
	if err = inspect(ctx, server.Conn, list, &g); err == nil && reached != node.Name {
		err = fmt.Errorf("%s leads to the server of %s", node.SQLAddr, reached)
	}
	if err != nil {
		return nil, g, errors.Join(fmt.Errorf("inspecting a new backend: %w", err), server.Conn.Close())
	}
	return server.Conn, g, nil
}

// question is a statement for a new backend, and what to do with each of its rows, which are binary.
type question struct {
	text string
	args [][]byte
	read func(row [][]byte)
}

// questions open their own block, because a standby refuses any query under a default of serializable.
func questions(own net.Addr, o *control.Outset, g *relay.Greeting) []question {
	list := []question{{text: "BEGIN ISOLATION LEVEL READ COMMITTED"}, {text: probe.OwnRole}, {text: probe.Backend, read: func(row [][]byte) {
		if len(row) == 2 && len(row[1]) == 8 {
			g.Isolation, g.Started = string(row[0]), int64(binary.BigEndian.Uint64(row[1]))
		}
	}}}
	if o.RoleOID != 0 {
		list = append(list, question{text: probe.Owner, read: func(row [][]byte) {
			if len(row) == 2 && len(row[0]) == 4 {
				database, _ := strconv.ParseUint(string(row[1]), 10, 32) // zero is no database's
				g.RoleOID, g.DatabaseOID = binary.BigEndian.Uint32(row[0]), uint32(database)
			}
		}}, question{text: probe.Peer, read: func(row [][]byte) {
			const inetHeader = 4
			if tcp, is := own.(*net.TCPAddr); is && len(row) == 2 && len(row[0]) > inetHeader && len(row[1]) == 4 {
				g.Loopback = tcp.IP.IsLoopback()
				g.EndToEnd = tcp.IP.Equal(row[0][inetHeader:]) && tcp.Port == int(binary.BigEndian.Uint32(row[1]))
			}
		}})
	}
	if o.RoleOID != 0 && g.Parameters["in_hot_standby"] == "on" {
		args := [][]byte{fmt.Appendf(nil, "{0,%d}", o.RoleOID), fmt.Appendf(nil, "{0,%d}", o.DatabaseOID)}
		list = append(list, question{probe.DefaultRows, args, func(row [][]byte) {
			if len(row) == 1 && len(row[0]) == 4 {
				g.Rows += uint64(binary.BigEndian.Uint32(row[0]))
			}
		}})
	}
	return append(list, question{text: "COMMIT"})
}

const codeNoRights = "42501"

// inspect asks the questions, in one round trip.
func inspect(ctx context.Context, conn net.Conn, open []question, g *relay.Greeting) error {
	keepOpen := context.AfterFunc(ctx, func() { _ = conn.Close() })
	defer keepOpen()
	front := pgproto3.NewFrontend(conn, conn)
	for _, q := range open {
		front.Send(&pgproto3.Parse{Query: q.text})
		front.Send(&pgproto3.Bind{Parameters: q.args, ResultFormatCodes: []int16{pgproto3.BinaryFormat}})
		front.Send(&pgproto3.Execute{})
	}
	front.Send(&pgproto3.Sync{})
	if err := front.Flush(); err != nil {
		return err
	}
	for {
		msg, err := front.Receive()
		if err != nil {
			return err
		}
		switch m := msg.(type) {
		case *pgproto3.DataRow:
			if len(open) > 0 && open[0].read != nil {
				open[0].read(m.Values)
			}
		case *pgproto3.CommandComplete:
			open = open[min(1, len(open)):]
		case *pgproto3.ErrorResponse:
			if m.Code == codeNoRights { // no other backend would do, so it is the login that is refused
				return &wire.Error{Severity: wire.SeverityFatal, Code: m.Code, Message: m.Message, Hint: "The proxy needs that right for each server connection of this role. Grant it."}
			}
			return pgconn.ErrorResponseToPgError(m)
		case *pgproto3.ReadyForQuery:
			if !keepOpen() {
				return ctx.Err()
			}
			if g.Started == 0 {
				return errors.New("the server does not tell when the backend started, so it could not be fenced")
			}
			return nil
		}
	}
}

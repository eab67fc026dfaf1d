package proxy

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/netloop"
	"holdfast/internal/proxy/relay"
	"holdfast/internal/proxy/route"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
	"holdfast/internal/shared/wait"
	"holdfast/internal/shared/wire"
)

// A logical replication connection goes to the primary, by the rules of consumer. It ends with that epoch or this process,
// and its consumer connects again, since only the consumer knows how far it has come.

const (
	tunnelChunk = 64 << 10
	// tunnelPatience is how long such a login waits for a primary.
	tunnelPatience = 10 * time.Second
)

// tunnel runs aside from the loop, until either side hangs up.
func (p *Proxy) tunnel(d *netloop.Dialogue, c *login.Client) {
	server, epoch, err := p.dialSender(c)
	if err != nil {
		refusal, refused := errors.AsType[*wire.Error](err)
		if !refused {
			refusal = &wire.Error{Severity: wire.SeverityFatal, Code: "57P03", Message: "no primary could be reached"}
		}
		p.log.Info("replication connection refused", "address", d.RemoteAddr().String(), "error", err)
		_, _ = c.Conn.Write(refusal.Append(nil)) // the client may have gone
		return
	}
	ctx, cancel := context.WithCancel(p.front)
	defer cancel()
	defer context.AfterFunc(epoch, cancel)()
	context.AfterFunc(ctx, func() { server.Conn.Close() })
	defer context.AfterFunc(ctx, func() { d.Close() })()
	talk := &conversation{
		ctx: ctx, client: c.Conn, server: server.Conn, sender: newSenderReader(server.Conn), out: greeting(server), status: wire.Idle,
		awaitSafe: func() error { return p.awaitSafe(ctx, epoch) },
	}
	for _, param := range server.Params {
		talk.reported.Set(param.Name, param.Value)
	}
	talk.replies = readReplies(ctx, d, talk.sender)
	err = (&consumer{conversation: talk, isStandbyName: p.isStandbyName, table: firstSync{awaitCopies: p.agents.AwaitSlotCopies, log: p.log}}).serve()
	p.log.Debug("replication connection ended", "address", d.RemoteAddr().String(), "reason", err)
}

// awaitSafe returns once no failover can lose what the primary of that epoch has shown by now.
func (p *Proxy) awaitSafe(ctx, epoch context.Context) error {
	var showing route.Showing
	for pause := 200 * time.Microsecond; !onLoop(p, func() bool { return p.relay.IsSafe(&showing) }); pause = min(2*pause, 20*time.Millisecond) {
		if err := wait.Sleep(ctx, pause); err != nil {
			return err
		}
	}
	return epoch.Err()
}

// dialSender also returns a context that ends with the primary's epoch.
func (p *Proxy) dialSender(c *login.Client) (server *login.Server, epoch context.Context, err error) {
	ctx, cancel := context.WithTimeout(p.front, tunnelPatience)
	defer cancel()
	who := relay.Identity{User: c.User, Database: c.Database, Credentials: newWarrant(c.Credentials, c.Role.Pass, time.Now())}
	settings := append(slices.Clone(c.Settings), login.Setting{Name: "replication", Value: "database"})
	var refusal *wire.Error
	epoch, err = p.agents.WithPrimary(ctx, func(ctx context.Context, primary control.Node) (err error) {
		if server, err = p.logIn(ctx, primary, who, p.asNoStandby(settings)); errors.As(err, &refusal) && refusal.Code[:min(2, len(refusal.Code))] != "57" {
			return nil // one of that class is starting or stopping
		}
		if refusal = nil; err == nil && slices.Contains(server.Params, login.Setting{Name: "in_hot_standby", Value: "on"}) {
			return errors.Join(fmt.Errorf("%s is a standby", primary.Name), server.Conn.Close())
		}
		return err
	})
	if refusal != nil {
		return nil, nil, refusal
	}
	return server, epoch, err
}

// asNoStandby renames a consumer that PostgreSQL might count as a standby.
func (p *Proxy) asNoStandby(settings []login.Setting) []login.Setting {
	for i, setting := range settings {
		if setting.Name == "application_name" && p.isStandbyName(setting.Value) {
			settings[i].Value = "consumer " + setting.Value
		}
	}
	return settings
}

func (p *Proxy) isStandbyName(name string) bool {
	node, _, _ := strings.Cut(name, "@")
	return p.agents.IsNode(node)
}

// greeting has a key that cancels nothing.
func greeting(server *login.Server) []byte {
	var messages []pgproto3.BackendMessage
	for _, param := range server.Params {
		messages = append(messages, &pgproto3.ParameterStatus{Name: param.Name, Value: param.Value})
	}
	out := slices.Clone(server.Notices)
	for _, m := range append(messages, &pgproto3.BackendKeyData{ProcessID: server.PID, SecretKey: make([]byte, 4)}, &pgproto3.ReadyForQuery{TxStatus: 'I'}) {
		out, _ = m.Encode(out) // fails only for a gigabyte
	}
	return out
}

// readReplies passes the server's output on in pieces, with nil for the end. The dialogue's reads give way to those.
func readReplies(ctx context.Context, d *netloop.Dialogue, sender *senderReader) <-chan []byte {
	const waiting = heldOutput / tunnelChunk // they gather while the last ones wait for the quorum
	down := make(chan []byte, waiting)
	go func() {
		defer d.Wake()
		var buffers [waiting + 2][tunnelChunk]byte // one is being copied, and one is being read into
		for i := 0; ; i++ {
			buffer := buffers[i%len(buffers)][:]
			n, err := sender.Read(buffer)
			select {
			case down <- buffer[:n]:
				d.Wake()
			case <-ctx.Done():
				return
			}
			if err != nil {
				select {
				case down <- nil:
				case <-ctx.Done():
				}
				return
			}
		}
	}()
	d.InterruptReads(func() bool { return len(down) > 0 })
	return down
}

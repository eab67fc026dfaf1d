package agent

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"sync"
	"syscall"
	"time"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

const (
	// The receiving end of a link sends a byte this often, and the sending end
	// starts afresh after linkTimeout without one. TCP by itself would back off
	// for seconds after a partition has healed.
	linkPulse   = 250 * time.Millisecond
	linkTimeout = time.Second
	redialPause = 20 * time.Millisecond
	// refusalPatience is more than a refusal takes.
	refusalPatience = 100 * time.Millisecond
	// linkQueue is how many messages may wait. The rules repeat whatever matters.
	linkQueue = 32
)

// peers carries messages to the other agents, over one connection to each.
// They are opened ahead of need, so that a failover waits for no handshake.
type peers struct {
	ctx    context.Context
	cfg    Config
	client *Client
	links  map[string]*link // belongs to the loop
}

type link struct {
	addr  string
	queue chan cluster.Message
	close context.CancelFunc
}

func newPeers(ctx context.Context, cfg Config, identity *control.Identity) *peers {
	return &peers{ctx: ctx, cfg: cfg, client: newClient(nil, identity, cfg.Routes), links: map[string]*link{}}
}

func (p *peers) setMembers(members []cluster.Member) {
	record := cluster.Record{Members: members}
	for name, l := range p.links {
		if m, _ := record.Member(name); m.AgentAddr != l.addr {
			l.close()
			delete(p.links, name)
		}
	}
	for _, m := range members {
		if p.links[m.Name] == nil && m.Name != p.cfg.Name {
			ctx, cancel := context.WithCancel(p.ctx)
			l := &link{addr: m.AgentAddr, queue: make(chan cluster.Message, linkQueue), close: cancel}
			p.links[m.Name] = l
			go p.keep(ctx, l)
		}
	}
}

// send never blocks. When the queue is full, its oldest message is lost.
func (p *peers) send(m cluster.Message) {
	for l := p.links[m.To]; l != nil; {
		select {
		case l.queue <- m:
			return
		default:
		}
		select {
		case <-l.queue:
		default:
		}
	}
}

func (p *peers) keep(ctx context.Context, l *link) {
	for ctx.Err() == nil {
		_ = p.pump(ctx, l) // the rules notice a member that cannot be reached
		for len(l.queue) > 1 {
			select {
			case <-l.queue:
			default:
			}
		}
		wait.Sleep(ctx, redialPause)
	}
}

func (p *peers) pump(ctx context.Context, l *link) error {
	dialing, cancel := context.WithTimeout(ctx, linkTimeout)
	conn, err := p.client.dial(dialing, "tcp", l.addr)
	cancel()
	if err != nil {
		return err
	}
	ctx, broken := context.WithCancelCause(ctx)
	defer broken(nil)
	context.AfterFunc(ctx, func() { conn.NetConn().Close() })
	go func() {
		for pulse := make([]byte, 64); ctx.Err() == nil; {
			conn.NetConn().SetReadDeadline(time.Now().Add(linkTimeout))
			if _, err := conn.Read(pulse); err != nil {
				broken(err)
			}
		}
	}()
	_, err = fmt.Fprintf(conn, "GET %s HTTP/1.1\r\nHost: %s\r\n\r\n", messagesPath, control.ServerName)
	for encoder := json.NewEncoder(conn); err == nil; {
		select {
		case m := <-l.queue:
			err = encoder.Encode(m)
		case <-ctx.Done():
			err = context.Cause(ctx)
		}
	}
	return err
}

// refuses reports whether nothing listens at the address.
func (p *peers) refuses(ctx context.Context, addr string) bool {
	dialer := net.Dialer{Timeout: refusalPatience}
	conn, err := dialer.DialContext(ctx, "tcp", p.cfg.route(addr))
	if err == nil {
		conn.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}

// receiveMessages is the other end of a link.
func (a *Agent) receiveMessages(w http.ResponseWriter, r *http.Request) {
	conn, buffered, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	ctx, cancel := context.WithCancel(r.Context())
	var pulse sync.WaitGroup
	defer pulse.Wait()
	defer cancel()
	pulse.Go(func() {
		defer conn.Close()
		for wait.Sleep(ctx, linkPulse) == nil {
			if _, err := conn.Write([]byte{'\n'}); err != nil {
				return
			}
		}
	})
	for decoder := json.NewDecoder(buffered); ; {
		var m cluster.Message
		if decoder.Decode(&m) != nil {
			return
		}
		if m.To == a.cfg.Name && !a.isRetired(m.Identity()) {
			a.post(func(n *cluster.Node, now time.Time) cluster.Output { return n.Receive(now, m) })
		}
	}
}

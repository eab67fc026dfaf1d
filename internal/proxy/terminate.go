package proxy

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay"
	"holdfast/internal/proxy/relay/fence"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
)

// A login is used for so many looks, since a procedure that commits in a loop can be signalled only between two commits.
const (
	terminateLooks = 40
	terminatePause = 3 * time.Millisecond
)

var _ fence.Terminator = world{}

func (w world) Terminate(who relay.Identity, backends []control.Backend, done func(alive []uint32, err error)) {
	nodes := w.standing.nodes
	w.aside(callTimeout, func(ctx context.Context) func() {
		alive, err := w.terminate(ctx, nodes, who, backends)
		return func() { done(alive, err) }
	})
}

func (p *Proxy) terminate(ctx context.Context, nodes []control.Node, who relay.Identity, backends []control.Backend) (alive []uint32, err error) {
	at := slices.IndexFunc(nodes, func(n control.Node) bool { return n.Name == backends[0].Node })
	if at < 0 {
		return nil, fmt.Errorf("the address of %s is not known", backends[0].Node)
	}
	conn, greeting, err := p.openBackend(ctx, nodes[at], who)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	listsLocks := false // the first look tells
	for range terminateLooks {
		look := []question{
			{text: "BEGIN ISOLATION LEVEL READ COMMITTED"}, {text: probe.OwnRole}, {text: probe.OwnPath},
			{text: probe.MayListLocks, read: func([][]byte) { listsLocks = true }},
		}
		for _, b := range backends {
			look = append(look, question{text: probe.Terminate(b.PID, b.Started, listsLocks), read: func([][]byte) { alive = append(alive, b.PID) }})
		}
		look = append(look, question{text: "COMMIT"})
		alive = nil
		if err = inspect(ctx, conn, look, &greeting); err != nil || alive == nil {
			break
		}
		time.Sleep(terminatePause)
	}
	goodbye, _ := new(pgproto3.Terminate).Encode(nil) // it cannot fail
	_, _ = conn.Write(goodbye)                        // it only spares the server's log a line
	return alive, err
}

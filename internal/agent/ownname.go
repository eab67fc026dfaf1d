package agent

import (
	"context"
	"log/slog"
	"net"
	"time"

	"holdfast/internal/shared/wait"
)

const resolveInterval = 250 * time.Millisecond

// AwaitOwnNames returns once the host names that the agent is to listen on lead to this host. A new pod's has no address at first, or its last one.
func (c Config) AwaitOwnNames(ctx context.Context, log *slog.Logger) error {
	for _, addr := range append(c.Listens(), c.listenAddr(c.self().SQLAddr)) {
		host, _, _ := net.SplitHostPort(addr) // checked with the configuration
		for logged := false; host != "" && net.ParseIP(host) == nil; logged = true {
			trial, err := new(net.ListenConfig).Listen(ctx, "tcp", net.JoinHostPort(host, "0"))
			if err == nil {
				trial.Close()
				break
			}
			if !logged {
				log.Warn("waiting for this node's name to resolve to this host", "name", host, "error", err)
			}
			if err := wait.Sleep(ctx, resolveInterval); err != nil {
				return err
			}
		}
	}
	return nil
}

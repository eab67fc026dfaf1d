package lifecycle

import (
	"time"

	"holdfast/internal/proxy/outbox"
)

const lingerLimit = 2 * time.Second

// Lingering is the client connections that have been sent their last message, oldest first.
type Lingering struct{ clients []lingering }

type lingering struct {
	client outbox.Client
	since  time.Duration
}

// Add takes another.
func (l *Lingering) Add(client outbox.Client, now time.Duration) {
	l.clients = append(l.clients, lingering{client, now})
}

// Tend closes those that have had their time to read it.
func (l *Lingering) Tend(now time.Duration) {
	for len(l.clients) > 0 && now-l.clients[0].since > lingerLimit {
		l.clients[0].client.Close()
		l.clients = l.clients[1:]
	}
}

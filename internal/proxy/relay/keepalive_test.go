package relay

import (
	"testing"
	"time"

	"holdfast/internal/proxy/outbox"
)

type tunedPipe struct {
	pipe
	tuned outbox.Keepalive
}

func (p *tunedPipe) Tune(k outbox.Keepalive) { p.tuned = k }

func TestAClientsSocketFollowsItsKeepaliveSettings(t *testing.T) {
	w := newSimulation(t, 1, 4)
	c, link := w.newClient(), &tunedPipe{}
	c.s.client, c.link = outbox.To(link), &link.pipe
	for name, value := range map[string]string{"tcp_keepalives_idle": "1min", "tcp_keepalives_interval": "2", "tcp_keepalives_count": "3", "tcp_user_timeout": "4000"} {
		c.s.settings.Set(name, value)
	}
	w.want("a request", c.query(""), "")
	w.want("the socket", link.tuned, outbox.Keepalive{Idle: time.Minute, Interval: 2 * time.Second, Count: 3, Unacknowledged: 4 * time.Second})
	c.s.settings.Clear()
	w.want("another", c.query(""), "")
	w.want("the socket after a RESET", link.tuned, outbox.Keepalive{})
}

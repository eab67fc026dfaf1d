package client

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/url"
	"slices"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/retransmit"
)

const (
	// reportInterval is the longest that a change of usage waits to be reported.
	reportInterval = 25 * time.Millisecond
	// reportSpacing is the least time between reports, however urgent.
	reportSpacing = 500 * time.Microsecond
	firstRedial   = 10 * time.Millisecond
	lastRedial    = 100 * time.Millisecond
)

// link is a Client's connection to one agent, through all its redials.
type link struct {
	client *Client
	addr   string
	stop   context.CancelFunc
	wake   chan struct{} // send a report
	retry  chan struct{} // redial now

	// The rest is guarded by Client.mu.
	node            string // the agent's name, once it has said
	cluster         string // and its Update.Cluster
	trial           bool   // and Update.Trial
	epoch           uint64 // of that cluster
	strangersDrain  uint64 // its Update.Drain, if the client does not serve it and so has nothing to finish
	members         int    // likewise
	older           bool   // the agent was last heard to be of a release without rounds
	tried           bool   // a connection has failed since the agent was last heard
	sent            control.Report
	sentAt          time.Time
	cancelled       uint64 // see Report.Cancelled
	backendsVersion uint64 // that the agent has; one more than share's, so zero is none
}

func (l *link) run(ctx context.Context) {
	c := l.client
	var logged string
	for pause := firstRedial; ; pause = min(2*pause, lastRedial) {
		heard, err := l.converse(ctx)
		if ctx.Err() != nil {
			return
		}
		c.mu.Lock()
		l.tried = !heard
		c.mu.Unlock()
		if heard {
			pause, logged = firstRedial, ""
		}
		// Each loss is logged once, and so is a wrong secret or version that follows it.
		if logged == "" || (errors.Is(err, control.ErrWrongSecret) || errors.Is(err, control.ErrWrongVersion)) && logged != err.Error() {
			logged = err.Error()
			c.cfg.Logger.Warn("no link to an agent", "agent", l.addr, "error", err)
		}
		select {
		case <-ctx.Done():
			return
		case <-l.retry:
		case <-time.After(pause):
		}
	}
}

// converse runs one connection until it breaks.
func (l *link) converse(ctx context.Context) (heard bool, err error) {
	c := l.client
	query := url.Values{"id": {c.id}, "name": {c.cfg.Name}, "zone": {c.cfg.Zone}, "replaces": {c.replaces}}
	conn, err := control.OpenStream(ctx, (&net.Dialer{Control: retransmit.Control}).DialContext, c.tls, l.addr, control.PathLink+"?"+query.Encode())
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithCancel(ctx)
	context.AfterFunc(ctx, func() { control.HangUp(conn) })
	reporting := make(chan struct{})
	go func() {
		defer close(reporting)
		defer cancel()
		l.sendReports(ctx, conn)
	}()
	defer func() {
		cancel()
		<-reporting
		l.broke()
	}()

	for in := json.NewDecoder(conn); ; heard = true {
		var u control.Update
		_ = conn.SetReadDeadline(time.Now().Add(control.SilenceLimit)) // a closed connection fails the read
		if err := in.Decode(&u); err != nil {
			return heard, err
		}
		if !heard {
			c.mu.Lock()
			l.node = u.Node
			c.mu.Unlock()
			go c.call(ctx, l.addr, control.PathHello, struct{}{}, &struct{}{}) //nolint:errcheck // it only opens the connection for later calls
		}
		l.hear(ctx, &u)
		l.passCancels(&u)
		for _, p := range u.Polls {
			go l.answer(ctx, p)
		}
	}
}

func (l *link) broke() {
	c := l.client
	c.mu.Lock()
	defer c.mu.Unlock()
	if l.toKeeper() {
		c.renewReach()
	}
	l.node, l.cluster, l.backendsVersion, l.cancelled = "", "", 0, 0
	l.tried = false
}

func (l *link) sendReports(ctx context.Context, conn net.Conn) {
	for out := json.NewEncoder(conn); out.Encode(l.nextReport()) == nil; {
		time.Sleep(reportSpacing)
		select {
		case <-ctx.Done():
			return
		case <-l.wake:
		}
	}
}

func (l *link) nextReport() control.Report {
	c := l.client
	c.mu.Lock()
	defer c.mu.Unlock()
	r := l.report()
	l.sent, l.sentAt = r, time.Now()
	if l.toKeeper() {
		c.share.peak = r.Wanted
	}
	r.Clock, r.Cancelled, r.Badge = time.Since(c.origin), l.cancelled, c.cfg.Badge
	if l.lacksBackends() {
		local, databases := []control.Backend{}, []string{}
		for _, b := range c.share.usage.Backends {
			if b.Node == l.node {
				local = append(local, b)
			}
			databases = append(databases, b.Database)
		}
		if !l.toKeeper() {
			r.Databases = new(slices.Compact(slices.Sorted(slices.Values(databases))))
		}
		r.Backends, l.backendsVersion = &local, c.share.backendsVersion+1
	}
	return r
}

// The methods below need Client.mu.

func (l *link) toKeeper() bool { return l.node != "" && l.node == l.client.view.Primary }

func (l *link) report() control.Report {
	r := l.client.share.report(l.client.view, l.toKeeper())
	r.Drained = cmp.Or(l.strangersDrain, r.Drained)
	return r
}

func (l *link) lacksBackends() bool {
	return l.node != "" && l.backendsVersion != l.client.share.backendsVersion+1
}

// due tells whether the agent has any news to hear, or a heartbeat.
func (l *link) due() bool {
	return l.lacksBackends() || time.Since(l.sentAt) >= control.Heartbeat || l.report() != l.sent
}

// urgent tells whether somebody may be waiting for the keeper to hear from us.
func (l *link) urgent() bool {
	c := l.client
	now, sent := l.report(), l.sent
	outgrown := now.Wanted > c.view.Share && now.Wanted > sent.Wanted+sent.Wanted/4
	return outgrown || now.Epoch != sent.Epoch || now.Seq != sent.Seq || now.Bound < sent.Bound || now.Drained != sent.Drained
}

package server

import (
	"net"
	"slices"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/rawio"
)

// Waking a thread costs more than a request does, and a sample several times as much. So one goroutine reads all proxies'
// requests, takes a sample and answers them, and rests if many are busy. An answer that may take longer is left to its connection's
// own goroutine. See journal/frontier.md.

const (
	// The time between samples grows by gapPerProxy for each busy proxy beyond a few.
	fewProxies, gapPerProxy, longestGap = 2, 125 * time.Microsecond, time.Millisecond
	// voidPause keeps a proxy that asks again at once from spinning.
	voidPause = 2 * time.Millisecond
)

// inquirer is a frontier connection. It belongs to the desk while that has it.
type inquirer struct {
	reader
	conn    net.Conn
	in, out []byte
	failed  bool

	requests []control.FrontierRequest // that have been read and not answered
	sample   *sample                   // if one has been taken since
}

func (c *inquirer) receive() {
	in, err := rawio.Receive(c.conn, c.in)
	rest := in
	for len(rest) >= control.RequestSize {
		c.requests = append(c.requests, control.FrontierRequest{})
		rest = rest[control.ParseFrontierRequest(rest, &c.requests[len(c.requests)-1]):]
	}
	c.in, c.failed = in[:copy(in, rest)], err != nil
}

// next returns what the next answer is to, and how many requests that stands for. During the replays each needs its own:
// the news that they are over must not overtake the answer that shows one to be in time.
func (c *inquirer) next(replaying bool) (asked control.FrontierRequest, n int) {
	if replaying {
		return c.requests[0], 1
	}
	for _, r := range c.requests {
		r.NeedsVisible, r.NeedsFlush = r.NeedsVisible || asked.NeedsVisible, r.NeedsFlush || asked.NeedsFlush
		asked = r
	}
	return asked, len(c.requests)
}

func (c *inquirer) reply(answer *control.Frontier, n int) {
	c.out, c.sample, c.requests = c.out[:0], nil, slices.Delete(c.requests, 0, n)
	for range n {
		c.out = control.AppendFrontier(c.out, answer)
	}
	_, err := c.conn.Write(c.out)
	c.failed = err != nil
}

func (f *frontier) serve(c *inquirer) {
	f.mu.Lock()
	f.readers[&c.reader] = struct{}{}
	f.mu.Unlock()
	defer f.retire(&c.reader)
	answer := f.term.gated(c.proxy, func(asked control.FrontierRequest) control.Frontier {
		if c.sample != nil {
			return f.answer(&c.reader, asked, *c.sample, nil)
		}
		s, err := f.samples.Await(struct{}{}) // a sample ends with the term
		return f.answer(&c.reader, asked, s, err)
	})
	for !c.failed {
		if len(c.requests) == 0 {
			c.receive()
			continue
		}
		replaying := f.term.gate.stands()
		asked, n := c.next(replaying)
		reply, ok := answer(asked)
		if !ok {
			return
		}
		if reply.Lease == 0 {
			time.Sleep(voidPause)
		}
		if c.reply(&reply, n); !replaying && !c.failed && reply.Lease > 0 {
			f.desk.Lend(c.conn, c)
		}
	}
}

// serveTogether is a turn of the desk.
func (f *frontier) serveTogether(seats []*rawio.Seat[*inquirer]) (rest time.Duration) {
	wanted := false
	for _, seat := range seats {
		c := seat.Guest
		c.receive()
		seat.Leave, wanted = c.failed, wanted || len(c.requests) > 0
	}
	if !wanted {
		return 0
	}
	s, err := f.samples.Await(struct{}{})
	for _, seat := range seats {
		c := seat.Guest
		switch asked, n := c.next(false); {
		case c.failed, n == 0:
		case err != nil, s.quorumLost:
			seat.Leave = true
		case s.needsLook(asked.NeedsVisible):
			seat.Leave, c.sample = true, new(s)
		default:
			reply := f.answer(&c.reader, asked, s, nil)
			c.reply(&reply, n)
			seat.Leave, rest = c.failed, min(gapPerProxy*time.Duration(reply.BusyProxies-fewProxies), longestGap)
		}
	}
	return rest
}

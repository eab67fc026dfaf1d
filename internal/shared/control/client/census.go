package client

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

const movingPause = 50 * time.Millisecond

var errMoving = errors.New("sessions are moving to a proxy's new process")

// Census has every proxy answer a question without Signals. It tries until ctx ends.
func (c *Client) Census(ctx context.Context, q control.Question) (*control.Census, error) {
	var reply control.PollReply
	err := c.retry(ctx, func(ctx context.Context, addr string) error {
		reply = control.PollReply{}
		if err := c.call(ctx, addr, control.PathPoll, q, &reply); err != nil {
			return err
		}
		if slices.ContainsFunc(reply.Answers, func(a control.Answer) bool { return a.Moving }) {
			return errMoving
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return merge(&reply), nil
}

// Signal returns once the proxies have acted. None gets a signal twice, since the second might
// hit a later statement, but one that finds no session is sent again while sessions are moving.
func (c *Client) Signal(ctx context.Context, signals []control.Signal) error {
	for {
		addr, _ := c.primary()
		var reply control.PollReply
		if err := c.call(ctx, addr, control.PathPoll, control.Question{Signals: signals}, &reply); err != nil {
			return err
		}
		done, moving := map[uint32]bool{}, false
		for _, a := range reply.Answers {
			for _, pid := range a.Signalled {
				done[pid] = true
			}
			moving = moving || a.Moving
		}
		if signals = slices.DeleteFunc(signals, func(s control.Signal) bool { return done[s.PID] }); len(signals) == 0 || !moving {
			return nil
		}
		if err := wait.Sleep(ctx, movingPause); err != nil {
			return err
		}
	}
}

func merge(r *control.PollReply) *control.Census {
	c := &control.Census{Began: r.Began, Owners: []control.Owner{}, Users: []control.User{}, UserOf: map[uint32]int{}, Activity: []byte("[")}
	pids := map[string][]uint32{}
	for _, a := range r.Answers {
		c.Owners, c.Claimed, c.Sessions = append(c.Owners, a.Owners...), c.Claimed || a.Claimed, c.Sessions+a.Sessions
		for user, some := range a.PIDs {
			pids[user] = append(pids[user], some...)
		}
		if len(a.Rows) > 0 && len(c.Activity) > 1 {
			c.Activity = append(c.Activity, ',')
		}
		if len(a.Rows) > 0 {
			c.Activity = append(c.Activity, a.Rows[1:len(a.Rows)-1]...)
		}
	}
	c.Activity = append(c.Activity, ']')
	for i, user := range slices.Sorted(maps.Keys(pids)) {
		for _, pid := range pids[user] {
			if _, twice := c.UserOf[pid]; twice {
				c.UserOf[pid] = -1
			} else {
				c.UserOf[pid] = i
			}
		}
		c.Users = append(c.Users, control.User{Name: user, PIDs: pids[user]})
	}
	for i := range c.Users {
		c.Users[i].PIDs = slices.DeleteFunc(c.Users[i].PIDs, func(pid uint32) bool { return c.UserOf[pid] < 0 })
	}
	return c
}

// answer is a proxy's part in a poll.
func (l *link) answer(ctx context.Context, p control.Poll) {
	c, reply := l.client, control.PollAnswer{ID: p.ID}
	if c.events.Question != nil {
		reply.Answer = c.events.Question(p.Question)
	}
	if reply.Proxy = c.id; len(reply.Activity) > 0 {
		reply.Rows, _ = json.Marshal(reply.Activity) // no field can fail
	}
	if err := c.call(ctx, l.addr, control.PathAnswer, reply, &struct{}{}); err != nil {
		c.cfg.Logger.Debug("cannot answer an agent", "agent", l.addr, "error", err)
	}
}

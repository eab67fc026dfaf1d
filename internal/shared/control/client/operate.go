package client

import (
	"context"
	"errors"

	"holdfast/internal/shared/control"
)

// Retention asks the primary's agent once.
func (c *Client) Retention(ctx context.Context) (r control.Retention, err error) {
	addr, _ := c.primary()
	err = c.call(ctx, addr, control.PathRetention, struct{}{}, &r)
	return r, err
}

// OrderAll takes an order to every proxy, this one too, and returns the answers of those that it is for.
func (c *Client) OrderAll(ctx context.Context, o control.Order) (answers []control.Obeyed, err error) {
	var reply control.PollReply
	if err := c.callPrimary(ctx, control.PathPoll, control.Question{Order: &o}, &reply); err != nil {
		return nil, err
	}
	for _, a := range reply.Answers {
		if a.Obeyed == nil {
			err = errors.New("a proxy, or the primary's agent, is of a release that passes on no orders")
		} else if a.Obeyed.Proxy != "" {
			answers = append(answers, *a.Obeyed)
		}
	}
	return answers, err
}

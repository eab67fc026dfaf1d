package proxy

import (
	"context"
	"errors"
	"os"
	"sync"

	"holdfast/internal/proxy/handover"
	"holdfast/internal/proxy/relay/oversight"
)

// ordersSocket is the name under which a successor is offered, among the listeners, a channel for its
// console's orders. A release that does not know it closes it, and an earlier one offers none.
const ordersSocket = "orders"

// predecessor is the old process, for as long as that takes orders.
type predecessor struct {
	mu      sync.Mutex // held from an order to its outcome
	channel *handover.Channel
}

func (d *predecessor) join(end *os.File) (err error) {
	if end != nil {
		d.channel, err = handover.NewChannel(end)
	}
	return err
}

// order waits for the outcome, however long that takes. A process that has ended has no sessions.
func (d *predecessor) order(o oversight.Order) (out oversight.Outcome) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.channel == nil {
		return out
	}
	err := d.channel.Send(o)
	if err == nil {
		_, err = d.channel.Receive(&out)
	}
	if err != nil {
		d.channel.Close()
		d.channel = nil
	}
	return out
}

func (o operator) OrderOld(ctx context.Context, order oversight.Order) (oversight.Outcome, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	done := make(chan oversight.Outcome, 1)
	go func() { done <- o.p.predecessor.order(order) }()
	select {
	case out := <-done:
		return out, nil
	case <-ctx.Done():
		return oversight.Outcome{}, errors.New("the process from before the upgrade does not answer")
	}
}

// passAliasesOn has the processes from before an upgrade end their sessions whose names have moved.
func (p *Proxy) passAliasesOn() error {
	_, err := operator{p: p}.OrderOld(p.life, oversight.Order{Realias: true, Aliases: p.current.Load().file.Proxy.Aliases})
	return err
}

// obey serves a successor's orders, and passes them on to the processes before this one.
// Those go first, since sessions move the other way.
func (p *Proxy) obey(successor *handover.Channel) {
	defer successor.Close()
	carryOut := func(o oversight.Order) oversight.Outcome {
		earlier := p.predecessor.order(o)
		own := onLoop(p, func() oversight.Outcome { return p.relay.Obey(o) })
		return oversight.Outcome{Busy: earlier.Busy + own.Busy, Clients: append(earlier.Clients, own.Clients...)}
	}
	defer carryOut(oversight.Order{Resume: true}) // nobody is left to undo a pause
	for {
		var o oversight.Order
		if _, err := successor.Receive(&o); err != nil || successor.Send(carryOut(o)) != nil {
			return
		}
	}
}

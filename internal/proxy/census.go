package proxy

import (
	"context"

	"holdfast/internal/shared/control"
)

func (w world) Census(q control.Question, done func(*control.Census, error)) {
	w.call(callTimeout, func(ctx context.Context) func() {
		census, err := w.agents.Census(ctx, q)
		return func() { done(census, err) }
	})
}

func (w world) Signal(signals []control.Signal, done func(error)) {
	w.call(callTimeout, func(ctx context.Context) func() {
		err := w.agents.Signal(ctx, signals)
		return func() { done(err) }
	})
}

// answer puts another proxy's question, or this one's, to the relay.
func (p *Proxy) answer(q control.Question) (a control.Answer) {
	if q.Order != nil {
		if a.Obeyed = new(control.Obeyed); p.front.Err() == nil { // after an upgrade, the new process passes orders on
			*a.Obeyed = p.admin.Obey(p.front, *q.Order)
		}
		return a
	}
	done := make(chan control.Answer, 1)
	p.loop.Post(func() {
		p.relay.Answer(q, p.started, func(a control.Answer) {
			if q.Clients != nil {
				p.admissions.complete(&a)
			}
			done <- a
		})
	})
	select {
	case a = <-done:
	case <-p.life.Done():
	}
	return a
}

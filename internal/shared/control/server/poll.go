package server

import (
	"context"
	"crypto/rand"
	"errors"
	"maps"
	"slices"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

const (
	// pollPatience is how long an agent waits for the answers.
	pollPatience = 2 * time.Second
	// relinkPatience is how long an order waits for a proxy whose link has ended. One that has stopped looks the same.
	relinkPatience = 3 * time.Second
	// absenceMemory is how long a silent proxy fails orders. Nothing tells a host that is lost for good from one that stalls.
	absenceMemory = 10 * time.Minute
)

var errUnanswered = errors.New("a proxy does not answer")

func (f *fleet) offerPolls() {
	handle(f.server, control.PathPoll, f.poll)
	handle(f.server, control.PathAnswer, f.takeAnswer)
	f.offerAdmissions()
}

// poll fails unless every linked proxy answers: a session that is left out would seem not to exist.
func (f *fleet) poll(ctx context.Context, q control.Question) (control.PollReply, error) {
	reply := control.PollReply{Began: time.Now()}
	var unasked []string
	if q.Order != nil {
		for f.expectsWorker() {
			if err := wait.Sleep(ctx, planInterval); err != nil {
				return reply, err
			}
		}
		unasked = f.absent()
	}
	_, err := f.pollEach(ctx, q, func(a control.Answer) { reply.Answers = append(reply.Answers, a) })
	for _, name := range unasked {
		if !slices.ContainsFunc(reply.Answers, func(a control.Answer) bool { return a.Obeyed != nil && a.Obeyed.Proxy == name }) {
			reply.Answers = append(reply.Answers, control.Answer{Obeyed: &control.Obeyed{Proxy: name, Refusal: "it has fallen silent, and may still be running"}})
		}
	}
	return reply, err
}

// expectsWorker reports whether a proxy's link has just ended, and it has no other. Its next worker would carry on with its sessions.
func (f *fleet) expectsWorker() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	expected := maps.Clone(f.parted)
	for _, m := range f.members {
		if m.conn != nil && !m.heard.IsZero() && m.present.Err() == nil {
			delete(expected, m.name)
		}
	}
	return slices.ContainsFunc(slices.Collect(maps.Values(expected)), func(at time.Time) bool { return time.Since(at) < relinkPatience })
}

// absent names the proxies that may come back, and would know nothing of an order.
func (f *fleet) absent() []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	maps.DeleteFunc(f.silent, func(_ string, since time.Time) bool { return time.Since(since) > absenceMemory })
	return slices.Sorted(maps.Keys(f.silent))
}

// pollEach passes each answer on as it comes, and returns the proxies that were asked.
func (f *fleet) pollEach(ctx context.Context, q control.Question, take func(control.Answer)) (asked []string, err error) {
	ctx, cancel := context.WithTimeout(ctx, pollPatience)
	defer cancel()
	id, answers := rand.Text(), make(chan control.Answer)
	f.polls.Store(id, func(a control.Answer) {
		select {
		case answers <- a:
		case <-ctx.Done():
		}
	})
	defer f.polls.Delete(id)
	f.tell(func(m *member) {
		if asked = append(asked, m.id); len(m.polls) < maxQueuedCancels {
			m.polls = append(m.polls, control.Poll{ID: id, Question: q})
		}
	})
	for range asked {
		select {
		case a := <-answers:
			take(a)
		case <-ctx.Done():
			return nil, errUnanswered
		}
	}
	return asked, nil
}

func (f *fleet) takeAnswer(_ context.Context, a control.PollAnswer) (struct{}, error) {
	if take, open := f.polls.Load(a.ID); open {
		take.(func(control.Answer))(a.Answer)
	}
	return struct{}{}, nil
}

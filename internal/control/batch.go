package control

import (
	"context"
	"sync"
)

// batcher lets concurrent callers share one run of some work. A caller's result
// always comes from a run that began after its call, and runs never overlap.
type batcher[Question, Result any] struct {
	run func([]Question) (Result, error)

	mu      sync.Mutex
	running bool
	next    *batch[Question, Result]
}

type batch[Question, Result any] struct {
	questions []Question
	done      chan struct{}
	result    Result
	err       error
}

// ask returns the result of a run, and the place of q among its questions.
func (b *batcher[Question, Result]) ask(ctx context.Context, q Question) (result Result, index int, err error) {
	b.mu.Lock()
	if b.next == nil {
		b.next = &batch[Question, Result]{done: make(chan struct{})}
	}
	mine := b.next
	index, mine.questions = len(mine.questions), append(mine.questions, q)
	if !b.running {
		b.running = true
		go b.drain()
	}
	b.mu.Unlock()

	select {
	case <-mine.done:
		return mine.result, index, mine.err
	case <-ctx.Done():
		return result, index, ctx.Err()
	}
}

func (b *batcher[Question, Result]) drain() {
	for {
		b.mu.Lock()
		current := b.next
		b.next, b.running = nil, current != nil
		b.mu.Unlock()
		if current == nil {
			return
		}
		current.result, current.err = b.run(current.questions)
		close(current.done)
	}
}

// nudge wakes the goroutine that waits on a channel of capacity one, without blocking.
func nudge(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

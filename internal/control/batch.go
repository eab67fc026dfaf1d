package control

import (
	"context"
	"sync"
	"time"
)

// batcher lets concurrent callers share one run of some work. A caller's result
// always comes from a run that began after its call, and runs never overlap.
type batcher[Question, Result any] struct {
	run func([]Question) (Result, error)
	// linger is how long ask lets a burst gather before the first run.
	linger time.Duration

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
	mine, index, first := b.join(q)
	if first {
		go func() {
			time.Sleep(b.linger)
			b.drain()
		}()
	}
	return mine.wait(ctx, index)
}

// askAtOnce is ask for work that may overlap, so that no run waits for another. A batcher takes only one of the two.
func (b *batcher[Question, Result]) askAtOnce(ctx context.Context, q Question) (result Result, index int, err error) {
	mine, index, _ := b.join(q)
	if index == 0 {
		time.AfterFunc(b.linger, func() { b.runNext() })
	}
	return mine.wait(ctx, index)
}

func (b *batch[Question, Result]) wait(ctx context.Context, index int) (result Result, _ int, err error) {
	select {
	case <-b.done:
		return b.result, index, b.err
	case <-ctx.Done():
		return result, index, ctx.Err()
	}
}

// await is ask for a caller that never gives up. If no run is under way it makes
// its own, which saves waking two threads.
func (b *batcher[Question, Result]) await(q Question) (Result, error) {
	mine, _, first := b.join(q)
	if first && b.runNext() {
		go b.drain()
	}
	<-mine.done
	return mine.result, mine.err
}

// join adds q to the next batch. If first is true, the caller must see that it runs.
func (b *batcher[Question, Result]) join(q Question) (mine *batch[Question, Result], index int, first bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == nil {
		b.next = &batch[Question, Result]{done: make(chan struct{})}
	}
	b.next.questions = append(b.next.questions, q)
	first, b.running = !b.running, true
	return b.next, len(b.next.questions) - 1, first
}

// runNext runs the batch that is waiting, and reports whether another is by then.
func (b *batcher[Question, Result]) runNext() bool {
	b.mu.Lock()
	current := b.next
	b.next = nil
	b.mu.Unlock()
	current.result, current.err = b.run(current.questions)
	close(current.done)

	b.mu.Lock()
	defer b.mu.Unlock()
	b.running = b.next != nil
	return b.running
}

func (b *batcher[Question, Result]) drain() {
	for more := true; more; {
		more = b.runNext()
	}
}

// nudge wakes the goroutine that waits on a channel of capacity one, without blocking.
func nudge(wake chan<- struct{}) {
	select {
	case wake <- struct{}{}:
	default:
	}
}

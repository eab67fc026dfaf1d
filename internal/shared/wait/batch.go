package wait

import (
	"context"
	"sync"
	"time"
)

// Batcher lets concurrent callers share one run of some work. A caller's result
// always comes from a run that began after its call, and runs never overlap.
type Batcher[Question, Result any] struct {
	Run func([]Question) (Result, error)
	// Linger is how long ask lets a burst gather before the first run.
	Linger time.Duration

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

// Ask returns the result of a run, and the place of q among its questions.
func (b *Batcher[Question, Result]) Ask(ctx context.Context, q Question) (result Result, index int, err error) {
	mine, index, first := b.join(q)
	if first {
		go func() {
			time.Sleep(b.Linger)
			b.drain()
		}()
	}
	return mine.wait(ctx, index)
}

// AskAtOnce is ask for work that may overlap, so that no run waits for another. A batcher takes only one of the two.
func (b *Batcher[Question, Result]) AskAtOnce(ctx context.Context, q Question) (result Result, index int, err error) {
	mine, index, _ := b.join(q)
	if index == 0 {
		time.AfterFunc(b.Linger, func() { b.runNext() })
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

// Await is ask for a caller that never gives up. If no run is under way it makes
// its own, which saves waking two threads.
func (b *Batcher[Question, Result]) Await(q Question) (Result, error) {
	mine, _, first := b.join(q)
	if first && b.runNext() {
		go b.drain()
	}
	<-mine.done
	return mine.result, mine.err
}

// join adds q to the next batch. If first is true, the caller must see that it runs.
func (b *Batcher[Question, Result]) join(q Question) (mine *batch[Question, Result], index int, first bool) {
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
func (b *Batcher[Question, Result]) runNext() bool {
	b.mu.Lock()
	current := b.next
	b.next = nil
	b.mu.Unlock()
	current.result, current.err = b.Run(current.questions)
	close(current.done)

	b.mu.Lock()
	defer b.mu.Unlock()
	b.running = b.next != nil
	return b.running
}

func (b *Batcher[Question, Result]) drain() {
	for more := true; more; {
		more = b.runNext()
	}
}

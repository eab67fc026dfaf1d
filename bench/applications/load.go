package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"holdfast/internal/shared/wait"
)

// errConflict is a program's own answer to two users who edit one thing. It is not a failure.
var errConflict = errors.New("edit conflict")

// requestLimit is how long a user waits for an answer.
const requestLimit = time.Minute

// requests counts what a site's users got.
type requests struct {
	mu       sync.Mutex
	answered int
	failed   []string
}

func (r *requests) note(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil || errors.Is(err, errConflict) {
		r.answered++
	} else {
		r.failed = append(r.failed, fmt.Sprintf("%s %.300q", time.Now().Format(timeOfDay), err))
	}
}

// load runs the sites' users. The function that it returns waits for their last requests.
func load(ctx context.Context, think time.Duration, sites ...*site) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var users sync.WaitGroup
	for _, s := range sites {
		for _, request := range s.users {
			users.Go(func() {
				for ctx.Err() == nil {
					s.requests.note(request())
					if think > 0 {
						wait.Sleep(ctx, rand.N(2*think))
					}
				}
			})
		}
	}
	return func() {
		cancel()
		users.Wait()
	}
}

// A shelf holds the things that all of a program's users may pick from: the newest few.
type shelf[T any] struct {
	mu     sync.Mutex
	things []T
}

const shelfSize = 50

func (s *shelf[T]) add(thing T) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.things = append(s.things[max(0, len(s.things)+1-shelfSize):], thing)
}

// pick returns nothing until the shelf is full.
func (s *shelf[T]) pick() (thing T, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.things) < shelfSize {
		return thing, false
	}
	return s.things[rand.N(shelfSize)], true
}

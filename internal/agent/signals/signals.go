// Package signals turns an agent's signals into requests, and carries those to stop across a restart.
//
// It imports little, so that it is initialised ahead of the packages that take long. Until then SIGTERM kills a process that
// has just replaced another: the runtime's handler does so whether the signal was blocked, ignored or neither.
package signals

import (
	"context"
	"os"
	"os/signal"
	"syscall"
)

// restartVariable is set for an agent that takes another's place, to the name of the signal by which that was told to stop, if any.
const restartVariable = "HOLDFAST_AGENT_RESTARTED"

var (
	caught    = make(chan os.Signal, 16)
	restarted bool
)

func init() {
	var told string
	if told, restarted = os.LookupEnv(restartVariable); !restarted {
		return
	}
	notify()
	_ = os.Unsetenv(restartVariable) // it cannot fail on Unix
	for _, s := range []os.Signal{syscall.SIGTERM, syscall.SIGINT} {
		if told == s.String() {
			caught <- s
		}
	}
}

func notify() { signal.Notify(caught, syscall.SIGTERM, syscall.SIGINT, syscall.SIGUSR2) }

// Requests are what the signals have asked for. A repeat changes nothing: one request often arrives twice,
// and a parent's death is signalled once for each of its threads.
type Requests struct {
	Restarted bool            // this agent has taken another's place
	Stop      context.Context // ends at SIGTERM or SIGINT
	Hurry     context.Context // ends at SIGINT
	Restart   chan struct{}   // gets SIGUSR2

	drained chan struct{}
}

// Catch may be called once. The signals stay caught, since to die would leave the server running.
func Catch() *Requests {
	notify()
	r := &Requests{Restarted: restarted, Restart: make(chan struct{}, 1), drained: make(chan struct{})}
	var stop, hurry context.CancelFunc
	r.Hurry, hurry = context.WithCancel(context.Background())
	r.Stop, stop = context.WithCancel(r.Hurry)
	go func() {
		defer close(r.drained)
		for s := range caught {
			switch {
			case s == syscall.SIGINT:
				hurry()
			case s == syscall.SIGTERM:
				stop()
			case len(r.Restart) == 0:
				r.Restart <- struct{}{}
			}
		}
	}()
	return r
}

// Exec starts the binary in this process's place, and passes any request to stop on to it.
func (r *Requests) Exec(binary string) error {
	signal.Ignore(syscall.SIGHUP, syscall.SIGUSR2) // which lasts through the exec, unlike a handler
	signal.Stop(caught)
	signal.Reset(syscall.SIGTERM, syscall.SIGINT) // nobody would act on one any more
	close(caught)
	<-r.drained
	var told string
	if r.Hurry.Err() != nil {
		told = syscall.SIGINT.String()
	} else if r.Stop.Err() != nil {
		told = syscall.SIGTERM.String()
	}
	return syscall.Exec(binary, os.Args, append(os.Environ(), restartVariable+"="+told))
}

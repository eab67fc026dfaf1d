package handover

import (
	"context"
	"errors"
	"io"
	"os"
	"syscall"
)

// heirs is the first process's hold on all later ones, which share a process group.
type heirs struct {
	group         int
	tether, baton *os.File
}

// Supervise follows a successful Upgrade. In any process but the first it
// returns nil at once.
//
// In the first, it passes on SIGHUP and SIGUSR2 until ctx ends or the serving
// process does. Then it calls stop, sends the others SIGTERM, and returns once
// they are gone. The error says that the serving process ended unasked.
func (p *Process) Supervise(ctx context.Context, stop func()) error {
	h := p.heirs
	if h == nil {
		return nil
	}
	ended := make(chan error, 1)
	go func() {
		if _, err := h.baton.Read(make([]byte, 1)); err != nil {
			ended <- errors.New("the process that had taken over has died")
		}
		close(ended)
	}()
	var err error
	for serving := true; serving; {
		select {
		case <-p.hangups:
			h.signal(syscall.SIGHUP)
		case <-p.Requests:
			h.signal(syscall.SIGUSR2)
		case err = <-ended:
			serving = false
		case <-ctx.Done():
			serving = false
		}
	}
	stop()
	h.signal(syscall.SIGTERM)
	_, _ = io.Copy(io.Discard, h.tether)
	return err
}

func (h *heirs) signal(s syscall.Signal) {
	_ = syscall.Kill(-h.group, s) // they may all have ended
}

// Finish tells the first process that this one is ending because it was asked to.
func (p *Process) Finish() {
	if p.serving {
		_, _ = p.baton.Write([]byte{0}) // fails if the baton has been passed on
	}
}

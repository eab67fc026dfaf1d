package admin

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"holdfast/internal/proxy/admin/console"
	"holdfast/internal/proxy/relay"
	"holdfast/internal/proxy/relay/oversight"
	"holdfast/internal/shared/control"
)

// PAUSE and RESUME reach other proxies by a poll of the primary's agent, which fails unless each has answered. See journal/one-view.md.

const (
	orderLimit = 5 * time.Second
	fleetPoll  = 25 * time.Millisecond
)

// sharedPort names the port, if other proxies may have it too. Nobody can choose among their consoles, so they act as one.
func (a *Admin) sharedPort() string {
	p := &a.settings.Load().Proxy
	if !p.ReusePort {
		return ""
	}
	host, _ := os.Hostname() // without it, other hosts' proxies are ordered too
	return host + " " + p.Listen
}

// onPort returns a command that reaches the proxies that share the port, or else this one alone.
func (a *Admin) onPort(alone func(context.Context, string) error, all func(context.Context, control.Order) error) func(context.Context, string) error {
	return func(ctx context.Context, database string) error {
		if port := a.sharedPort(); port != "" {
			return all(ctx, control.Order{Database: database, Port: port})
		}
		return alone(ctx, database)
	}
}

func everywhere(all func(context.Context, control.Order) error) func(context.Context, string) error {
	return func(ctx context.Context, database string) error { return all(ctx, control.Order{Database: database}) }
}

func (a *Admin) pauseAll(ctx context.Context, o control.Order) error {
	if err := a.checkDatabase(ctx, o.Database); err != nil {
		return err
	}
	if err := a.beginPause(ctx, o.Database); err != nil {
		return err
	}
	o.Pause = true
	for deadline := time.Now().Add(pauseLimit); ; time.Sleep(fleetPoll) {
		answers, err := a.orderAll(ctx, o)
		if err != nil {
			return console.Errorf("55000", "not every proxy is known to be paused, and those that are stay so until RESUME: %v", err)
		}
		busy := 0
		for _, answer := range answers {
			if busy += answer.Busy; !answer.Paused {
				return console.Errorf("55000", "%s has been resumed or started meanwhile; the others stay paused until RESUME", answer.Proxy)
			}
		}
		switch o.Pause = false; {
		case busy == 0:
			return nil
		case time.Now().After(deadline):
			return stillRunning(busy)
		}
	}
}

func (a *Admin) resumeAll(ctx context.Context, o control.Order) error {
	if err := a.resume(ctx, o.Database); err != nil { // this one needs no primary
		return err
	}
	o.Resume = true
	if _, err := a.orderAll(ctx, o); err != nil {
		return console.Errorf("55000", "this proxy has resumed, but others may still be paused: %v", err)
	}
	return nil
}

func (a *Admin) orderAll(ctx context.Context, o control.Order) ([]control.Obeyed, error) {
	ctx, cancel := context.WithTimeout(ctx, orderLimit)
	defer cancel()
	answers, err := a.proxy.OrderAll(ctx, o)
	reached := false
	for _, answer := range answers {
		if reached = reached || answer.Proxy == a.name; answer.Refusal != "" {
			err = errors.Join(err, fmt.Errorf("%s: %s", answer.Proxy, answer.Refusal))
		}
	}
	if err == nil && !reached {
		err = errors.New("the proxies have yet to reach the primary's agent")
	}
	return answers, err
}

// Obey carries out an order from any proxy's console.
func (a *Admin) Obey(ctx context.Context, o control.Order) (answer control.Obeyed) {
	if o.Port != "" && o.Port != a.sharedPort() {
		return answer
	}
	var err error
	switch {
	case o.Pause:
		a.log.Info("order from a console", "command", "PAUSE", "database", o.Database)
		err = a.beginPause(ctx, o.Database)
	case o.Resume:
		a.log.Info("order from a console", "command", "RESUME", "database", o.Database)
		err = a.resume(ctx, o.Database)
	}
	if err == nil {
		answer, err = a.pauseStands(ctx, o.Database)
	}
	if answer.Proxy = a.name; err != nil {
		answer.Refusal = err.Error()
	}
	return answer
}

// pauseStands counts the processes from before an upgrade too.
func (a *Admin) pauseStands(ctx context.Context, database string) (control.Obeyed, error) {
	old, err := a.proxy.OrderOld(ctx, oversight.Order{Database: database})
	if err != nil {
		return control.Obeyed{}, err
	}
	return inspect(ctx, a.proxy, func(r *relay.Relay) control.Obeyed {
		return control.Obeyed{Paused: r.Paused(database), Busy: old.Busy + r.Busy(database)}
	})
}

func stillRunning(busy int) error {
	return fmt.Errorf("%d transactions are still running after %v; the pause stays until RESUME", busy, pauseLimit)
}

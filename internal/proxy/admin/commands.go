package admin

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

	"holdfast/internal/proxy/admin/console"
	"holdfast/internal/proxy/relay"
	"holdfast/internal/proxy/relay/oversight"
)

const (
	pauseLimit = time.Minute
	pausePoll  = 5 * time.Millisecond
)

type helpRow struct {
	Command     string `json:"command"`
	Description string `json:"description"`
}

// commands returns the console's table. Whatever changes something is logged.
func (a *Admin) commands(log *slog.Logger) []console.Command {
	action := func(name, argument, help string, run func(context.Context, string) error) console.Command {
		return console.Command{Name: name, Argument: argument, Help: help, Run: func(ctx context.Context, database string) ([][]any, error) {
			log.Info("console command", "command", strings.TrimSpace(name+" "+database))
			return nil, run(ctx, database)
		}}
	}
	shutdown := func(name, help string, patient bool) console.Command {
		c := action(name, "", help, func(context.Context, string) error { return nil })
		c.After = func() { a.proxy.Shutdown(patient) } // or the process could end before it has answered
		return c
	}
	var all []console.Command
	all = append(a.views(),
		console.View("SHOW HELP", "This list", func(context.Context) ([]helpRow, error) {
			return mapped(all, func(c console.Command) helpRow { return helpRow{strings.TrimSpace(c.Name + " " + c.Argument), c.Help} }), nil
		}),
		action("PAUSE ALL PROXIES", "[database]", "PAUSE on every proxy of the cluster", everywhere(a.pauseAll)),
		action("PAUSE", "[database]", "Hold new transactions, and wait for those that are running", a.onPort(a.pause, a.pauseAll)),
		action("RESUME ALL PROXIES", "[database]", "RESUME on every proxy of the cluster", everywhere(a.resumeAll)),
		action("RESUME", "[database]", "Undo PAUSE", a.onPort(a.resume, a.resumeAll)),
		action("KILL", "database", "End the database's sessions", a.kill),
		action("RESET UNREPLAYABLE", "[database]", "Count anew for SHOW UNREPLAYABLE", a.resetForecast),
		action("RELOAD", "", "Read the configuration, the rules and the certificates again", func(context.Context, string) error {
			return a.proxy.Reload()
		}),
		shutdown("SHUTDOWN WAIT_FOR_CLIENTS", "Take no more connections, and exit once the clients have left", true),
		shutdown("SHUTDOWN", "End each session between two transactions and exit, as SIGTERM does", false),
	)
	return all
}

// checkDatabase catches a misspelt name. One that cannot be looked up passes,
// since these commands must work without a primary.
func (a *Admin) checkDatabase(ctx context.Context, database string) error {
	database = cmp.Or(a.settings.Load().Proxy.Aliases[database], database)
	s, err := a.snapshot(ctx)
	if err != nil || database == "" || slices.ContainsFunc(s.Pools, func(p oversight.PoolInfo) bool { return p.Database == database }) {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, answerLimit)
	defer cancel()
	if role, err := a.proxy.Role(ctx, "", database); err == nil && !role.DatabaseExists {
		return console.Errorf("3D000", `database "%s" does not exist`, database)
	}
	return nil
}

func (a *Admin) kill(ctx context.Context, database string) error {
	if err := a.checkDatabase(ctx, database); err != nil {
		return err
	}
	_, err := a.proxy.OrderOld(ctx, oversight.Order{Kill: true, Database: database}) // first, since its sessions move here
	return errors.Join(err, a.proxy.Inspect(ctx, func(r *relay.Relay) { r.Kill(database) }))
}

func (a *Admin) resetForecast(ctx context.Context, database string) error {
	if err := a.checkDatabase(ctx, database); err != nil {
		return err
	}
	return a.proxy.Inspect(ctx, func(r *relay.Relay) { r.ResetForecast(database) })
}

func (a *Admin) pause(ctx context.Context, database string) error {
	if err := a.checkDatabase(ctx, database); err != nil {
		return err
	}
	if err := a.beginPause(ctx, database); err != nil {
		return err
	}
	for deadline := time.Now().Add(pauseLimit); ; time.Sleep(pausePoll) {
		switch now, err := a.pauseStands(ctx, database); {
		case err != nil:
			return err
		case !now.Paused:
			return errors.New("another console resumed before the running transactions had ended")
		case now.Busy == 0:
			return nil
		case time.Now().After(deadline):
			return stillRunning(now.Busy)
		}
	}
}

func (a *Admin) beginPause(ctx context.Context, database string) error {
	a.pausing.Lock()
	defer a.pausing.Unlock()
	if paused, err := inspect(ctx, a.proxy, func(r *relay.Relay) bool { return r.Pause(database) }); err != nil {
		return err
	} else if !paused {
		return console.Errorf("55000", "the proxy is being upgraded, and its new process would not be paused; connect again when that is done")
	}
	_, err := a.proxy.OrderOld(ctx, oversight.Order{Pause: true, Database: database})
	return err
}

func (a *Admin) resume(ctx context.Context, database string) error {
	a.pausing.Lock()
	defer a.pausing.Unlock()
	_, oldErr := a.proxy.OrderOld(ctx, oversight.Order{Resume: true, Database: database})
	paused, err := inspect(ctx, a.proxy, func(r *relay.Relay) bool {
		r.Resume(database)
		return r.Paused(database)
	})
	if paused {
		return errors.New("every database is paused; use RESUME without a name")
	}
	return errors.Join(oldErr, err)
}

func mapped[T, U any](items []T, f func(T) U) []U {
	result := make([]U, len(items))
	for i, item := range items {
		result[i] = f(item)
	}
	return result
}

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
	"holdfast/internal/tools/local"
)

const (
	warmUp = 5 * time.Second
	// calm is how long the healthy cluster runs between faults.
	calm = time.Second
	// longestGather bounds how long before a fault a transaction may be stopped.
	longestGather = 1500 * time.Millisecond
)

// recordedSites installs the programs side by side, each behind a recorder.
func (b *bench) recordedSites(ctx context.Context) (sites []*site, err error) {
	for _, p := range b.programs {
		r, err := b.newRecorder(ctx)
		if err != nil {
			return nil, err
		}
		s, err := b.newSite(ctx, p, p.name, r.addr)
		if err != nil {
			return nil, err
		}
		s.recorder = r
		sites = append(sites, s)
	}
	if err := install(ctx, sites...); err != nil {
		return nil, err
	}
	for _, s := range sites {
		s.recorder.reset()
	}
	return sites, nil
}

// install starts the sites, and has their users make the rows that they will share.
func install(ctx context.Context, sites ...*site) error {
	var all errgroup.Group
	for _, s := range sites {
		all.Go(func() error {
			if err := s.install(ctx); err != nil {
				return err
			}
			var users errgroup.Group
			for _, request := range s.users {
				users.Go(func() error {
					for range shelfSize/len(s.users) + 1 {
						if err := request(); err != nil && !errors.Is(err, errConflict) {
							return fmt.Errorf("%s fails with no fault: %w; see %s", s.title, err, s.log.Name())
						}
					}
					return nil
				})
			}
			defer log.Print("installed ", s.name)
			return users.Wait()
		})
	}
	return all.Wait()
}

func (b *bench) crashes(ctx context.Context) error {
	sites, err := b.recordedSites(ctx)
	if err != nil {
		return err
	}
	forecasts, err := b.forecasts(ctx, sites)
	if err != nil {
		return err
	}
	n, err := b.suffer(ctx, sites, b.crash, func(n int) bool {
		var lacking []string
		for _, s := range sites {
			s.recorder.locked(func() {
				if counted := tally(s.recorder.interrupted).counted(); counted < b.want {
					lacking = append(lacking, fmt.Sprint(s.name, " ", counted))
				}
			})
		}
		log.Printf("crashes: %d; short of %d: %v", n, b.want, lacking)
		return len(lacking) == 0 || n >= cmp.Or(b.faults, 150)
	})
	if err != nil {
		return err
	}
	fmt.Printf("\n%d crashes of the primary\n\n", n)
	printRescues(sites, forecasts)
	return b.report(ctx, sites)
}

func (b *bench) switchovers(ctx context.Context) error {
	sites, err := b.recordedSites(ctx)
	if err != nil {
		return err
	}
	var took []time.Duration
	switchover := func(ctx context.Context, sites []*site, _ control.Status, gather func()) error {
		gather()
		for _, s := range sites {
			s.recorder.interrupt()
			s.recorder.resume()
		}
		began := time.Now()
		if _, err := b.cluster.command(ctx, "switchover"); err != nil {
			log.Print(err)
			return errRefused
		}
		took = append(took, time.Since(began).Round(100*time.Millisecond))
		return nil
	}
	n, err := b.suffer(ctx, sites, switchover, func(n int) bool {
		log.Print("switchovers: ", n)
		return n >= cmp.Or(b.faults, 10)
	})
	if err != nil {
		return err
	}
	fmt.Printf("\n%d of %d switchovers were made, in %v\n\n", len(took), n, took)
	return b.report(ctx, sites)
}

// A fault ends the primary's epoch. It calls gather just before it strikes.
type fault func(ctx context.Context, sites []*site, status control.Status, gather func()) error

// errRefused is a fault's answer if it has changed nothing.
var errRefused = errors.New("refused")

// suffer repeats a fault under load until there have been enough, and returns their number.
func (b *bench) suffer(ctx context.Context, sites []*site, strike fault, enough func(n int) bool) (n int, err error) {
	began, earlier := time.Now(), map[*site]int{}
	for _, s := range sites {
		earlier[s] = s.recorder.writingBlocks()
		defer s.recorder.seal()
	}
	defer load(ctx, b.think, sites...)()
	// Each program gathers for as long as its users take to begin one writing block each.
	gather := func() {
		var all sync.WaitGroup
		for _, s := range sites {
			lead := time.Since(began) * time.Duration(b.users) / time.Duration(1+s.recorder.writingBlocks()-earlier[s])
			all.Go(func() {
				if wait.Sleep(ctx, longestGather-lead) == nil && b.gather {
					s.recorder.gather()
				}
			})
		}
		wait.Sleep(ctx, longestGather)
		all.Wait()
	}
	for wait.Sleep(ctx, warmUp); !enough(n); n++ {
		if err := b.sufferOnce(ctx, sites, strike, gather); err != nil {
			return n, fmt.Errorf("fault %d: %w", n+1, err)
		}
		wait.Sleep(ctx, calm)
	}
	return n, nil
}

func (b *bench) sufferOnce(ctx context.Context, sites []*site, strike fault, gather func()) error {
	status, err := b.cluster.healthy(ctx, 0)
	if err != nil {
		return err
	}
	if err := strike(ctx, sites, status, gather); errors.Is(err, errRefused) {
		return nil
	} else if err != nil {
		return err
	}
	_, err = b.cluster.healthy(ctx, status.Epoch)
	return err
}

// crash kills every process of the primary's server, which its agent then starts again as a standby.
func (b *bench) crash(ctx context.Context, sites []*site, status control.Status, gather func()) error {
	nodes, primary := b.cluster.Nodes, b.cluster.node(status.Primary)
	// The witnesses keep off the next primary, where a direct connection could bear on what is safe.
	bystander := nodes[slices.IndexFunc(nodes, func(n local.NodeInfo) bool { return n != primary && n.Name != status.Successor })]
	var witnesses []*witness
	for _, s := range sites {
		w := &witness{standby: s.at(parseDSN(bystander.DSN)).String(), r: s.recorder}
		if err := w.connect(ctx); err != nil {
			return err
		}
		defer func() { w.conn.Close(ctx) }()
		witnesses = append(witnesses, w)
	}

	gather()
	pids := local.ServerPIDs(primary.DataDir)
	b.gate.Lock()
	defer b.gate.Unlock()
	for _, pid := range pids {
		_ = syscall.Kill(pid, syscall.SIGKILL) // it may have just ended
	}
	for _, w := range witnesses {
		w.hit = w.r.interrupt()
		w.r.resume()
	}
	var all errgroup.Group
	for _, w := range witnesses {
		all.Go(func() error { return w.judge(ctx) })
	}
	if err := all.Wait(); err != nil {
		log.Print("some reads were not checked, so their transactions count as unchanged: ", err)
	}
	return nil
}

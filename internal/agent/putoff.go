package agent

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"holdfast/internal/agent/postgres"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/httpjson"
	"holdfast/internal/shared/wait"
)

// A primary's stop is put off for as long as no standby can take the files of its unlogged tables. See journal/unlogged-tables.md.
const shelvesOfferPath = "/agent/1/shelves-offer"

// A shutdown that was in vain has cost an outage, so the pause before the next one doubles.
const offerInterval, offerPatience, shortestPause, longestPause = time.Second, 2 * time.Second, 5 * time.Second, 10 * time.Minute

// shelfOffer asks a standby what would keep it from taking files of those sizes, or announces that they come. An empty one asks whether it is there.
type shelfOffer struct {
	Sizes map[string]int64 `json:",omitempty"`
	Ends  uint64           `json:",omitempty"` // the epoch
}

// errNoHeir lasts until an operator has done something.
var errNoHeir = errors.New("the unlogged tables cannot be kept")

func (a *Agent) serveOffers(mux *http.ServeMux, server *postgres.Server) {
	httpjson.Handle(mux, shelvesOfferPath, func(error) int { return http.StatusConflict }, func(ctx context.Context, o shelfOffer) (obstacle string, _ error) {
		if o.Ends != 0 {
			a.shelves.announced.Store(o.Ends)
		} else if o.Sizes != nil {
			if err := server.CouldTakeShelves(ctx, o.Sizes); err != nil {
				obstacle = err.Error()
			}
		}
		return obstacle, nil
	})
}

// offer asks the voters that follow, and that node too. It returns them, and the obstacle of each.
func (a *Agent) offer(ctx context.Context, o shelfOffer, also string) (asked []string, obstacles []error) {
	ctx, cancel := context.WithTimeout(ctx, offerPatience)
	defer cancel()
	s := a.published.snapshot()
	members := slices.DeleteFunc(slices.Clone(s.Record.Members), func(m cluster.Member) bool {
		return m.Name == a.cfg.Name || m.Name != also && (!s.Record.Votes(m.Name) || s.Serving && !slices.Contains(s.Admitted, m.Name))
	})
	obstacles = make([]error, len(members))
	var calls sync.WaitGroup
	for i, member := range members {
		asked = append(asked, member.Name)
		calls.Go(func() {
			var obstacle string
			err := httpjson.Call(ctx, a.peers.client.http, http.MethodPost, "https://"+member.AgentAddr+shelvesOfferPath, o, &obstacle)
			if obstacle != "" {
				err = errors.New(obstacle)
			}
			if err != nil {
				obstacles[i] = fmt.Errorf("%s cannot take their files: %w", member.Name, err)
			}
		})
	}
	calls.Wait()
	return asked, obstacles
}

// findHeir returns to, if that standby can take the files. Given none, it names one that can, or none if any can.
func (c *unloggedCargo) findHeir(ctx context.Context, to string) (string, error) {
	if err := c.checkSuccessor(ctx, c.published.snapshot().Record.Epoch, to); err != nil {
		return "", err
	}
	sizes, total := c.db.server.ShelfSizes(), int64(0)
	for _, size := range sizes {
		total += size
	}
	if total > mostUnlogged && !c.anyway {
		return "", fmt.Errorf("%w: they have %d MB with their indexes, and a switchover copies at most %d; make some LOGGED or TRUNCATE them, or give --empty-unlogged",
			errNoHeir, total>>20, mostUnlogged>>20)
	}
	if err := c.db.server.CheckInterruptible(ctx); err != nil {
		return "", fmt.Errorf("%w: %w; wait for it, or give --empty-unlogged to 'holdfast switchover'", errNoHeir, err)
	}
	asked, obstacles := c.offer(ctx, shelfOffer{Sizes: sizes}, to)
	s, err := c.published.snapshot(), errors.Join(obstacles...)
	if err == nil {
		return to, nil
	}
	for _, name := range slices.Concat([]string{s.Successor}, asked) {
		if i := slices.Index(asked, name); i >= 0 && obstacles[i] == nil && (name == to || to == "" && !s.Reports[name].Delayed) {
			return name, nil
		}
	}
	return "", fmt.Errorf("%w: %w; see to that, or give --empty-unlogged to 'holdfast switchover'", errNoHeir, err)
}

// putOff lets the traffic flow and allows switchovers again. It returns when the stop is worth another attempt.
func (c *unloggedCargo) putOff(ctx context.Context, hasTurn bool) {
	c.log.Error("the stop is put off, since it would empty unlogged tables; make room on a standby, stop the standbys too, "+
		"or run 'holdfast switchover --empty-unlogged'", "reason", c.held)
	c.held = nil
	c.renewTerm()
	defer c.renewTerm()
	c.turn.renew()
	if c.published.drain(0); hasTurn {
		c.turn.release()
	}
	for began := time.Now(); wait.Sleep(ctx, offerInterval) == nil && c.published.snapshot().Serving && !c.isLastPrimary(ctx); {
		if time.Since(began) >= c.pause {
			if _, err := c.findHeir(ctx, ""); err == nil {
				return
			}
		}
	}
}

// renewTerm follows a planned change of the epoch that has left this node the primary.
func (c *unloggedCargo) renewTerm() {
	if term := c.presentTerm(); c.published.snapshot().Record.Primary == c.cfg.Name && term.epoch > c.term.epoch && !c.hasFailedSince(c.term) {
		c.term = term
	}
}

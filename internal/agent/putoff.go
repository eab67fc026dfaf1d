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
	"holdfast/internal/shared/httpjson"
	"holdfast/internal/shared/wait"
)

// A primary's stop is put off for as long as no standby can take the files of its unlogged tables. See journal/unlogged-tables.md.
const shelvesOfferPath = "/agent/1/shelves-offer"

// A shutdown that was in vain has cost an outage, so the pause before the next one doubles.
const offerInterval, offerPatience, shortestPause, longestPause = time.Second, 2 * time.Second, 5 * time.Second, 10 * time.Minute

// shelfOffer asks a standby what would keep it from taking files of those sizes, or announces that they come.
type shelfOffer struct {
	Sizes map[string]int64 `json:",omitempty"`
	Ends  uint64           `json:",omitempty"` // the epoch
}

var errOlderAgent = errors.New("its agent is of an older release, and would be promoted without them")

func (a *Agent) serveOffers(mux *http.ServeMux, server *postgres.Server) {
	httpjson.Handle(mux, shelvesOfferPath, func(error) int { return http.StatusConflict }, func(ctx context.Context, o shelfOffer) (obstacle string, _ error) {
		if o.Ends != 0 {
			a.shelves.announced.Store(o.Ends)
		} else if err := server.CouldTakeShelves(ctx, o.Sizes); err != nil {
			obstacle = err.Error()
		}
		return obstacle, nil
	})
}

// offer returns the other voters, and the obstacle of each.
func (a *Agent) offer(ctx context.Context, o shelfOffer) (voters []string, obstacles []error) {
	ctx, cancel := context.WithTimeout(ctx, offerPatience)
	defer cancel()
	record := a.published.snapshot().Record
	voters = slices.DeleteFunc(slices.Clone(record.Voters), func(name string) bool { return name == a.cfg.Name })
	obstacles = make([]error, len(voters))
	var calls sync.WaitGroup
	for i, name := range voters {
		calls.Go(func() {
			var obstacle string
			member, _ := record.Member(name)
			err := httpjson.Call(ctx, a.peers.client.http, http.MethodPost, "https://"+member.AgentAddr+shelvesOfferPath, o, &obstacle)
			if _, refused := errors.AsType[*httpjson.Refusal](err); refused {
				err = errOlderAgent
			} else if obstacle != "" {
				err = errors.New(obstacle)
			}
			if err != nil {
				obstacles[i] = fmt.Errorf("%s cannot take the files: %w", name, err)
			}
		})
	}
	calls.Wait()
	return voters, obstacles
}

// findHeir names a standby that can take the files, or none if any can.
func (c *unloggedCargo) findHeir(ctx context.Context) (string, error) {
	if err := c.checkSuccessor(ctx, c.published.snapshot().Record.Epoch, ""); err != nil {
		return "", err
	}
	voters, obstacles := c.offer(ctx, shelfOffer{Sizes: c.db.server.ShelfSizes()})
	s, err := c.published.snapshot(), errors.Join(obstacles...)
	if err != nil && !errors.Is(err, errOlderAgent) {
		for _, name := range slices.Concat([]string{s.Successor}, s.Admitted) {
			if i := slices.Index(voters, name); i >= 0 && obstacles[i] == nil && !s.Reports[name].Delayed {
				return name, nil
			}
		}
	}
	return "", err
}

// putOff lets the traffic flow and allows switchovers again. It returns when the stop is worth another attempt.
func (c *unloggedCargo) putOff(ctx context.Context, hasTurn bool) {
	c.log.Error("the stop is put off, since it would empty unlogged tables; make room on a standby, stop the standbys too, "+
		"or run 'holdfast switchover --empty-unlogged'", "reason", c.held)
	c.held = nil
	c.renewTerm()
	defer c.renewTerm()
	c.turn.renew()
	c.unload()
	if c.published.drain(0); hasTurn {
		c.turn.release()
	}
	for began := time.Now(); wait.Sleep(ctx, offerInterval) == nil && c.published.snapshot().Serving && !c.isLastPrimary(ctx); {
		if time.Since(began) >= c.pause {
			if _, err := c.findHeir(ctx); err == nil {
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

package agent

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holdfast/internal/agent/postgres"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/httpjson"
	"holdfast/internal/shared/wait"
)

// A primary that ends by plan keeps the files of its unlogged tables, and whichever node is promoted next fetches them first.
const shelvesPath, shelvesTakenPath = "/agent/1/shelves", "/agent/1/shelves-taken"

// shelfPatience is how long a promotion waits for files of which no more arrives.
const shelfPatience, shelfTries = 10 * time.Second, 3

var (
	errReelected = errors.New("the successor could not take the files of the unlogged tables, so the last primary was elected again, and has them")
	errUntaken   = errors.New("no successor has taken the files of the unlogged tables, which empties them")
)

// shelfState is what a stopping primary knows of those files, and what its standbys do.
type shelfState struct {
	announced atomic.Uint64 // the epoch that its primary has said it ends with them
	declined  struct {      // the first promotion that was, after that epoch; only ops use it
		epoch uint64
		at    time.Time
	}

	atEnd    atomic.Bool // the shutdown waits until the rules have ended, which would start the server again
	shipping atomic.Bool
	sent     atomic.Int64
	taker    atomic.Pointer[shelfTaker]
}

// shelfTaker is a node that has the files, and is about to be promoted.
type shelfTaker struct {
	Member string
	Epoch  uint64 `json:",omitempty"` // an agent of 18bf6ada does not say
}

// leads reports whether that very promotion has opened an epoch. A later one of the same node would not have the files.
func (t *shelfTaker) leads(r cluster.Record) bool {
	return t != nil && slices.ContainsFunc(r.Failovers, func(f cluster.Failover) bool {
		return f.To == t.Member && f.Epoch == cmp.Or(t.Epoch, r.Epoch)
	})
}

// progress counts what is written to it.
type progress func(bytes int)

func (p progress) Write(b []byte) (int, error) {
	p(len(b))
	return len(b), nil
}

func (a *Agent) serveShelves(mux *http.ServeMux) {
	m, ok := a.database.(*managed)
	if !ok {
		return
	}
	mux.HandleFunc(shelvesPath, func(w http.ResponseWriter, r *http.Request) {
		var end cluster.Position
		if json.NewDecoder(r.Body).Decode(&end) != nil {
			w.WriteHeader(http.StatusBadRequest)
			return
		}
		err := m.server.SendShelves(io.MultiWriter(w, progress(func(n int) { a.shelves.sent.Add(int64(n)) })), end)
		if errors.Is(err, postgres.ErrNoShelves) {
			w.WriteHeader(http.StatusNotFound)
		} else if errors.Is(err, postgres.ErrShortOfShelves) {
			w.WriteHeader(http.StatusConflict)
		} else if err != nil {
			a.log.Warn("cannot send the files of the unlogged tables", "error", err)
		}
	})
	a.serveOffers(mux, m.server)
	httpjson.Handle(mux, shelvesTakenPath, func(error) int { return http.StatusConflict }, func(_ context.Context, taker shelfTaker) (any, error) {
		a.shelves.taker.Store(&taker)
		return nil, nil
	})
}

// fetchShelves comes before the promotion to that epoch. After a crash it asks nobody. If the last primary says that it has files which do not
// arrive, the promotion is declined, so that it can be elected again. One that has not managed that in good time has failed.
func (a *Agent) fetchShelves(ctx context.Context, epoch uint64) (err error) {
	record := a.published.snapshot().Record
	m, ok := a.database.(*managed)
	if !ok {
		return nil
	}
	announced := record.Epoch > 0 && a.shelves.announced.Load() >= record.Epoch
	end, lacks := m.server.LacksShelves(announced)
	holders := slices.DeleteFunc(slices.Clone(record.Members), func(member cluster.Member) bool {
		// A successor may have been stopped before its epoch opened, and the record does not name that one.
		return member.Name == a.cfg.Name || member.Name != record.Primary && (end.Epoch <= record.Epoch || record.Epoch == 0)
	})
	// The home can always elect one of its own, so a far winner never goes without.
	exist := announced && record.Far(a.cfg.Name)
	for _, holder := range holders {
		for try := 1; lacks && try <= shelfTries; try++ {
			there, failure := a.fetchShelvesFrom(ctx, m.server, holder.AgentAddr, end)
			if errors.Is(failure, postgres.ErrNoShelves) {
				break
			} else if lacks = failure != nil; lacks {
				exist, err = exist || there && try == shelfTries, failure
				a.log.Warn("cannot fetch the files of the unlogged tables", "from", holder.Name, "error", err)
			}
		}
	}
	if m.server.HasShelves() {
		a.reportTaken(ctx, holders, shelfTaker{a.cfg.Name, epoch})
	}
	if !lacks || err == nil {
		return nil
	}
	first := &a.shelves.declined
	if first.epoch != record.Epoch {
		first.epoch, first.at = record.Epoch, time.Now()
	}
	if exist && (time.Since(first.at) < openPatience || record.Far(a.cfg.Name)) {
		return fmt.Errorf("%w by %s, which cannot take the unlogged tables of %s: %w", cluster.ErrDeclined, a.cfg.Name, record.Primary, err)
	}
	a.log.Error("going on without the unlogged tables, since the last primary does not answer or cannot be elected", "node", record.Primary)
	return nil
}

func (a *Agent) reportTaken(ctx context.Context, holders []cluster.Member, taker shelfTaker) {
	a.shelves.taker.Store(&taker)
	ctx, cancel := context.WithTimeout(ctx, offerPatience)
	defer cancel()
	var calls sync.WaitGroup
	for _, holder := range holders {
		calls.Go(func() { // after a failure it reports a loss that is none
			_ = httpjson.Call(ctx, a.peers.client.http, http.MethodPost, "https://"+holder.AgentAddr+shelvesTakenPath, taker, new(any))
		})
	}
	calls.Wait()
}

func (a *Agent) fetchShelvesFrom(ctx context.Context, server *postgres.Server, addr string, end cluster.Position) (exist bool, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(shelfPatience, cancel)
	defer silence.Stop()
	body, _ := json.Marshal(end) // it has only numbers
	question, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+addr+shelvesPath, bytes.NewReader(body))
	if err != nil {
		return false, err
	}
	reply, err := a.peers.client.http.Do(question)
	if err != nil {
		return false, err
	}
	defer reply.Body.Close()
	if reply.StatusCode == http.StatusConflict {
		return true, postgres.ErrShortOfShelves
	} else if reply.StatusCode != http.StatusOK {
		return false, postgres.ErrNoShelves
	}
	var noted time.Time
	arrived := progress(func(int) {
		if time.Since(noted) > cluster.TickInterval {
			noted = time.Now()
			silence.Reset(shelfPatience)
			a.post((*cluster.Node).NoteCopy)
		}
	})
	if err := server.TakeShelves(ctx, io.TeeReader(reply.Body, arrived)); err != nil {
		return true, err
	}
	a.log.Info("fetched the files of the unlogged tables")
	return true, nil
}

// ship ends the epoch by a clean shutdown, and waits until the next primary has the files. For a stop, held or lost has the error too.
func (c *unloggedCargo) ship(ctx context.Context, heir string) error {
	c.log.Info("shutting the server down, to keep the files of the unlogged tables")
	c.shelves.shipping.Store(true)
	defer c.shelves.shipping.Store(false)
	epoch, failed := c.db.server.Leads(), c.hasFailedSince(c.term) // which may be yet to open
	c.shelves.taker.Store(nil)
	c.offer(ctx, shelfOffer{Ends: epoch}, heir)
	err := c.db.server.ShelveForSuccessor(ctx, func() {
		c.post(func(n *cluster.Node, now time.Time) cluster.Output { return n.ShutDown(now, switchoverReason, heir) })
	})
	if err != nil {
		err = errUnshelved(err)
	} else {
		err = c.awaitTaker(ctx, epoch)
	}
	if errors.Is(err, errReelected) {
		c.held, c.pause = err, min(max(2*c.pause, shortestPause), longestPause)
	} else if c.lost = err; err != nil {
		c.log.Error("the unlogged tables are lost", "error", err)
	}
	if !failed && c.lost == nil {
		c.handedOver.Store(c.term.epoch)
	}
	return err
}

func errUnshelved(cause error) error {
	return fmt.Errorf("the files of the unlogged tables cannot be kept, which empties them: %w", cause)
}

// awaitTaker waits for as long as the files move. If too many agents stop first, the next election waits for this node.
func (c *unloggedCargo) awaitTaker(ctx context.Context, epoch uint64) error {
	var sent int64
	for moved, looked := time.Now(), time.Now(); time.Since(moved) < openPatience; _ = wait.Sleep(ctx, cluster.TickInterval) {
		if now := c.shelves.sent.Load(); now != sent {
			sent, moved = now, time.Now()
		}
		record, taker := c.published.snapshot().Record, c.shelves.taker.Load()
		switch {
		case record.Epoch > epoch && !taker.leads(record):
			return errUntaken
		case record.Epoch > epoch && taker.Member == c.cfg.Name:
			return errReelected
		case record.Epoch > epoch:
			return nil
		case time.Since(moved) > offerInterval && time.Since(looked) > offerInterval:
			if looked = time.Now(); c.anyway && taker == nil && c.isLastPrimary(ctx) || c.majorityHasStopped(ctx) {
				return nil
			}
		}
	}
	return errUntaken
}

// isLastPrimary is true if no other node can follow this one before it is back.
func (c *unloggedCargo) isLastPrimary(ctx context.Context) bool {
	record := c.published.snapshot().Record
	return len(record.Voters) == 1 || c.majorityHasStopped(ctx) || record.NeedsVoteOf(c.cfg.Name, func(member cluster.Member) bool {
		return c.peers.refuses(ctx, member.AgentAddr) && c.peers.refuses(ctx, member.SQLAddr)
	})
}

// shelveAtEnd does what stow has left for then. A server may also have been promoted since, with another's files.
func (a *Agent) shelveAtEnd(ctx context.Context) error {
	m, ok := a.database.(*managed)
	if !ok {
		return nil
	}
	if !a.shelves.atEnd.Load() {
		if used, _ := m.server.UnloggedUse(); !used || !m.server.IsPrimary() {
			return nil
		}
	}
	if err := m.server.Shelve(ctx); err != nil {
		return fmt.Errorf("%w: %w", ErrEmptied, errUnshelved(err))
	}
	return nil
}

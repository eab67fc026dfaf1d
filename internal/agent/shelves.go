package agent

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"holdfast/internal/agent/postgres"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/wait"
)

// Unlogged tables that a stop cannot make logged are kept as files, and whichever node is promoted next fetches them first.
const shelvesPath, shelvesTakenPath = "/agent/1/shelves", "/agent/1/shelves-taken"

// shelfPatience is how long a promotion waits for files of which no more arrives.
const shelfPatience, shelfTries = 10 * time.Second, 3

var (
	errNeedsFiles = errors.New("the unlogged tables can only be kept as files")
	errReelected  = errors.New("no standby has taken the files, so this node was elected again")
	errUntaken    = errors.New("no successor has taken the files of the unlogged tables")
)

// shelfState is what a stopping primary knows of those files, and what its standbys do.
type shelfState struct {
	announced atomic.Uint64 // the epoch that its primary has said it ends with them
	declined  struct {      // the first promotion that was, after that epoch; only ops use it
		epoch uint64
		at    time.Time
	}

	atEnd atomic.Pointer[lastShelving]
	sent  atomic.Int64
	taker atomic.Pointer[string]
}

// lastShelving waits until the rules have ended, which would start the server again.
type lastShelving struct {
	server *postgres.Server
	reason error // names the tables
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
	handle(mux, shelvesTakenPath, func(_ context.Context, r request) (any, error) {
		a.shelves.taker.Store(&r.Member)
		return nil, nil
	})
}

// fetchShelves comes before a promotion. After a crash it asks nobody. If the last primary says that it has files which do not
// arrive, the promotion is declined, so that it can be elected again. One that has not managed that in good time has failed.
func (a *Agent) fetchShelves(ctx context.Context) (err error) {
	record := a.published.snapshot().Record
	last, isMember := record.Member(record.Primary)
	m, ok := a.database.(*managed)
	if !ok || !isMember || last.Name == a.cfg.Name {
		return nil
	}
	end, lacks := m.server.LacksShelves(a.shelves.announced.Load() == record.Epoch)
	exist := false
	for try := 1; lacks && try <= shelfTries; try++ {
		exist, err = a.fetchShelvesFrom(ctx, m.server, last.AgentAddr, end)
		if lacks = err != nil && !errors.Is(err, postgres.ErrNoShelves); lacks {
			a.log.Warn("cannot fetch the files of the unlogged tables", "from", last.Name, "error", err)
		}
	}
	if !lacks {
		return nil
	}
	first := &a.shelves.declined
	if first.epoch != record.Epoch {
		first.epoch, first.at = record.Epoch, time.Now()
	}
	if exist && time.Since(first.at) < openPatience {
		return fmt.Errorf("%w by %s, which cannot take the unlogged tables of %s: %w", cluster.ErrDeclined, a.cfg.Name, last.Name, err)
	}
	a.log.Error("going on without the unlogged tables, since the last primary does not answer or cannot be elected", "node", last.Name)
	return nil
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
	if err := server.TakeShelves(ctx, io.TeeReader(reply.Body, progress(func(int) { silence.Reset(shelfPatience) }))); err != nil {
		return true, err
	}
	a.log.Info("fetched the files of the unlogged tables")
	_ = a.peers.client.call(ctx, addr, shelvesTakenPath, &request{Member: a.cfg.Name}, new(any)) // or else it reports a loss that is none
	return true, nil
}

// ship ends the epoch by a clean shutdown, and waits until the next primary has the files. It leaves only what has failed in left.
// If no standby can take them, this node stays the primary or becomes it again, and held says why.
func (c *unloggedCargo) ship(ctx context.Context) {
	c.log.Info("keeping the files of the unlogged tables", "reason", c.left)
	if c.isLastPrimary(ctx) {
		c.shelves.atEnd.Store(&lastShelving{c.db.server, c.left})
		c.left, c.loaded = nil, false
		return
	}
	if c.loaded {
		_ = c.deliver(ctx) // the shutdown's checkpoint would be late behind that log
	}
	heir, err := c.findHeir(ctx)
	if err != nil && c.published.snapshot().Serving { // or else to stay would not keep them
		c.held, c.left = errors.Join(c.left, err), nil
		return
	}
	epoch, failed := c.published.snapshot().Record.Epoch, c.hasFailedSince(c.term)
	c.shelves.taker.Store(nil)
	c.offer(ctx, shelfOffer{Ends: epoch})
	err = c.db.server.Shelve(ctx)
	c.post(func(n *cluster.Node, now time.Time) cluster.Output { return n.ShutDown(now, heir) })
	if err == nil {
		err = c.awaitTaker(ctx, epoch)
	}
	if !failed {
		c.handedOver.Store(c.term.epoch)
	}
	if errors.Is(err, errReelected) {
		c.held, c.left, c.pause = errors.Join(c.left, err), nil, min(max(2*c.pause, shortestPause), longestPause)
	} else if c.loaded = false; err == nil {
		c.left = nil
	} else {
		c.left = errors.Join(c.left, err)
	}
}

// awaitTaker waits for as long as the files move. If most agents stop first, the next election waits for this node.
func (c *unloggedCargo) awaitTaker(ctx context.Context, epoch uint64) error {
	var sent int64
	for moved := time.Now(); time.Since(moved) < openPatience; _ = wait.Sleep(ctx, awaitPause) {
		if now := c.shelves.sent.Load(); now != sent {
			sent, moved = now, time.Now()
		}
		record, taker := c.published.snapshot().Record, c.shelves.taker.Load()
		switch {
		case record.Epoch > epoch && record.Primary == c.cfg.Name:
			return errReelected
		case record.Epoch > epoch && taker != nil && *taker == record.Primary:
			return nil
		case record.Epoch > epoch:
			return errUntaken
		case c.majorityHasStopped(ctx):
			return nil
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

// shelveAtEnd does what ship has left for then.
func (a *Agent) shelveAtEnd(ctx context.Context) error {
	if last := a.shelves.atEnd.Load(); last != nil {
		if err := last.server.Shelve(ctx); err != nil {
			return fmt.Errorf("%w: %w; nor can their files: %w", ErrEmptied, last.reason, err)
		}
	}
	return nil
}

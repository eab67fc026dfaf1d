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
	errShelved = errors.New("the server has been shut down to keep the files of its unlogged tables")
	errUntaken = errors.New("no successor has taken the files of the unlogged tables")
)

// shelfState is what a stopping primary knows of those files.
type shelfState struct {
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
		} else if err != nil {
			a.log.Warn("cannot send the files of the unlogged tables", "error", err)
		}
	})
	handle(mux, shelvesTakenPath, func(_ context.Context, r request) (any, error) {
		a.shelves.taker.Store(&r.Member)
		return nil, nil
	})
}

// fetchShelves comes before a promotion, which goes on without them if it must. After a crash it asks nobody.
func (a *Agent) fetchShelves(ctx context.Context) {
	record := a.published.snapshot().Record
	last, isMember := record.Member(record.Primary)
	m, ok := a.database.(*managed)
	if !ok || !isMember || last.Name == a.cfg.Name {
		return
	}
	end, lacks := m.server.LacksShelves()
	for try := 1; lacks && try <= shelfTries; try++ {
		err := a.fetchShelvesFrom(ctx, m.server, last.AgentAddr, end)
		if lacks = err != nil && !errors.Is(err, postgres.ErrNoShelves); lacks {
			a.log.Warn("cannot fetch the files of the unlogged tables", "from", last.Name, "error", err)
		}
	}
}

func (a *Agent) fetchShelvesFrom(ctx context.Context, server *postgres.Server, addr string, end cluster.Position) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	silence := time.AfterFunc(shelfPatience, cancel)
	defer silence.Stop()
	body, _ := json.Marshal(end) // it has only numbers
	question, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+addr+shelvesPath, bytes.NewReader(body))
	if err != nil {
		return err
	}
	reply, err := a.peers.client.http.Do(question)
	if err != nil {
		return err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return postgres.ErrNoShelves
	}
	if err := server.TakeShelves(ctx, io.TeeReader(reply.Body, progress(func(int) { silence.Reset(shelfPatience) }))); err != nil {
		return err
	}
	a.log.Info("fetched the files of the unlogged tables")
	_ = a.peers.client.call(ctx, addr, shelvesTakenPath, &request{Member: a.cfg.Name}, new(any)) // or else it reports a loss that is none
	return nil
}

// ship ends the epoch by a clean shutdown, and waits until the next primary has the files. It leaves only what has failed in left.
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
	epoch, failed := c.published.snapshot().Record.Epoch, c.hasFailedSince(c.term)
	c.shelves.taker.Store(nil)
	err := c.db.server.Shelve(ctx)
	c.post((*cluster.Node).Exited)
	if err == nil {
		err = c.awaitTaker(ctx, epoch)
	}
	if !failed {
		c.handedOver.Store(c.term.epoch)
	}
	if c.loaded = false; err == nil {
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
		case record.Epoch > epoch && (record.Primary == c.cfg.Name || taker != nil && *taker == record.Primary):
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
	return len(c.published.snapshot().Record.Voters) == 1 || c.majorityHasStopped(ctx)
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

package observe

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

// watermarkInterval spaces the writes of the watermark, which no lease waits for.
const watermarkInterval = time.Second

// watermark is what a primary requires of its successor. It travels with each
// renewal of the lease, so every claim meets an agent that has a recent one.
type watermark struct {
	Epoch, Serial uint64 // order watermarks
	Primary       string
	Timeline      cluster.Fork
	Safe          cluster.LSN        // the end of a record that the synchronous standbys have
	Rule          string             // synchronous_standby_names
	RuledAt       uint64             // the Serial at which that changed
	Unarchived    unarchived         `json:",omitzero"`
	Collations    cluster.Collations `json:",omitzero"`
	Retiring      string             `json:",omitempty"` // retirement.slots, with spaces between
}

func newer(a, b watermark) watermark {
	if cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Serial, b.Serial)) > 0 {
		return a
	}
	return b
}

// lossOn says how the node, with that history and a log up to end, fails the
// watermark, or returns "". The position is a tenth of a second old, so it cannot
// clear a successor that no commit had to wait for. One that the rule names has had all since.
func (w watermark) lossOn(node string, history cluster.History, end cluster.LSN) string {
	i, last := slices.Index(history, w.Timeline), len(history)-1
	if i >= 0 && i < last {
		end = history[i+1].Start
	}
	switch {
	case w.Epoch == 0:
	case i < 0:
		return fmt.Sprintf("acknowledged commits are lost: %s served on timeline %d, which is not in the history of %s", w.Primary, w.Timeline.Epoch, node)
	case end < w.Safe:
		return fmt.Sprintf("acknowledged commits may be lost: the log of %s was safe up to %s, and %s has it only up to %s", w.Primary, w.Safe, node, end)
	case i == last-1 && node != w.Primary && !names(w.Rule, node):
		return fmt.Sprintf("acknowledged commits may be lost: %s was promoted, but the commits of %s waited for %s", node, w.Primary, w.Rule)
	case i < last-1: // a history does not say who was promoted, and a rewind takes from a named node what it had
		return fmt.Sprintf("acknowledged commits may be lost: servers were promoted more than once since %s served, and the first may not have been in %s", w.Primary, w.Rule)
	}
	return ""
}

// noStandby is what Patroni 5 sets where it has no standby to name. Earlier releases set *.
const noStandby = "__patroni_strict_sync_replica_placeholder__"

// names reports whether a value of synchronous_standby_names counts on the node, or on none.
// No reply is released under one that names nobody, so the watermark's position then has every commit.
func names(rule, node string) bool {
	words := ruleWords(rule)
	return slices.Contains(words, "*") || slices.Contains(words, noStandby) || slices.Contains(words, strings.ToLower(node))
}

// safeRecord returns the end of a record that the quorum has, or zero. A flush
// that ends with a page may end inside a record, which no promotion would keep.
func safeRecord(p control.Positions) cluster.LSN {
	const pageSize = 8192
	return quorumHas(p, func(s control.Standby) control.LSN {
		if s.Flushed%pageSize == 0 || s.Flushed > p.Flushed {
			return s.Replayed
		}
		return s.Flushed
	})
}

// noteSafe needs Agent.mu. A reading from a later life of the server has ended the reign.
func (r *reign) noteSafe(safe cluster.LSN) {
	if w := &r.watermark; safe > w.Safe && r.ctx.Err() == nil {
		w.Serial, w.Safe = w.Serial+1, safe
	}
}

// raiseWatermark keeps the reign's watermark current until the reign ends. Only it takes up
// a new rule, since other readings can arrive out of order.
func (r *reign) raiseWatermark() {
	for ; r.ctx.Err() == nil; wait.Sleep(r.ctx, lookInterval) {
		p, err := database{r.db, r.Agent}.Positions(r.ctx)
		collations := r.settings.last().Collations
		r.update(func() {
			if w := &r.watermark; w.Collations != collations {
				w.Serial, w.Collations = w.Serial+1, collations
			}
			if w := &r.watermark; err == nil && r.ctx.Err() == nil && p.Rule != w.Rule {
				w.Serial, w.RuledAt, w.Rule = w.Serial+1, w.Serial+1, p.Rule
				r.quorum, r.witnesses = required(p.Rule), map[string]bool{}
			}
		})
	}
}

// answerFor returns once the server is known to meet the watermark, or an
// operator has accepted that it does not.
func (r *reign) answerFor(w watermark) error {
	seen := r.Agent.server.look() // its log must be read after the watermark
	if r.ctx.Err() != nil {
		return r.ctx.Err()
	}
	if err := r.checkCollations(r.ctx, w); err != nil {
		return err
	}
	reason := w.lossOn(r.self.Name, r.history, seen.flushed)
	if reason == "" || r.excused == w.Epoch {
		return nil
	}
	waiting, accept := context.WithCancel(r.ctx)
	defer accept()
	advice := reason + "; promote a server that has them, or run 'holdfast accept-loss'"
	r.log.Error("refusing to serve", "reason", advice)
	r.update(func() { r.acceptLoss, r.lastFailure = accept, advice })
	if <-waiting.Done(); r.ctx.Err() != nil {
		return r.ctx.Err()
	}
	r.log.Warn("an operator has accepted the loss", "reason", reason)
	r.excused = w.Epoch
	r.update(func() { r.acceptLoss, r.lastFailure = nil, "" })
	return nil
}

func (a *Agent) serveAcceptLoss(w http.ResponseWriter, _ *http.Request) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.reign == nil || a.reign.acceptLoss == nil {
		http.Error(w, "no primary is being refused for lost commits", http.StatusConflict)
		return
	}
	a.reign.acceptLoss()
	_ = json.NewEncoder(w).Encode(struct{}{}) // the caller has gone
}

// witness keeps the newest watermark that this agent has been told of.
type witness struct {
	path string

	mu     sync.Mutex
	latest watermark

	saving sync.Mutex
	saved  atomic.Pointer[watermark]
}

type storedWatermark struct {
	Version   int
	Watermark watermark
}

// loadWitness drops a watermark from beyond the newest epoch known, which is left
// when an operator has deleted the epochs.
func loadWitness(path string, epoch uint64) (*witness, error) {
	var stored storedWatermark
	if err := load(path, &stored, &stored.Version); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if stored.Watermark.Epoch > epoch {
		stored.Watermark = watermark{}
	}
	w := &witness{path: path, latest: stored.Watermark}
	w.saved.Store(&stored.Watermark)
	return w, nil
}

// hear takes note of a watermark, and returns the newest.
func (w *witness) hear(told watermark) watermark {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.latest = newer(told, w.latest)
	return w.latest
}

// save writes down the newest watermark.
func (w *witness) save() error {
	w.saving.Lock()
	defer w.saving.Unlock()
	latest := w.hear(watermark{})
	if latest == *w.saved.Load() {
		return nil
	}
	err := store(w.path, storedWatermark{formatVersion, latest})
	if err == nil {
		w.saved.Store(&latest)
	}
	return err
}

// keep is hear, and returns once a new rule is on disk.
func (w *witness) keep(told watermark) (watermark, error) {
	latest, saved := w.hear(told), w.saved.Load()
	if latest.Epoch == saved.Epoch && latest.RuledAt == saved.RuledAt {
		return latest, nil
	}
	return latest, w.save()
}

// keepWatermark saves it now and then, and once more when ctx has ended.
func (a *Agent) keepWatermark(ctx context.Context) {
	for ctx.Err() == nil {
		wait.Sleep(ctx, watermarkInterval)
		if err := a.witness.save(); err != nil {
			a.log.Warn("cannot save the watermark", "error", err)
		}
	}
}

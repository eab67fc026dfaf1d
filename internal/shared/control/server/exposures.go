package server

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"holdfast/internal/shared/commitmode"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

const (
	// exposurePatience spaces the looks for backends that have gone without a word from their proxy.
	exposurePatience = 100 * time.Millisecond
	// exposureMemory is how long the end of one is remembered, since its request can come later still.
	exposureMemory = 10 * time.Second
	// endedFile says that some exposure has ended, and its commits may not be safe yet.
	endedFile = "ended"
	// exposureFile is the name of an open one's file.
	exposureFile = "%d_%d_%d"
	// sendsSuffix ends that of one which Sends. The other parts come before it.
	sendsSuffix = ".sends"
	unseenPart  = ".unseen"
)

var skipsParts = [...]string{control.Unseen: ".mayskip", control.Seen: ".skips"}

var errExposureEnded = errors.New("the exposure has ended")

func fileOf(e control.Exposure) string {
	name := fmt.Sprintf(exposureFile, e.Backend.PID, e.Backend.Started, e.Serial) + skipsParts[min(e.Skips, control.Seen)]
	if e.SendsUnseen {
		name += unseenPart
	}
	if e.Sends {
		name += sendsSuffix
	}
	return name
}

// exposureOf is the reverse.
func exposureOf(file string) (e control.Exposure, err error) {
	_, err = fmt.Sscanf(file, exposureFile, &e.Backend.PID, &e.Backend.Started, &e.Serial)
	e.Sends, e.SendsUnseen = strings.HasSuffix(file, sendsSuffix), strings.Contains(file, unseenPart)
	for skips, part := range skipsParts {
		if strings.Contains(file, part) {
			e.Skips = control.Certainty(skips)
		}
	}
	return e, err
}

// exposures carries out commitmode.Demand. A statement can outlive a term, and
// the agent too, so each has an empty file. These need not outlast the host.
type exposures struct {
	dir    string // empty if no agent comes after this one
	origin time.Time
	wake   chan struct{}

	// changing is held across a change of the files, which must not delay the frontier. It is taken before mu.
	changing sync.Mutex
	open     map[string]turn      // by file
	over     map[string]time.Time // the same, and since when
	broken   error                // why the earlier agent's files could not be read
	turns    uint64               // the number of the latest
	ended    chan struct{}        // is closed when one next ends; nil if nobody waits

	skipsEnded, skipsSafe atomic.Uint64 // how many that skip the standbys have ended, and of how many the commits are known to be safe

	mu      sync.Mutex
	demand  *commitmode.Demand
	quoted  chan struct{} // is closed when a proxy next quotes the serial number; nil if nobody waits
	sending int           // open ones that send
	sent    bool          // there has been one since takeSent
}

func openExposures(dir string, origin time.Time) *exposures {
	x := &exposures{dir: dir, origin: origin, wake: make(chan struct{}, 1), demand: commitmode.NewDemand(rand.Uint64N(1 << 62))}
	x.open, x.over = map[string]turn{}, map[string]time.Time{}
	if dir != "" {
		x.inherit()
	}
	return x
}

// inherit takes over what an earlier agent has left. Until that can be read, replies are held.
func (x *exposures) inherit() {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.broken != nil {
		x.demand.End()
	}
	var files []fs.DirEntry
	if x.broken = os.MkdirAll(x.dir, 0o700); x.broken == nil {
		files, x.broken = os.ReadDir(x.dir)
	}
	if x.broken != nil {
		x.demand.Begin()
		return
	}
	for _, file := range files {
		x.opened(file.Name())
		if e, err := exposureOf(file.Name()); err == nil {
			x.open[file.Name()] = turn{Exposure: e, granted: true} // for all that this agent knows
		} else {
			x.skipsEnded.Add(1)
			x.closed(file.Name())
		}
	}
}

// opened and closed count an exposure by its file. They need mu.
func (x *exposures) opened(file string) {
	if strings.HasSuffix(file, sendsSuffix) {
		x.sending, x.sent = x.sending+1, true
	} else {
		x.demand.Begin()
	}
}

func (x *exposures) closed(file string) {
	if strings.HasSuffix(file, sendsSuffix) {
		x.sending--
	} else {
		x.demand.End()
	}
}

// sends reports whether a transaction may be passing on what it sees.
func (x *exposures) sends() bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.sending > 0 || x.broken != nil
}

// takeSent reports whether one has since the last call.
func (x *exposures) takeSent() (sent bool) {
	x.mu.Lock()
	defer x.mu.Unlock()
	sent, x.sent = x.sent, x.sending > 0
	return sent
}

// stamp adds the demand to a frontier that has a lease and a mode.
func (x *exposures) stamp(f *control.Frontier, l *commitmode.Listener, quoted uint64) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if f.Demand = x.demand.Answer(time.Since(x.origin), l, quoted, f.Lease, f.Hold); f.Demand == 0 {
		return
	}
	if f.Hold, f.Written = true, f.Inserted; quoted == f.Demand && x.quoted != nil {
		close(x.quoted)
		x.quoted = nil
	}
}

func (x *exposures) holding() bool {
	x.mu.Lock()
	defer x.mu.Unlock()
	return x.demand.Serial() != 0
}

func (t *term) expose(ctx context.Context, e control.Exposure) (struct{}, error) {
	if e.Backend.Node != t.node || e.Backend.Epoch != t.epoch {
		return struct{}{}, control.ErrNotServing
	}
	if err := t.exposures.begin(e); err != nil {
		t.log.Warn("cannot record a statement that commits by itself", "error", err)
		return struct{}{}, err
	}
	if err := t.awaitTurn(ctx, e); err != nil {
		return struct{}{}, err
	}
	if e.Sends {
		return struct{}{}, t.mode.awaitSync(ctx)
	}
	wait, quoted := t.exposures.untilAllHold()
	if wait > 0 {
		t.fleet.announceCatalog() // which has every proxy ask for the frontier now
	}
	for ; wait > 0; wait, quoted = t.exposures.untilAllHold() {
		select {
		case <-quoted:
		case <-time.After(wait):
		case <-ctx.Done():
			return struct{}{}, ctx.Err()
		}
	}
	return struct{}{}, t.awaitAllHold(ctx)
}

func (x *exposures) untilAllHold() (time.Duration, <-chan struct{}) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.quoted == nil {
		x.quoted = make(chan struct{})
	}
	return x.demand.UntilAllHold(time.Since(x.origin)), x.quoted
}

func (x *exposures) begin(e control.Exposure) error {
	x.changing.Lock()
	defer x.changing.Unlock()
	if _, over := x.over[fileOf(e)]; over {
		return errExposureEnded
	}
	if _, known := x.open[fileOf(e)]; known || x.broken != nil {
		return x.broken
	}
	if x.dir != "" {
		if err := os.WriteFile(filepath.Join(x.dir, fileOf(e)), nil, 0o600); err != nil {
			return err
		}
	}
	x.turns++
	x.open[fileOf(e)] = turn{Exposure: e, number: x.turns}
	x.mu.Lock()
	defer x.mu.Unlock()
	x.opened(fileOf(e))
	return nil
}

func (t *term) endExposure(_ context.Context, e control.Exposure) (struct{}, error) {
	return struct{}{}, t.exposures.end(fileOf(e))
}

func (x *exposures) end(file string) error {
	x.changing.Lock()
	defer x.changing.Unlock()
	x.over[file] = time.Now()
	if _, known := x.open[file]; !known {
		return x.broken
	}
	if x.dir != "" {
		if err := x.retire(file); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	x.passTurn(x.open[file])
	delete(x.open, file)
	x.mu.Lock()
	defer x.mu.Unlock()
	x.closed(file)
	wait.Nudge(x.wake)
	return nil
}

func (x *exposures) retire(file string) error {
	if strings.HasSuffix(file, sendsSuffix) {
		return os.Remove(filepath.Join(x.dir, file))
	}
	return os.Rename(filepath.Join(x.dir, file), filepath.Join(x.dir, endedFile))
}

// tendExposures lets the proxies stop holding, once they may.
func (t *term) tendExposures() {
	x, failure := t.exposures, ""
	ticker := time.NewTicker(exposurePatience)
	defer ticker.Stop()
	for {
		var err error
		select {
		case <-x.wake:
		case <-ticker.C:
			err = t.endDeserted()
		case <-t.ctx.Done():
			return
		}
		if err = errors.Join(err, t.coverExposures()); err != nil && err.Error() != failure && t.lease() > 0 {
			failure = err.Error()
			t.log.Warn("the proxies go on holding the primary's replies", "error", err)
		}
	}
}

// endDeserted ends the exposures whose backends are gone.
func (t *term) endDeserted() error {
	x := t.exposures
	x.changing.Lock()
	if x.broken != nil {
		x.inherit()
	}
	maps.DeleteFunc(x.over, func(_ string, since time.Time) bool { return time.Since(since) > exposureMemory })
	open, err := maps.Clone(x.open), x.broken
	x.changing.Unlock()

	ctx, cancel := context.WithTimeout(t.ctx, control.QueryTimeout)
	defer cancel()
	for file, e := range open {
		gone, err := t.db.Gone(ctx, e.Backend)
		if gone {
			err = x.end(file)
		}
		if err != nil {
			return err
		}
	}
	return err
}

// coverExposures makes safe all that the ended exposures can have shown.
func (t *term) coverExposures() error {
	x := t.exposures
	x.mu.Lock()
	mark, due := x.demand.Uncovered()
	x.mu.Unlock()
	if !due {
		return nil
	}
	if err := t.mode.outwait(); err != nil {
		return err
	}
	if err := t.secureSkipped(t.ctx); err != nil {
		return err
	}
	x.changing.Lock()
	defer x.changing.Unlock()
	x.mu.Lock()
	x.demand.Covered(mark)
	_, due = x.demand.Uncovered()
	x.mu.Unlock()
	if due || x.dir == "" {
		return nil
	}
	return os.RemoveAll(filepath.Join(x.dir, endedFile))
}

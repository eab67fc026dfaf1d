package sharing

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"holdfast/internal/agent/loggate"
	"holdfast/internal/agent/postgres/pgnode"
)

// Without a gate, a primary would answer a direct ALTER SYSTEM before any standby had it. So a file that the server may not
// write takes the name under which it prepares the new settings, and the statement fails, whether or not the agent lives.
// A proxy has that file taken away for its own statement, whose answer it holds until the standbys have it.

const (
	barMode = 0o440
	// permitLife ends the permit of a statement that has failed, or whose proxy has.
	permitLife = 5 * time.Second
)

type alterBar struct {
	mu      sync.Mutex
	permits []time.Time // when each was given
	stands  atomic.Bool
}

// PermitAlterSystem lifts the bar until EndAlterSystem.
func (k *Keeper) PermitAlterSystem() error {
	k.bar.mu.Lock()
	defer k.bar.mu.Unlock()
	k.bar.expire()
	k.bar.permits = append(k.bar.permits, time.Now())
	return k.liftBar()
}

func (k *Keeper) liftBar() error {
	k.bar.stands.Store(false)
	if info, err := os.Stat(k.DataPath(loggate.NewSettings)); err != nil || info.Mode()&0o200 != 0 {
		return nil //nolint:nilerr // there is no bar, but perhaps a statement's file
	}
	return pgnode.RemoveIfExists(k.DataPath(loggate.NewSettings))
}

// EndAlterSystem gives a permit back.
func (k *Keeper) EndAlterSystem() {
	k.bar.mu.Lock()
	defer k.bar.mu.Unlock()
	k.bar.permits = k.bar.permits[min(1, len(k.bar.permits)):]
	k.setBar()
}

func (b *alterBar) expire() {
	b.permits = slices.DeleteFunc(b.permits, func(given time.Time) bool { return time.Since(given) > permitLife })
}

// BarStands reports whether TendBar has one to look after.
func (k *Keeper) BarStands() bool { return k.bar.stands.Load() }

// TendBar leaves the work to the next Status if the disk is busy with it.
func (k *Keeper) TendBar() {
	if k.bar.mu.TryLock() {
		defer k.bar.mu.Unlock()
		k.setBar()
	}
}

// setBar never touches a file that exists, since a statement may be about to rename it. The caller holds the lock.
func (k *Keeper) setBar() {
	if k.bar.expire(); k.Leads() == 0 || k.Opts.Carry == nil || len(k.bar.permits) > 0 {
		return
	}
	if !k.LacksGate() { // a look at the gate may have failed earlier
		_ = k.liftBar() // a disk that refuses this refuses the statement too
		return
	}
	k.bar.stands.Store(true)
	path := k.DataPath(loggate.NewSettings)
	file, err := os.OpenFile(path, os.O_CREATE|os.O_EXCL, barMode&k.Tools.FileMode(path))
	if err == nil {
		err = errors.Join(file.Close(), k.Tools.Own(path))
	}
	if err != nil && !errors.Is(err, fs.ErrExist) {
		k.Opts.Log.Debug("cannot bar a direct ALTER SYSTEM", "error", err) // the server could hardly write one either
	}
}

// ClearBar comes before a start, which is always that of a standby.
func (k *Keeper) ClearBar() error {
	k.bar.mu.Lock()
	defer k.bar.mu.Unlock()
	return pgnode.RemoveIfExists(k.DataPath(loggate.NewSettings))
}

package observe

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"sync"
	"time"

	"github.com/google/renameio/v2"

	"holdfast/internal/shared/control"
)

const (
	formatVersion = 1

	// leaseTerm is timed by the holder from before its request. A grantor waits
	// a little longer, in case their clocks run at different rates.
	leaseTerm = time.Second
	grantTerm = leaseTerm + leaseTerm/20
)

// record is the newest epoch that is known to have opened.
type record struct {
	Epoch     uint64
	Primary   string
	Timeline  uint32
	Failovers []control.Failover
}

// request asks for an epoch. It is a claim until the epoch has opened, and
// then a renewal of its lease.
type request struct {
	Epoch    uint64
	Timeline uint32
	Opened   *record `json:",omitempty"` // set in a renewal
}

// grant answers a request.
type grant struct {
	Granted  bool
	Promised uint64        // the grantor refuses every lower epoch
	Wait     time.Duration // until the last lease that it gave has run out
	Record   record
}

// promises is what a grantor must remember across a restart.
type promises struct {
	Version  int
	Promised uint64
	Record   record
}

// grantor is one agent's vote. A lease needs a majority of grantors and so does
// a claim, so every claim meets one that knows of the last lease.
type grantor struct {
	path string

	mu       sync.Mutex
	promises promises
	leaseEnd time.Time
}

// loadGrantor assumes that its last life gave a lease just before it ended.
func loadGrantor(path string, now time.Time) (*grantor, error) {
	g := &grantor{path: path, promises: promises{Version: formatVersion}, leaseEnd: now.Add(grantTerm)}
	if err := load(path, &g.promises, &g.promises.Version); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return g, nil
}

// load reads a file into v, whose format is then at version.
func load(path string, v any, version *int) error {
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, v)
	}
	if err == nil && *version != formatVersion {
		err = fmt.Errorf("its format is version %d, and this Holdfast reads only %d", *version, formatVersion)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	return nil
}

func (g *grantor) current() promises {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.promises
}

func (g *grantor) answer(r request, now time.Time) (grant, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	next := g.promises
	renewal := r.Opened != nil
	// An epoch is claimed once, so that no two lives of a server can share it.
	// A renewal outranks a rival's claim, which must then have failed.
	granted := r.Timeline >= next.Record.Timeline && (r.Epoch > next.Promised || renewal && r.Epoch == next.Promised)
	if granted {
		next.Promised = r.Epoch
	}
	if renewal && r.Opened.Epoch > next.Record.Epoch {
		next.Record = *r.Opened
	}
	if !reflect.DeepEqual(next, g.promises) {
		if err := store(g.path, next); err != nil {
			return grant{}, err
		}
		g.promises = next
	}
	wait := max(0, g.leaseEnd.Sub(now))
	if end := now.Add(grantTerm); granted && renewal && end.After(g.leaseEnd) {
		g.leaseEnd = end
	}
	return grant{granted, next.Promised, wait, next.Record}, nil
}

func store(path string, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	dir, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	defer dir.Close()
	if err := renameio.WriteFile(path, text, 0o600, renameio.WithTempDir(dir.Name())); err != nil {
		return err
	}
	return dir.Sync()
}

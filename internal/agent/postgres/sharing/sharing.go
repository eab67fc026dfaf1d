// Package sharing gives every node what ALTER SYSTEM has set on the primary, and compares the settings in force.
package sharing

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"strings"
	"sync"
	"time"

	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
)

// The log does not carry settings, so the agents do. The primary's publishes what
// ALTER SYSTEM has stored there. A standby's makes the same changes to its own file, and
// reloads when the primary has. Each also reads what is in force after any reload, whatever
// caused it, and a standby serves reads only while that is the same as on the primary.

// bulletin is the body of a cluster.Bulletin.
type bulletin struct {
	Overrides     []byte
	Epoch, Serial uint64 // of those; see cluster.Overrides
	Applied       string
	Answers       map[string]string
	Archives      bool
	Collations    cluster.Collations `json:",omitzero"`
}

func (b bulletin) edition() edition { return edition{b.Epoch, b.Serial, b.Overrides} }

// Keeper is the state of the work on settings that Status starts.
type Keeper struct {
	*pgnode.Node

	overridesMu sync.Mutex // orders the agent's writes of postgresql.auto.conf
	bar         alterBar

	inherited cluster.Overrides // belongs to the ops
	obeying   sync.Mutex        // is held while a standby makes the primary's changes

	mu       sync.Mutex
	working  bool
	retryAt  time.Time
	instance string
	standby  bool
	loaded   time.Time // when the server last read its files
	stored   []byte    // a primary's shared overrides, as last seen in its file
	held     bool      // those are only proposed
	deciding bool      // on a proposal
	reloads  int       // that have been noticed, starts included
	read     int       // of those, before the profile was read
	doubted  int       // the last of those that may have changed it
	readAt   time.Time // when the others are due
	stale    bool      // there is work other than that

	profile *Profile
	digest  string            // of its answers
	own     *cluster.Bulletin // of a primary
	offered *cluster.Bulletin // to a standby
	knows   string            // the last of those that it has acted on
	leader  bulletin          // what that one said
	refused []string          // the settings in it that this server would not store
}

// Reloaded says that the server has been seen to read its files.
func (k *Keeper) Reloaded() {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.noteReload()
	k.startSharing()
}

const (
	// ownReload is how long after a reload by the agent one that is noticed is taken to be that one.
	ownReload = time.Second
	// ownReloadPause keeps the logins that such a one costs out of a promotion.
	ownReloadPause = 300 * time.Millisecond
)

// noteReload has the profile read again. The agent's own reloads, of which a promotion and a brake
// make several, do not send all reads to the primary meanwhile, unless an edit was waiting for one.
func (k *Keeper) noteReload() {
	if k.read == k.reloads {
		k.readAt = time.Now().Add(ownReloadPause)
	}
	k.reloads++
	at, p := k.ReloadedAt.Load(), k.profile
	if at == nil || time.Since(*at) > ownReload || p == nil || p.applied != digest(k.ReadOverrides().Shared()) ||
		!p.edited.Equal(k.edited("postgresql.conf")) {
		k.doubted = k.reloads
	}
}

func (k *Keeper) outdated() bool {
	return k.read < k.doubted || k.read < k.reloads && time.Now().After(k.readAt)
}

func (k *Keeper) edited(file string) (at time.Time) {
	if info, err := os.Stat(k.DataPath(file)); err == nil {
		at = info.ModTime()
	}
	return at
}

// Digest is that of the settings in force, or empty if they may have changed.
func (k *Keeper) Digest() string {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.read < k.doubted {
		return ""
	}
	return k.digest
}

// BulletinID is empty unless the primary's bulletin is up to date.
func (k *Keeper) BulletinID() string {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.noticeEdit() // Status may not have yet
	if k.startSharing(); k.own != nil && !k.stale && !k.working {
		return k.own.ID
	}
	return ""
}

// noticeEdit reads the file, since two edits can give it the same time. The caller holds the lock.
func (k *Keeper) noticeEdit() {
	if k.standby {
		return
	}
	o, held := k.readProposed()
	if text := o.Shared().Text(); !bytes.Equal(text, k.stored) || held != k.held {
		k.stored, k.held, k.stale = text, held, true
	}
	if held {
		k.startDeciding()
	}
}

func (k *Keeper) Tend(status *cluster.Status, instance string, standby bool, loaded time.Time) {
	beat := k.Opts.Leader()
	k.mu.Lock()
	defer k.mu.Unlock()
	if instance != k.instance {
		k.profile, k.digest, k.knows = nil, "", "" // the data may be other data
	}
	if instance != k.instance || !loaded.Equal(k.loaded) {
		k.noteReload()
	}
	if standby != k.standby {
		k.own, k.offered, k.knows, k.leader, k.refused = nil, nil, "", bulletin{}, nil
	}
	k.stale = k.stale || standby != k.standby
	k.instance, k.standby, k.loaded = instance, standby, loaded
	k.noticeEdit()
	if standby && beat != nil && beat.Bulletin != nil && beat.Bulletin.ID != k.knows {
		k.offered, k.stale = beat.Bulletin, true
	}
	k.startSharing()

	status.Bulletin = k.own
	if standby {
		drift := k.drift()
		status.Settings = cluster.Settings{Digest: cmp.Or(k.digest, "unknown"), Knows: k.knows, Differ: drift != ""}
		if k.profile != nil {
			status.Settings.Collations = k.profile.collations
		}
		status.Warning = cmp.Or(k.refusal(), drift, k.archiveDrift(), status.Warning)
		if len(k.refused) > 0 { // so it counts towards no quorum for ALTER SYSTEM, and others are promoted first
			status.Settings.Knows, status.Settings.Differ = "", true
			status.Settings.Heard, status.Settings.Refused = k.knows, strings.Join(k.refused, " ")
		}
	}
}

func (k *Keeper) refusal() string {
	if len(k.refused) == 0 {
		return ""
	}
	return "it refuses what ALTER SYSTEM has set on the primary: " + strings.Join(k.refused, ", ")
}

func (k *Keeper) drift() string {
	if k.knows == "" || k.profile == nil {
		return ""
	}
	return cmp.Or(describeCollations(k.profile.collations, k.leader.Collations), describeDrift(k.profile.answers, k.leader.Answers))
}

func (k *Keeper) archiveDrift() string {
	switch {
	case k.knows == "" || k.profile == nil || k.leader.Archives == k.profile.archives():
		return ""
	case k.leader.Archives:
		return "archive_mode is off here, so a failover to this server would end the archive"
	}
	return "archive_mode is off on the primary, so the archive is getting a hole; turn it on there, and then take a new base backup"
}

// Fault has a line, which may be empty, for each way in which this server differs from the primary.
func (k *Keeper) Fault() string {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.refusal() + "\n" + k.drift() + "\n" + k.archiveDrift()
}

// startSharing works beside Status, since that takes logins and writes. The caller holds the lock.
func (k *Keeper) startSharing() {
	if k.working || k.instance == "" || !k.outdated() && !k.stale || time.Now().Before(k.retryAt) {
		return
	}
	k.working, k.stale = true, false
	go func() {
		err := k.share()
		k.mu.Lock()
		defer k.mu.Unlock()
		if k.working = false; err != nil {
			k.Opts.Log.Debug("cannot compare the server's settings", "error", err)
			k.stale, k.retryAt = true, time.Now().Add(pgnode.CheckInterval)
		}
		if k.startSharing(); err == nil {
			k.Opts.Changed()
		}
	}()
}

func (k *Keeper) share() error {
	k.mu.Lock()
	instance, standby, reloads, p, offered := k.instance, k.standby, k.reloads, k.profile, k.offered
	outdated := k.outdated()
	k.mu.Unlock()
	if instance != k.Instance() {
		return errors.New("the server has stopped")
	}
	if !standby && p != nil && outdated {
		_ = k.publish(p) // the overrides need not wait for the logins; any error recurs below
	}
	if p == nil || outdated {
		ctx, cancel := context.WithTimeout(context.Background(), pgnode.Patience)
		defer cancel()
		var err error
		if p, err = k.readProfile(ctx, cmp.Or(p, &Profile{}).custom); err != nil {
			return err
		}
		k.mu.Lock()
		if k.instance == instance {
			k.profile, k.digest, k.read = p, digest(p.answers), reloads
		}
		k.mu.Unlock()
	}
	switch {
	case !standby:
		return k.publish(p)
	case offered != nil:
		return k.obey(offered, p)
	}
	return nil
}

func (k *Keeper) publish(p *Profile) error {
	now := k.stampOverrides()
	body, err := json.Marshal(bulletin{Overrides: now.text, Epoch: now.epoch, Serial: now.serial, Applied: p.applied, Answers: p.answers, Archives: p.archives(), Collations: p.collations})
	if err != nil {
		return err
	}
	k.mu.Lock()
	k.own = &cluster.Bulletin{ID: digest(map[string]string{"": string(body)}), Body: body}
	k.mu.Unlock()
	k.Opts.Changed()
	onlyProposed := Differences(pgconf.Parse(now.text), k.ReadOverrides().Shared())
	return errors.Join(k.noteShared(now, now.unsureOf(onlyProposed), onlyProposed), k.recordSizes(p.sizes))
}

// obey makes the primary's changes here. What was set on this standby alone stays, until the primary changes that setting.
func (k *Keeper) obey(offered *cluster.Bulletin, p *Profile) error {
	var b bulletin
	if err := json.Unmarshal(offered.Body, &b); err != nil {
		return err
	}
	refused, err := k.copyOverrides(b.edition(), p)
	if err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	// The first bulletin has nothing to be compared with, and a reload may also have been for the primary's files.
	reloaded := b.Applied != cmp.Or(k.leader.Applied, p.applied) || !maps.Equal(b.Answers, k.leader.Answers) && !maps.Equal(b.Answers, p.answers)
	if k.offered == offered {
		k.offered = nil
	}
	if k.standby {
		k.knows, k.leader, k.refused = offered.ID, b, refused
	}
	if reloaded {
		defer k.ReloadedAt.Store(nil) // this one is meant to change something
		return k.Reload()
	}
	return nil
}

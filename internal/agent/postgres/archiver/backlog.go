package archiver

import (
	"context"
	"errors"
	"time"

	"holdfast/internal/agent/postgres/pgnode"
)

// fetchPatience lets a server that has the backlog come back, as after a switchover.
const fetchPatience = time.Minute

// longestBacklog is more segments than any server keeps. Archiving may have been off for years.
const longestBacklog = 1 << 20

// backlog is what the archive lacks and this server never had, since it was copied after the archive fell behind.
type backlog struct {
	missing        []File
	since, triedAt time.Time
}

// fetchBacklog asks the other members for it, until it gives up.
func (k *Keeper) fetchBacklog(ctx context.Context) error {
	b := &k.backlog
	if len(b.missing) == 0 || time.Since(b.triedAt) < pgnode.RetryPause {
		return nil
	}
	for _, addr := range k.Opts.Peers() {
		if config, err := k.ConnConfig(addr); err == nil && len(b.missing) > 0 {
			peer := Peer{Session: pgnode.Session{Config: config}, Position: "pg_last_wal_replay_lsn()", Dirs: []string{"pg_wal"}}
			b.missing = peer.Fetch(ctx, b.missing, k.storeFetched)
		}
	}
	b.triedAt, k.refusals.wake = time.Now(), true
	wanted := b.missing
	if len(wanted) == 0 || time.Since(b.since) < fetchPatience {
		return nil
	}
	if err := k.saveHole(wanted[len(wanted)-1].Name); err != nil {
		return err
	}
	b.missing = nil
	k.Opts.Log.Error("no server that answers has log that the archive lacks; take a new base backup", "first", wanted[0].Name, "last", k.hole)
	return nil
}

func (k *Keeper) storeFetched(name string, content []byte) error {
	return errors.Join(k.SetStatus(name, ""), k.Tools.Write(k.DataPath("pg_wal", name), content), k.SetStatus(name, Ready))
}

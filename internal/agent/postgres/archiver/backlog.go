package archiver

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
)

// fetchPatience lets a server that has the backlog come back, as after a switchover.
const fetchPatience = time.Minute

// longestBacklog is more segments than any server keeps. Archiving may have been off for years.
const longestBacklog = 1 << 20

// segment is a file of the log.
type segment struct {
	name       string
	start, end cluster.LSN
}

// backlog is what the archive lacks and this server never had, since it was copied after the archive fell behind.
type backlog struct {
	missing        []segment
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
			b.missing = k.fetchFrom(ctx, &pgnode.Session{Config: config}, b.missing)
		}
	}
	b.triedAt, k.refusals.wake = time.Now(), true
	wanted := b.missing
	if len(wanted) == 0 || time.Since(b.since) < fetchPatience {
		return nil
	}
	if err := k.saveHole(wanted[len(wanted)-1].name); err != nil {
		return err
	}
	b.missing = nil
	k.Opts.Log.Error("no server that answers has log that the archive lacks; take a new base backup", "first", wanted[0].name, "last", k.hole)
	return nil
}

// segmentQuery looks at the position first, since a file is there before it is complete.
const segmentQuery = `select case when pg_last_wal_replay_lsn() >= '%s' then pg_read_binary_file('pg_wal/%s', 0, %d, true) end`

// fetchFrom returns those that are still missing.
func (k *Keeper) fetchFrom(ctx context.Context, peer *pgnode.Session, wanted []segment) (missing []segment) {
	defer peer.Close()
	var names []string
	listing, cancel := context.WithTimeout(ctx, pgnode.Patience)
	defer cancel()
	if peer.Row(listing, "select array_agg(name) from pg_ls_waldir()", &names) != nil {
		return wanted
	}
	slices.Sort(names)
	for i, seg := range wanted {
		if _, has := slices.BinarySearch(names, seg.name); !has {
			missing = append(missing, seg)
			continue
		}
		var content []byte
		attempt, cancel := context.WithTimeout(ctx, pgnode.Patience)
		err := peer.Row(attempt, fmt.Sprintf(segmentQuery, seg.end, seg.name, seg.end-seg.start), &content)
		if cancel(); err != nil {
			return append(missing, wanted[i:]...)
		}
		if content == nil || errors.Join(k.SetStatus(seg.name, ""), k.Tools.Write(k.DataPath("pg_wal", seg.name), content), k.SetStatus(seg.name, Ready)) != nil {
			missing = append(missing, seg)
		}
	}
	return missing
}

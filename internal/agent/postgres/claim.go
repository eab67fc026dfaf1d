package postgres

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/archiver"
	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
)

// A cluster's history files are one unbroken run in the archive, but a run may begin beyond a gap: that of an upgrade, or of a trial that was kept.
// So a cluster claims the timeline after which its run begins. It stores a label for that timeline's block, and for each block below.
// A claim holds if the block had no label, so that every other run began lower, and the timeline had no history file, so that none has come this far.

const blockTimelines = 100

// blindRounds is how often an archive that cannot be read must refuse a file, and take another, before it counts as having it.
const blindRounds = 5

func blockName(block uint64) string { return labelName(uint32(block)) } //nolint:gosec // timelines have 32 bits

func (a *archiveAccess) historyName(timeline uint64) string {
	return filepath.Base(a.wal.HistoryPath(timeline))
}

// ClaimArchive comes before a running trial is kept, whose next epoch then archives.
func ClaimArchive(ctx context.Context, opts engine.Options, record cluster.Record) error {
	s, err := forCommand(opts)
	if err != nil {
		return err
	}
	a, err := s.openArchive(ctx, []string{"-D", opts.DataDir, "-c", "config_file=" + s.ServerPath("postgresql.conf"), "-c", "data_directory=" + opts.DataDir})
	if a == nil {
		return err
	}
	defer os.RemoveAll(a.dir)
	if err := a.learnWays(ctx); err != nil {
		return err
	}
	if _, has := a.earlierClaim(record.Founding, record.Claimed); has {
		return nil
	}
	if holds, err := a.claim(ctx, record.Founding, record.Claimed); holds || err != nil {
		return err
	}
	return errors.New("the archive has timelines of another cluster, which this trial would run into; give it another archive, " +
		"or stop its agents, delete agent.json and etcd in every agent.dir, and say --replace again to found it above them")
}

func (a *archiveAccess) claimPath() string { return a.ServerPath("claim") }

// earlierClaim returns one that this node has made for the same founding, if that does for the timeline or lies above it.
func (a *archiveAccess) earlierClaim(founding, timeline uint64) (claimed uint64, has bool) {
	var by uint64
	text, _ := os.ReadFile(a.claimPath()) // there is seldom one
	_, err := fmt.Sscan(string(text), &by, &claimed)
	return claimed, err == nil && by == founding && claimed/blockTimelines >= timeline/blockTimelines
}

// claimFrom claims that timeline, or else a later one.
func (a *archiveAccess) claimFrom(ctx context.Context, founding, timeline uint64) (uint64, error) {
	if claimed, has := a.earlierClaim(founding, timeline); has {
		return claimed, nil
	}
	for ; ; timeline += blockTimelines - timeline%blockTimelines {
		if holds, err := a.claim(ctx, founding, timeline); holds || err != nil {
			return timeline, err
		}
	}
}

func (a *archiveAccess) claim(ctx context.Context, founding, timeline uint64) (bool, error) {
	if a.restore != "" { // retention may have taken the labels, and the placeholders
		if has, err := a.has(ctx, a.historyName(timeline+1)); has || err != nil {
			return false, err
		}
	}
	block := timeline / blockTimelines
	if fresh, err := a.take(ctx, blockName(block)); !fresh {
		return false, err
	}
	for fresh := true; fresh && block > 1; block-- {
		var err error
		if fresh, err = a.take(ctx, blockName(block-1)); err != nil {
			return false, err
		}
	}
	if fresh, err := a.take(ctx, a.historyName(timeline)); !fresh {
		return false, err
	}
	return true, a.Tools.Write(a.claimPath(), fmt.Appendln(nil, founding, timeline))
}

// has needs a restore_command.
func (a *archiveAccess) has(ctx context.Context, name string) (bool, error) {
	defer os.Remove(filepath.Join(a.dir, name))
	return a.run(ctx, a.restore, name)
}

// take stores a comment under a name that the archive lacks, and reports whether it has. As a history file, that is a placeholder.
func (a *archiveAccess) take(ctx context.Context, name string) (fresh bool, err error) {
	var has bool
	if a.restore != "" {
		has, err = a.has(ctx, name)
	} else if a.silent {
		has, err = a.offer(ctx, name, "")
	}
	if has || err != nil {
		return false, err
	}
	// No other file has this text, so a command that accepts an identical one refuses it.
	text := "# Holdfast has founded a cluster above this. Keep the file as long as the history files. " + rand.Text() + "\n"
	if history, _ := a.wal.ReadHistory(wal.TimelineOf(name)); len(history) > 1 { // a trial's own, which its standbys may offer later
		own, _ := os.ReadFile(a.DataPath("pg_wal", name)) // it has just been read
		text = string(own)
	}
	if a.command == "" && filepath.Ext(name) == ".history" { // see storeHistories
		return true, nil
	} else if a.command == "" {
		return true, errors.Join(a.Tools.Write(a.DataPath("pg_wal", name), []byte(text)), a.archive.SetStatus(name, archiver.Ready))
	}
	if fresh, err = a.offer(ctx, name, text); !fresh && err == nil {
		_, err = a.storeProbe(ctx) // or else it refuses everything
	}
	return fresh, err
}

// storeHistories leaves no gap from one timeline to another. The server's archiver could not tell a file that the archive has from one that it fails to take.
// It runs one command at a time, as the server does. It goes downwards, so that until the end no restore takes a placeholder for the latest timeline.
func (a *archiveAccess) storeHistories(ctx context.Context, first, claimed, last uint64) error {
	if err := a.wal.WriteHistories(nil, last); err != nil {
		return err
	}
	mark, _ := a.archive.ReadMark()
	var names []string
	for timeline := last; timeline >= max(first, mark.Epoch+1, 2); timeline-- {
		names = append(names, a.historyName(timeline))
	}
	for round := range blindRounds {
		time.Sleep(time.Duration(round) * 100 * time.Millisecond)
		var refused []string
		for _, name := range names {
			if stored, err := a.storeHistory(ctx, name, name == a.historyName(claimed)); err != nil {
				return err
			} else if !stored && a.restore != "" {
				return fmt.Errorf("archive_command fails for %s", name)
			} else if !stored {
				refused = append(refused, name)
			}
		}
		if names = refused; len(names) == 0 {
			return nil
		} else if _, err := a.storeProbe(ctx); err != nil {
			return err
		}
	}
	var err error
	for _, name := range names {
		a.Opts.Log.Warn("the archive keeps refusing a history file while it takes others, so it must have one of that name", "file", name)
		err = errors.Join(err, a.archive.SetStatus(name, archiver.Done))
	}
	return err
}

// storeHistory reports false if the command refuses the file.
func (a *archiveAccess) storeHistory(ctx context.Context, name string, claimed bool) (has bool, err error) {
	if has = claimed && a.command != ""; !has && a.restore != "" {
		if has, err = a.has(ctx, name); err != nil {
			return false, err
		}
	}
	if !has && a.command == "" {
		return true, a.archive.SetStatus(name, archiver.Ready)
	} else if !has {
		text, err := os.ReadFile(a.DataPath("pg_wal", name))
		if err != nil {
			return false, err
		}
		if taken, err := a.offer(ctx, name, string(text)); !taken {
			return false, err
		}
	}
	return true, a.archive.SetStatus(name, archiver.Done)
}

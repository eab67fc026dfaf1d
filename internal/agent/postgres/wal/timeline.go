// Package wal reads a server's log and the history of its timelines, and writes the few files that steer its recovery.
package wal

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
)

// Dir is the directory pg_wal of a server.
type Dir struct{ *pgnode.Node }

// PostgreSQL numbers a new timeline after the last in an unbroken run of
// history files. A file of this text fills the place of an epoch that is not
// in this history, so that timeline and epoch stay equal.
const placeholder = "# This epoch is not an ancestor of the current one.\n"

// Format1Reason ends a history file that commit 3599dc4 wrote. That is not the
// copy in the archive, which is the promoted server's, and an archive may refuse it.
const Format1Reason = "\tpromotion\n"

const SegmentNameLength = 24

func (d *Dir) HistoryPath(timeline uint64) string {
	return d.DataPath("pg_wal", fmt.Sprintf("%08X.history", timeline))
}

// SegmentPath names the file that has that place in the timeline's log.
func (d *Dir) SegmentPath(timeline uint64, at cluster.LSN, segmentSize uint64) string {
	return d.DataPath("pg_wal", SegmentName(timeline, uint64(at), segmentSize))
}

func SegmentName(timeline, at, segmentSize uint64) string {
	return fmt.Sprintf("%08X%08X%08X", timeline, at>>32, uint64(uint32(at))/segmentSize)
}

func (d *Dir) Files() ([]string, error) {
	dir, err := os.Open(d.DataPath("pg_wal"))
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return dir.Readdirnames(0)
}

// HistoryFiles lists the timelines that have one, in rising order.
func (d *Dir) HistoryFiles() ([]uint64, error) {
	names, err := d.Files()
	var timelines []uint64
	for _, name := range names {
		if number, ok := strings.CutSuffix(name, ".history"); ok {
			if timeline, err := strconv.ParseUint(number, 16, 32); err == nil {
				timelines = append(timelines, timeline)
			}
		}
	}
	slices.Sort(timelines)
	return timelines, err
}

// ReadHistory returns the timeline's ancestry. That of a placeholder has only itself.
func (d *Dir) ReadHistory(timeline uint64) (cluster.History, error) {
	text, err := os.ReadFile(d.HistoryPath(timeline))
	if err != nil {
		return nil, err
	}
	history, err := cluster.ParseHistory(text, timeline)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", d.HistoryPath(timeline), err)
	}
	return history, nil
}

// IsNamesake reports whether the server's timeline only shares its number with one of that history, as another cluster's may.
func (d *Dir) IsNamesake(timeline uint64, history cluster.History) bool {
	own, _ := d.ReadHistory(timeline) // the first has none
	i := slices.IndexFunc(history, func(f cluster.Fork) bool { return f.Epoch == timeline })
	return len(own) > 1 && i > 0 && own[len(own)-1] != history[i]
}

// WriteHistories supplies every missing history file up to last. It goes
// downwards, so that a running standby never takes a lesser one for the newest.
func (d *Dir) WriteHistories(history cluster.History, last uint64) error {
	for timeline := last; timeline > 1; timeline-- {
		if pgnode.Exists(d.HistoryPath(timeline)) {
			continue
		}
		text := []byte(placeholder)
		if i := slices.IndexFunc(history, func(f cluster.Fork) bool { return f.Epoch == timeline }); i > 0 {
			text = d.historyText(history, i)
		}
		if err := d.Tools.Write(d.HistoryPath(timeline), text); err != nil {
			return err
		}
	}
	return nil
}

// historyText is the file of history[i] in the bytes of the server that wrote it, since an archive may refuse a copy that differs.
// That server has added a line to its parent's file. Only a restore gives a reason of its own, which the newest file here has.
func (d *Dir) historyText(history cluster.History, i int) []byte {
	var known []byte
	for j := len(history) - 1; j > 0 && known == nil; j-- {
		text, _ := os.ReadFile(d.HistoryPath(history[j].Epoch)) // it may be missing too
		if own, _ := cluster.ParseHistory(text, history[j].Epoch); slices.Equal(own, history[:j+1]) && !bytes.HasSuffix(text, []byte(Format1Reason)) {
			known = append([]byte("\n"), text...)
		}
	}
	start := func(j int) []byte { return fmt.Appendf(nil, "\n%d\t", history[j].Epoch) }
	text, _, _ := bytes.Cut(known, start(i))
	for j := range i {
		if !bytes.Contains(text, start(j)) {
			text = fmt.Appendf(text, "%s%s\tno recovery target specified\n", start(j), d.Tools.Spell(history[j+1].Start))
		}
	}
	return text[1:]
}

// DropUnreachedTimelines removes the history files of epochs that a stopped
// server's log does not reach. With one of them it would refuse to follow a
// later epoch that passed it by, and once promoted would claim it as a parent.
func (d *Dir) DropUnreachedTimelines(ctx context.Context) error {
	timelines, err := d.HistoryFiles()
	if err != nil {
		return err
	}
	control, err := d.ControlData(ctx)
	if err != nil {
		return err
	}
	certain := max(control.Number("Latest checkpoint's TimeLineID"), control.Number("Min recovery ending loc's timeline"))
	for _, timeline := range slices.Backward(timelines) {
		if timeline <= certain {
			break
		}
		if reached, err := d.ReachesTimeline(ctx, timeline, control.Number("Bytes per WAL segment")); reached || err != nil {
			return err
		}
		if err := os.Remove(d.HistoryPath(timeline)); err != nil {
			return err
		}
	}
	return nil
}

// ReachesTimeline reports whether the log on disk has the timeline's first record.
func (d *Dir) ReachesTimeline(ctx context.Context, timeline, segmentSize uint64) (bool, error) {
	history, err := d.ReadHistory(timeline)
	if err != nil || len(history) == 1 || segmentSize == 0 {
		return false, err
	}
	fork := history[len(history)-1].Start
	// A segment is all zeros until the receiver first writes to it.
	if _, written := d.ReadHeader(timeline, uint64(fork)-uint64(fork)%segmentSize, segmentSize); !written {
		return false, nil
	}
	// Unless it is given a segment, pg_waldump takes their size from any one, and fails if that is empty.
	args := []string{"-s", fork.String(), "-n", "1", d.SegmentPath(timeline, fork, segmentSize)}
	if next := d.SegmentPath(timeline, fork+cluster.LSN(segmentSize), segmentSize); pgnode.Exists(next) {
		args = append(args, next) // the record may end there
	}
	output, err := engine.Output(d.Tools.Command(ctx, "pg_waldump", args...))
	if bytes.Contains(output, []byte("could not find a valid record")) {
		return false, nil
	}
	return err == nil, err
}

// OldestKept is the start of the oldest segment, or zero if that cannot be told.
func (d *Dir) OldestKept() cluster.LSN {
	names, _ := d.Files()
	names = slices.DeleteFunc(names, func(name string) bool { return len(name) != SegmentNameLength })
	if len(names) == 0 {
		return 0
	}
	oldest := slices.MinFunc(names, func(a, b string) int { return strings.Compare(a[8:], b[8:]) })
	var high, low uint64
	info, err := os.Stat(d.DataPath("pg_wal", oldest))
	if _, scanErr := fmt.Sscanf(oldest[8:], "%08X%08X", &high, &low); err != nil || scanErr != nil {
		return 0
	}
	return cluster.LSN(high<<32 + low*uint64(info.Size()))
}

// ArchivedName is that of the file from which a restore along the history takes that place in the log.
func ArchivedName(history cluster.History, at cluster.LSN, segmentSize uint64) string {
	timeline := history[0].Epoch
	for _, fork := range history {
		if fork.Start-fork.Start%cluster.LSN(segmentSize) <= at {
			timeline = fork.Epoch
		}
	}
	return SegmentName(timeline, uint64(at), segmentSize)
}

// LastForeign returns the last timeline whose history file is not this cluster's to archive.
// The archive may have the real one, where this cluster has a placeholder.
func LastForeign(history cluster.History) uint64 { return max(1, history.FoundedOn()-1) }

// LastSpared returns the last of the timelines that a founding has skipped whose history file the archive is known to have.
func LastSpared(history cluster.History, mark cluster.Position) uint64 {
	for i := len(history) - 1; i > 0; i-- {
		if cluster.Founds(history[i-1].Epoch, history[i].Epoch) {
			return min(mark.Epoch, history[i].Epoch-1)
		}
	}
	return 0
}

func TimelineOf(name string) (timeline uint64) {
	_, _ = fmt.Sscanf(name, "%8X", &timeline) // zero if it is no file of the log
	return timeline
}

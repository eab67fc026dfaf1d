package wal

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
)

// A stopped server's log tells what has diverged without being replayed, since no page reaches the disk before its record.

const Endless = cluster.LSN(math.MaxUint64)

// ForkFrom is where a log with one ancestry leaves another, if it goes so far.
func ForkFrom(own, other cluster.History) (fork cluster.LSN) {
	for i := 0; i < min(len(own), len(other)) && own[i] == other[i]; i++ {
		fork = Endless
		for _, h := range []cluster.History{own, other} {
			if i+1 < len(h) {
				fork = min(fork, h[i+1].Start)
			}
		}
	}
	return fork
}

// Log is a stopped server's.
type Log struct {
	*Dir
	History     cluster.History
	SegmentSize cluster.LSN
	PageSize    int64
	// By the control file: where replay would begin, and how far the log must go.
	Written Checkpoint
	Reaches cluster.LSN // see notePages too
	System  string
	Led     bool // it was a primary when it crashed
}

// ReadLog takes the history from the files unless it is given one, and only then believes the control file's positions.
func (d *Dir) ReadLog(ctx context.Context, history cluster.History) (*Log, error) {
	control, err := d.ControlData(ctx)
	if err != nil {
		return nil, err
	}
	l := &Log{Dir: d, History: history, SegmentSize: cluster.LSN(control.Number("Bytes per WAL segment")), System: control["Database system identifier"]}
	l.PageSize = int64(control.Number("Database block size"))
	l.Led = slices.Contains([]string{"in production", "shutting down"}, control["Database cluster state"])
	if _, corrupt := control["WARNING"]; corrupt || l.SegmentSize == 0 || l.PageSize == 0 {
		return nil, errors.New("the control file is damaged")
	}
	if history != nil {
		return l, nil
	}
	at, atErr := cluster.ParseLSN(control["Latest checkpoint location"])
	redo, redoErr := cluster.ParseLSN(control["Latest checkpoint's REDO location"])
	end, endErr := cluster.ParseLSN(control["Minimum recovery ending location"])
	if err := cmp.Or(atErr, redoErr, endErr, d.DropUnreachedTimelines(ctx)); err != nil {
		return nil, err
	}
	_, nextXID, _ := strings.Cut(control["Latest checkpoint's NextXID"], ":")
	l.Written = Checkpoint{cluster.Position{Epoch: control.Number("Latest checkpoint's TimeLineID"), LSN: at}, redo, uint32(Number([]byte(nextXID)))}
	l.Reaches = max(at+1, end)
	l.History = cluster.History{{Epoch: 1}}
	timelines, err := d.HistoryFiles()
	if len(timelines) > 0 {
		l.History, err = d.ReadHistory(slices.Max(timelines))
	}
	return l, err
}

// Segment returns the path of the file for that place, if it has been written to.
func (l *Log) Segment(at cluster.LSN) (path string, written bool) {
	name := ArchivedName(l.History, at, uint64(l.SegmentSize))
	_, written = l.ReadHeader(TimelineOf(name), uint64(at-at%l.SegmentSize), uint64(l.SegmentSize))
	return l.DataPath("pg_wal", name), written
}

// EndsBefore reports whether no segment from that one on has been written to.
func (l *Log) EndsBefore(from cluster.LSN) (bool, error) {
	names, err := l.Files()
	return !slices.ContainsFunc(names, func(name string) bool {
		start, isSegment := SegmentStart(name, l.SegmentSize)
		if isSegment && start >= from-from%l.SegmentSize {
			_, written := l.Segment(start)
			return written
		}
		return false
	}), err
}

// GapAfter is in the first segment from that place on that has not been written to.
// A torn record may fill segments beyond the last whole one, but nothing lies beyond a gap.
func (l *Log) GapAfter(at cluster.LSN) cluster.LSN {
	for _, written := l.Segment(at); written; _, written = l.Segment(at) {
		at += l.SegmentSize
	}
	return at
}

// logEnd matches the ways in which pg_waldump, run in the C locale, runs out of records.
var logEnd = regexp.MustCompile(`error in WAL record at|could not find a valid record`)

// Dump shows visit the records between two places, as pg_waldump prints them, until they run out or it returns false.
func (l *Log) Dump(ctx context.Context, from, to cluster.LSN, visit func(line []byte) bool, options ...string) error {
	// The tool reads one timeline, so it is shown links that have the names of one.
	links := l.ServerPath("survey")
	if err := errors.Join(os.RemoveAll(links), l.MakeDir(links)); err != nil {
		return err
	}
	defer os.RemoveAll(links)
	link := func(at cluster.LSN) string {
		return filepath.Join(links, filepath.Base(l.SegmentPath(1, at, uint64(l.SegmentSize))))
	}
	end := from - from%l.SegmentSize
	for path, written := l.Segment(end); written && end < to; path, written = l.Segment(end) {
		path, err := filepath.Abs(path)
		if err := cmp.Or(err, os.Symlink(path, link(end))); err != nil {
			return err
		}
		end += l.SegmentSize
	}
	if end = min(end, to); end <= from {
		return nil
	}
	running, enough := context.WithCancel(ctx)
	defer enough()
	var complaint bytes.Buffer
	cmd := l.Tools.Command(running, "pg_waldump", append(options, "-p", links, "-t", "1", "-s", from.String(), "-e", end.String())...)
	cmd.Stderr = &complaint
	output, err := cmd.StdoutPipe()
	if err := cmp.Or(err, cmd.Start()); err != nil {
		return err
	}
	// Only a user's message is longer, and that touches no page.
	lines, wanted := bufio.NewReaderSize(output, 1<<20), true
	for wanted && err == nil {
		var line []byte
		if line, _, err = lines.ReadLine(); err == nil {
			wanted = !bytes.HasPrefix(line, []byte("rmgr: ")) || visit(line)
		}
	}
	if !errors.Is(err, io.EOF) {
		enough()
		_ = cmd.Wait() // it has been killed
		return cmp.Or(ctx.Err(), err)
	}
	if err := cmd.Wait(); err != nil && (!pgnode.Refused(err) || !logEnd.Match(complaint.Bytes())) {
		return fmt.Errorf("pg_waldump: %w: %s", err, bytes.TrimSpace(complaint.Bytes()))
	}
	return ctx.Err()
}

// A user's text can pass for a record in the tool's output. That adds to what is fetched, and can hide nothing.
var (
	recordPattern     = regexp.MustCompile(`^rmgr: (\S+) +len \(rec/tot\): +\d+/ *(\d+), tx: +(\d+), lsn: (\w+/\w+), prev \w+/\w+, desc: `)
	PagePattern       = regexp.MustCompile(`blkref #\d+: rel \d+/(\d+/\d+)( fork \w+)? blk (\d+)`)
	StoragePattern    = regexp.MustCompile(`^(?:CREATE|TRUNCATE) (\S+)(?: to (\d+) blocks)?`)
	checkpointPattern = regexp.MustCompile(`^CHECKPOINT_\w+ redo (\w+/\w+); tli (\d+);.*? xid \d+:(\d+);`)
	endPattern        = regexp.MustCompile(`^(?:COMMIT |(?:COMMIT|ABORT)_PREPARED (\d+):)`)
)

// Record is the head of a line of the tool's.
type Record struct {
	Kind        string
	At          cluster.LSN
	Length      cluster.LSN
	XID         uint32
	Description []byte
}

func ParseRecord(line []byte) Record {
	m := recordPattern.FindSubmatch(line)
	if m == nil {
		return Record{Description: line}
	}
	at, _ := cluster.ParseLSN(string(m[4])) // zero if it is no record
	return Record{string(m[1]), at, cluster.LSN(Number(m[2])), uint32(Number(m[3])), line[len(m[0]):]}
}

// Decides returns the transaction, if any, that could end otherwise without this record.
func (r Record) Decides() uint32 {
	m := endPattern.FindSubmatch(r.Description)
	if m == nil || r.Kind != "Transaction" {
		return 0
	}
	return cmp.Or(uint32(Number(m[1])), r.XID)
}

// Number is zero for no digits.
func Number(digits []byte) int64 {
	n, _ := strconv.ParseInt(string(digits), 10, 64)
	return n
}

// GoesBeyond reports whether the log has a record from that place on.
func (l *Log) GoesBeyond(ctx context.Context, fork cluster.LSN) (beyond bool, err error) {
	if fork == Endless || l.Reaches > fork {
		return fork != Endless, nil
	}
	err = l.Dump(ctx, fork, Endless, func([]byte) bool {
		beyond = true
		return false
	})
	return beyond, err
}

// CheckpointBefore finds the last one whose record precedes the fork, and that precedes the transaction, if one is given.
func (l *Log) CheckpointBefore(ctx context.Context, fork cluster.LSN, xid uint32) (found Checkpoint, err error) {
	for span, oldest := 4*l.SegmentSize, l.OldestKept(); ; span *= 4 {
		from := max(oldest, fork-min(fork, span))
		err := l.Dump(ctx, from, fork, func(line []byte) bool {
			r := ParseRecord(line)
			if m := checkpointPattern.FindSubmatch(r.Description); m != nil {
				redo, _ := cluster.ParseLSN(string(m[1])) // the tool has printed it
				if c := (Checkpoint{cluster.Position{Epoch: uint64(Number(m[2])), LSN: r.At}, redo, uint32(Number(m[3]))}); xid == 0 || c.Precedes(xid) {
					found = c
				}
			}
			return true
		}, "--rmgr=XLOG")
		if err != nil || found.Redo != 0 {
			return found, err
		}
		if from == oldest {
			return found, fmt.Errorf("the log has no checkpoint left from before what was lost at %s", fork)
		}
	}
}

// SegmentStart takes the name of a file in the log's directory.
func SegmentStart(name string, segmentSize cluster.LSN) (start cluster.LSN, isSegment bool) {
	var timeline, high, low cluster.LSN
	_, err := fmt.Sscanf(name, "%08X%08X%08X", &timeline, &high, &low)
	return high<<32 + low*segmentSize, err == nil && len(name) == SegmentNameLength
}

// Checkpoint is a place from which a server can replay.
type Checkpoint struct {
	At   cluster.Position // of its record
	Redo cluster.LSN
	// NextXID, if known, and all later transactions have written nothing before Redo.
	NextXID uint32 `json:",omitempty"`
}

// Precedes reports whether replay from here brings all that the transaction wrote.
func (c Checkpoint) Precedes(xid uint32) bool { return c.NextXID != 0 && int32(xid-c.NextXID) >= 0 }

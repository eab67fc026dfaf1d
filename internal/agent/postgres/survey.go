package postgres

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

const endless = cluster.LSN(math.MaxUint64)

// forkFrom is where a log with one ancestry leaves another, if it goes so far.
func forkFrom(own, other cluster.History) (fork cluster.LSN) {
	for i := 0; i < min(len(own), len(other)) && own[i] == other[i]; i++ {
		fork = endless
		for _, h := range []cluster.History{own, other} {
			if i+1 < len(h) {
				fork = min(fork, h[i+1].Start)
			}
		}
	}
	return fork
}

// ownLog is a stopped server's.
type ownLog struct {
	*Server
	history     cluster.History
	segmentSize cluster.LSN
	pageSize    int64
	// By the control file: where replay would begin, and how far the log must go.
	written checkpoint
	reaches cluster.LSN // see notePages too
	system  string
	led     bool // it was a primary when it crashed
}

// readOwnLog takes the history from the files unless it is given one, and only then believes the control file's positions.
func (s *Server) readOwnLog(ctx context.Context, history cluster.History) (*ownLog, error) {
	control, err := s.ControlData(ctx)
	if err != nil {
		return nil, err
	}
	l := &ownLog{Server: s, history: history, segmentSize: cluster.LSN(control.Number("Bytes per WAL segment")), system: control["Database system identifier"]}
	l.pageSize = int64(control.Number("Database block size"))
	l.led = slices.Contains([]string{"in production", "shutting down"}, control["Database cluster state"])
	if _, corrupt := control["WARNING"]; corrupt || l.segmentSize == 0 || l.pageSize == 0 {
		return nil, errors.New("the control file is damaged")
	}
	if history != nil {
		return l, nil
	}
	at, atErr := cluster.ParseLSN(control["Latest checkpoint location"])
	redo, redoErr := cluster.ParseLSN(control["Latest checkpoint's REDO location"])
	end, endErr := cluster.ParseLSN(control["Minimum recovery ending location"])
	if err := cmp.Or(atErr, redoErr, endErr, s.dropUnreachedTimelines(ctx)); err != nil {
		return nil, err
	}
	_, nextXID, _ := strings.Cut(control["Latest checkpoint's NextXID"], ":")
	l.written = checkpoint{cluster.Position{Epoch: control.Number("Latest checkpoint's TimeLineID"), LSN: at}, redo, uint32(number([]byte(nextXID)))}
	l.reaches = max(at+1, end)
	l.history = cluster.History{{Epoch: 1}}
	timelines, err := s.historyFiles()
	if len(timelines) > 0 {
		l.history, err = s.readHistory(slices.Max(timelines))
	}
	return l, err
}

// segment returns the path of the file for that place, if it has been written to.
func (l *ownLog) segment(at cluster.LSN) (path string, written bool) {
	name := l.segmentName(l.history, at, archiving{segmentSize: uint64(l.segmentSize)})
	_, written = l.readHeader(timelineOf(name), uint64(at-at%l.segmentSize), uint64(l.segmentSize))
	return l.DataPath("pg_wal", name), written
}

// endsBefore reports whether no segment from that one on has been written to.
func (l *ownLog) endsBefore(from cluster.LSN) (bool, error) {
	names, err := l.walFiles()
	return !slices.ContainsFunc(names, func(name string) bool {
		start, isSegment := segmentStart(name, l.segmentSize)
		if isSegment && start >= from-from%l.segmentSize {
			_, written := l.segment(start)
			return written
		}
		return false
	}), err
}

// gapAfter is in the first segment from that place on that has not been written to.
// A torn record may fill segments beyond the last whole one, but nothing lies beyond a gap.
func (l *ownLog) gapAfter(at cluster.LSN) cluster.LSN {
	for _, written := l.segment(at); written; _, written = l.segment(at) {
		at += l.segmentSize
	}
	return at
}

// logEnd matches the ways in which pg_waldump, run in the C locale, runs out of records.
var logEnd = regexp.MustCompile(`error in WAL record at|could not find a valid record`)

// dump shows visit the records between two places, as pg_waldump prints them, until they run out or it returns false.
func (l *ownLog) dump(ctx context.Context, from, to cluster.LSN, visit func(line []byte) bool, options ...string) error {
	// The tool reads one timeline, so it is shown links that have the names of one.
	links := l.ServerPath("survey")
	if err := errors.Join(os.RemoveAll(links), l.makeDir(links)); err != nil {
		return err
	}
	defer os.RemoveAll(links)
	link := func(at cluster.LSN) string {
		return filepath.Join(links, filepath.Base(l.segmentPath(1, at, uint64(l.segmentSize))))
	}
	end := from - from%l.segmentSize
	for path, written := l.segment(end); written && end < to; path, written = l.segment(end) {
		path, err := filepath.Abs(path)
		if err := cmp.Or(err, os.Symlink(path, link(end))); err != nil {
			return err
		}
		end += l.segmentSize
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
	pagePattern       = regexp.MustCompile(`blkref #\d+: rel \d+/(\d+/\d+)( fork \w+)? blk (\d+)`)
	storagePattern    = regexp.MustCompile(`^(?:CREATE|TRUNCATE) (\S+)(?: to (\d+) blocks)?`)
	checkpointPattern = regexp.MustCompile(`^CHECKPOINT_\w+ redo (\w+/\w+); tli (\d+);.*? xid \d+:(\d+);`)
	endPattern        = regexp.MustCompile(`^(?:COMMIT |(?:COMMIT|ABORT)_PREPARED (\d+):)`)
)

// record is the head of a line of the tool's.
type record struct {
	kind        string
	at          cluster.LSN
	length      cluster.LSN
	xid         uint32
	description []byte
}

func parseRecord(line []byte) record {
	m := recordPattern.FindSubmatch(line)
	if m == nil {
		return record{description: line}
	}
	at, _ := cluster.ParseLSN(string(m[4])) // zero if it is no record
	return record{string(m[1]), at, cluster.LSN(number(m[2])), uint32(number(m[3])), line[len(m[0]):]}
}

// decides returns the transaction, if any, that could end otherwise without this record.
func (r record) decides() uint32 {
	m := endPattern.FindSubmatch(r.description)
	if m == nil || r.kind != "Transaction" {
		return 0
	}
	return cmp.Or(uint32(number(m[1])), r.xid)
}

// number is zero for no digits.
func number(digits []byte) int64 {
	n, _ := strconv.ParseInt(string(digits), 10, 64)
	return n
}

// goesBeyond reports whether the log has a record from that place on.
func (l *ownLog) goesBeyond(ctx context.Context, fork cluster.LSN) (beyond bool, err error) {
	if fork == endless || l.reaches > fork {
		return fork != endless, nil
	}
	err = l.dump(ctx, fork, endless, func([]byte) bool {
		beyond = true
		return false
	})
	return beyond, err
}

// collect adds what the log has changed from the fork on, and returns the oldest transaction that it
// has decided, or zero. It fails unless it has seen all of that.
func (l *ownLog) collect(ctx context.Context, fork cluster.LSN, into *suspects) (oldest uint32, err error) {
	if fork == endless {
		return 0, nil
	}
	var last record
	if err := l.dump(ctx, fork, endless, func(line []byte) bool {
		r := parseRecord(line)
		if r.at > last.at {
			last = r
		}
		if xid := r.decides(); xid != 0 && (oldest == 0 || int32(xid-oldest) < 0) {
			oldest = xid
		}
		for _, m := range pagePattern.FindAllSubmatch(line, -1) {
			into.addPage(string(m[1]), m[2] == nil, number(m[3]))
		}
		if m := storagePattern.FindSubmatch(r.description); m != nil && r.kind == "Storage" {
			into.addCut(parseRelationFile(string(m[1])).relation, number(m[2]))
		}
		return true
	}); err != nil {
		return 0, err
	}
	into.compact()
	// The last record ends before this, with the headers of the pages that it crosses or the rest of a segment that it closes.
	end := max(fork, last.at+last.length+last.length/64+64)
	if bytes.HasPrefix(last.description, []byte("SWITCH")) {
		end += l.segmentSize
	}
	if whole, err := l.endsBefore(l.gapAfter(max(fork, last.at))); err != nil || !whole || l.reaches > end {
		return 0, cmp.Or(err, fmt.Errorf("part of the log after %s is missing", fork))
	}
	return oldest, nil
}

// checkpointBefore finds the last one whose record precedes the fork, and that precedes the transaction, if one is given.
func (l *ownLog) checkpointBefore(ctx context.Context, fork cluster.LSN, xid uint32) (found checkpoint, err error) {
	for span, oldest := 4*l.segmentSize, l.oldestKept(); ; span *= 4 {
		from := max(oldest, fork-min(fork, span))
		err := l.dump(ctx, from, fork, func(line []byte) bool {
			r := parseRecord(line)
			if m := checkpointPattern.FindSubmatch(r.description); m != nil {
				redo, _ := cluster.ParseLSN(string(m[1])) // the tool has printed it
				if c := (checkpoint{cluster.Position{Epoch: uint64(number(m[2])), LSN: r.at}, redo, uint32(number(m[3]))}); xid == 0 || c.precedes(xid) {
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

// survey notes in p what the server's files may have that the history has not, and from where they can be replayed.
// The stage is patching if that is all known and there may be something to undo.
func (s *Server) survey(ctx context.Context, p *progress, history cluster.History, settled *cluster.Position) error {
	resumed := p.Stage == patching
	p.Stage = unknown
	l, err := s.readOwnLog(ctx, p.History)
	if err != nil {
		return err
	}
	if settled != nil {
		l.reaches = max(l.reaches, settled.LSN)
	}
	fork := forkFrom(l.history, history)
	var unchecked bool
	if !resumed {
		p.Start, p.Fork = l.written, fork
		for name := range l.notePages(ctx, fork) {
			lower(&p.Suspects.Tails, name, 0)
		}
		c, crashed := s.readCrash()
		if crashed && !l.led {
			c.suspect(s.relationSizes(), l.pageSize, fork, &p.Suspects)
		}
		unchecked = (crashed || l.led) && fork != endless
	}
	for _, own := range l.history {
		i := slices.IndexFunc(history, func(f cluster.Fork) bool { return f.Epoch == own.Epoch })
		switch {
		case i >= 0 && history[i] != own:
			return fmt.Errorf("its timeline %d is not that epoch's", own.Epoch)
		case i < 0 && resumed: // the log from before that fork may have been dropped since
			return fmt.Errorf("it was being rewound for epoch %d, which has been abandoned", own.Epoch)
		}
	}
	if diverged, err := l.goesBeyond(ctx, fork); err != nil || !diverged && !resumed && !unchecked {
		return err
	}
	lost, err := l.collect(ctx, fork, &p.Suspects)
	if err != nil {
		return err
	}
	if p.Start.At.LSN >= fork || lost != 0 && !p.Start.precedes(lost) {
		if p.Start, err = l.checkpointBefore(ctx, min(fork, p.Start.At.LSN), lost); err != nil {
			return err
		}
	}
	p.Stage, p.History = patching, history
	return nil
}

// Diverged implements engine.Surveyor.
func (s *Server) Diverged(ctx context.Context, system string, history cluster.History) bool {
	if s.Process.Stop(ctx) != nil { // waits out what Stop has killed
		return false
	}
	l, err := s.readOwnLog(ctx, nil)
	if err != nil || l.system != system {
		return false
	}
	fork := forkFrom(l.history, history)
	l.notePages(ctx, fork)
	diverged, _ := l.goesBeyond(ctx, fork) // a start will tell otherwise
	return diverged
}

// segmentStart takes the name of a file in the log's directory.
func segmentStart(name string, segmentSize cluster.LSN) (start cluster.LSN, isSegment bool) {
	var timeline, high, low cluster.LSN
	_, err := fmt.Sscanf(name, "%08X%08X%08X", &timeline, &high, &low)
	return high<<32 + low*segmentSize, err == nil && len(name) == segmentNameLength
}

package postgres

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"holdfast/internal/agent/postgres/wal"
	"holdfast/internal/shared/cluster"
)

// ownLog is a stopped server's log, beside the rest of its files.
type ownLog struct {
	*Server
	*wal.Log
}

func (s *Server) readOwnLog(ctx context.Context, history cluster.History) (*ownLog, error) {
	l, err := s.wal.ReadLog(ctx, history)
	if l == nil {
		return nil, err
	}
	return &ownLog{s, l}, err
}

// collect adds what the log has changed from the fork on, and returns the oldest transaction that it
// has decided, or zero. It fails unless it has seen all of that.
func (l *ownLog) collect(ctx context.Context, fork cluster.LSN, into *suspects) (oldest uint32, err error) {
	if fork == wal.Endless {
		return 0, nil
	}
	var last wal.Record
	if err := l.Dump(ctx, fork, wal.Endless, func(line []byte) bool {
		r := wal.ParseRecord(line)
		if r.At > last.At {
			last = r
		}
		if xid := r.Decides(); xid != 0 && (oldest == 0 || int32(xid-oldest) < 0) {
			oldest = xid
		}
		for _, m := range wal.PagePattern.FindAllSubmatch(line, -1) {
			into.addPage(string(m[1]), m[2] == nil, wal.Number(m[3]))
		}
		if m := wal.StoragePattern.FindSubmatch(r.Description); m != nil && r.Kind == "Storage" {
			into.addCut(parseRelationFile(string(m[1])).relation, wal.Number(m[2]))
		}
		return true
	}); err != nil {
		return 0, err
	}
	into.compact()
	// The last record ends before this, with the headers of the pages that it crosses or the rest of a segment that it closes.
	end := max(fork, last.At+last.Length+last.Length/64+64)
	if bytes.HasPrefix(last.Description, []byte("SWITCH")) {
		end += l.SegmentSize
	}
	if whole, err := l.EndsBefore(l.GapAfter(max(fork, last.At))); err != nil || !whole || l.Reaches > end {
		return 0, cmp.Or(err, fmt.Errorf("part of the log after %s is missing", fork))
	}
	return oldest, nil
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
		l.Reaches = max(l.Reaches, settled.LSN)
	}
	fork := wal.ForkFrom(l.History, history)
	var unchecked bool
	if !resumed {
		p.Start, p.Fork = l.Written, fork
		for name := range l.notePages(ctx, fork) {
			lower(&p.Suspects.Tails, name, 0)
		}
		c, crashed := s.readCrash()
		if crashed && !l.Led {
			c.suspect(s.relationSizes(), l.PageSize, fork, &p.Suspects)
		}
		unchecked = (crashed || l.Led) && fork != wal.Endless
	}
	for _, own := range l.History {
		i := slices.IndexFunc(history, func(f cluster.Fork) bool { return f.Epoch == own.Epoch })
		switch {
		case i >= 0 && history[i] != own:
			return fmt.Errorf("its timeline %d is not that epoch's", own.Epoch)
		case i < 0 && resumed: // the log from before that fork may have been dropped since
			return fmt.Errorf("it was being rewound for epoch %d, which has been abandoned", own.Epoch)
		}
	}
	if diverged, err := l.GoesBeyond(ctx, fork); err != nil || !diverged && !resumed && !unchecked {
		return err
	}
	lost, err := l.collect(ctx, fork, &p.Suspects)
	if err != nil {
		return err
	}
	if p.Start.At.LSN >= fork || lost != 0 && !p.Start.Precedes(lost) {
		if p.Start, err = l.CheckpointBefore(ctx, min(fork, p.Start.At.LSN), lost); err != nil {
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
	if err != nil || l.System != system {
		return false
	}
	fork := wal.ForkFrom(l.History, history)
	l.notePages(ctx, fork)
	diverged, _ := l.GoesBeyond(ctx, fork) // a start will tell otherwise
	return diverged
}

package server

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

const (
	// farScan is the length of log past which a doubt is kept from delaying the others.
	farScan = 32 << 20
	// idleScan is the same for the locks of a transaction that has been idle. Replays wait
	// for that answer and the fleet waits for them, so it has only idlePatience.
	idleScan, idlePatience = 1 << 20, 2 * time.Second
)

// isSlow also holds for a transaction whose tables must be looked for, in a second scan.
func (s Inquiry) isSlow() bool {
	return s.Token == "" && (s.To-s.From > idleScan || s.Holder.Sight.Narrowed())
}

// scans lets doubts share their searches of the log.
type scans struct {
	ctx context.Context
	db  Database
	log *slog.Logger

	near, far, idle wait.Batcher[Inquiry, []bool]
}

func (s *Server) newScans(ctx context.Context) *scans {
	e := &scans{ctx: ctx, db: s.db, log: s.log}
	e.near.Run, e.far.Run, e.idle.Run = e.scan, e.scan, e.scan
	e.near.Linger, e.idle.Linger = control.DoubtLinger, control.DoubtLinger
	return e
}

// Find implements Evidence.
func (e *scans) Find(ctx context.Context, s Inquiry) (bool, error) {
	shared := &e.near
	if s.isSlow() {
		shared = &e.idle
	} else if s.To-s.From > farScan {
		shared = &e.far
	}
	answers, i, err := shared.Ask(ctx, s)
	if errors.Is(err, errSharedScan) {
		answers, err = e.scan([]Inquiry{s})
		i = 0
	}
	return err == nil && answers[i], err
}

// errSharedScan says that a scan failed, though perhaps only for another doubt.
var errSharedScan = errors.New("a shared scan failed")

func (e *scans) scan(searches []Inquiry) ([]bool, error) {
	all, places := control.Search{From: searches[0].From}, make([]int, len(searches))
	for i, s := range searches {
		if all.From, all.To = min(all.From, s.From), max(all.To, s.To); s.Token != "" {
			places[i], all.Tokens = len(all.Tokens), append(all.Tokens, s.Token)
		} else {
			places[i], all.Holders = len(all.Holders), append(all.Holders, s.Holder)
		}
	}
	patience := control.SlowQueryTimeout
	if searches[0].isSlow() {
		patience = idlePatience
	}
	ctx, cancel := context.WithTimeout(e.ctx, patience)
	defer cancel()
	began := time.Now()
	found, err := e.db.Search(ctx, all)
	// Whatever is wrong with a holder's part of the log must not cost a marker its verdict.
	if len(searches) > 1 && ctx.Err() == nil && (errors.Is(err, control.ErrNoEvidence) || err != nil && len(all.Holders) > 0) {
		return nil, errSharedScan
	}
	if err != nil {
		e.log.Warn("the search of the log failed", "doubts", len(searches), "error", err)
		return nil, err
	}
	if found.Trouble != "" {
		e.log.Warn("cannot tell which tables the last commits changed, so some replays fail", "error", found.Trouble)
	}
	e.log.Debug("log searched", "doubts", len(searches), "bytes", uint64(all.To-all.From), "took", time.Since(began))
	answers := make([]bool, len(searches))
	for i, s := range searches {
		if s.Token != "" {
			answers[i] = found.Committed[places[i]]
		} else {
			if answers[i] = found.KeptLocks[places[i]]; found.Suspects != nil {
				*s.Suspects = found.Suspects[places[i]]
			}
		}
	}
	return answers, nil
}

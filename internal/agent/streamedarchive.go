package agent

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

// A restore looks for the latest timeline only up to the first history file that is missing. pg_receivewal fetches only the files of the timelines
// that it streams, so its archive would end at the first epoch that is skipped. The primary's agent gives all of them to agent.history_command.
// Without that, no server keeps such a stream. See journal/streamed-archive.md.

const (
	streamsInterval = time.Second
	// streamFaultLife is how long an ended stream is reported. Its receiver comes back sooner.
	streamFaultLife = time.Minute
	historyPatience = time.Minute
)

// streamedArchive is what is wrong with one, if anything.
type streamedArchive struct {
	fault atomic.Pointer[streamFault]
}

type streamFault struct {
	text string
	at   time.Time
}

func (s *streamedArchive) faults() []string {
	if f := s.fault.Load(); f != nil && time.Since(f.at) < streamFaultLife {
		return []string{f.text}
	}
	return nil
}

// tendStreamedArchive leaves a trial alone, which has no archive.
func (a *Agent) tendStreamedArchive(ctx context.Context) {
	m, ok := a.database.(*managed)
	if !ok {
		return
	}
	report := func(text string) {
		if old := m.streamed.faults(); old == nil || old[0] != text {
			a.log.Error(text)
		}
		m.streamed.fault.Store(&streamFault{text, time.Now()})
	}
	tick := time.NewTicker(streamsInterval)
	defer tick.Stop()
	for stored := uint64(0); ctx.Err() == nil; {
		select {
		case <-tick.C:
		case <-ctx.Done():
		}
		attempt, cancel := context.WithTimeout(ctx, historyPatience)
		switch s := a.published.snapshot(); {
		case !s.Runs || s.Record.Trial:
		case a.cfg.HistoryCommand == "":
			ended, _ := m.EndArchiveStreams(attempt) // Status reports a server that does not answer
			for _, name := range ended {
				report(fmt.Sprintf("ended the stream of %q, since a restore from its files would stop at the first epoch that is skipped; set agent.history_command on every node", name))
			}
		case s.Serving && stored < s.Record.Epoch:
			var err error
			if stored, err = m.server.StoreHistories(attempt, a.cfg.HistoryCommand, stored, s.Record.Epoch); err == nil {
				m.streamed.fault.Store(nil)
			} else if ctx.Err() == nil {
				report(fmt.Sprintf("agent.history_command fails, so a restore from a streamed archive may lack the latest epochs: %v", err))
			}
		}
		cancel()
	}
}

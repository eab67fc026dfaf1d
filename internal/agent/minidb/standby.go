package minidb

import (
	"bufio"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"log/slog"
	"net"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"holdfast/internal/agent/minidb/wal"
	"holdfast/internal/shared/wait"
)

const retryPause = 20 * time.Millisecond

// standby is the state of a node that has not been promoted. Admin changes its tasks, one call at a time.
type standby struct {
	replay, follow *task
	streaming      atomic.Bool
	delay          atomic.Int64 // of replay, in nanoseconds
	settling       atomic.Bool  // overrides the delay
}

// task is a goroutine that can be stopped and waited for.
type task struct {
	cancel context.CancelFunc
	done   chan struct{}
}

// start runs work until it is stopped. If it fails before that, so does the server.
func (s *server) start(work func(context.Context) error) *task {
	ctx, cancel := context.WithCancel(s.ctx)
	t := &task{cancel, make(chan struct{})}
	s.group.Go(func() error {
		defer close(t.done)
		if err := work(ctx); ctx.Err() == nil {
			return err
		}
		return nil
	})
	return t
}

func (t *task) stop() {
	if t != nil {
		t.cancel()
		<-t.done
	}
}

func (s *server) startReplay() {
	s.standby.replay = s.start(func(ctx context.Context) error {
		return s.store.Replay(ctx, func(committed time.Time) {
			for delay := s.standby.delay.Load(); delay > 0 && !s.standby.settling.Load() && ctx.Err() == nil; delay = s.standby.delay.Load() {
				left := time.Duration(delay) - time.Since(committed)
				if left <= 0 {
					return
				}
				time.Sleep(min(left, retryPause))
			}
		})
	})
}

// settle detaches a standby, and returns once it has replayed all that it holds.
func (s *server) settle() error {
	if s.store.Writable() {
		return errors.New("this server is a primary")
	}
	s.standby.follow.stop()
	s.standby.settling.Store(true)
	defer s.standby.settling.Store(false)
	return s.store.Visible.Wait(s.ctx, s.store.Log.End())
}

// Upstream is a primary for a standby to follow.
type Upstream struct {
	Peer  Peer
	Epoch uint64
	As    string // the name under which the standby acknowledges
}

func (s *server) follow(upstream Upstream) error {
	if err := s.settle(); err != nil {
		return err
	}
	s.standby.follow = s.start(func(ctx context.Context) error {
		for last := ""; ; {
			if err := s.stream(ctx, upstream); ctx.Err() == nil && err.Error() != last {
				last = err.Error()
				slog.Warn("not streaming", "primary", upstream.Peer.Addr, "error", err)
			}
			if wait.Sleep(ctx, retryPause) != nil {
				return nil
			}
		}
	})
	return nil
}

// stream copies the primary's log into this one until the connection fails.
// When it has returned, nothing more is acknowledged.
func (s *server) stream(ctx context.Context, upstream Upstream) error {
	conn, err := upstream.Peer.dial(ctx, serviceStream)
	if err != nil {
		return err
	}
	defer conn.Close()
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { conn.Close() })
	group.Go(func() error {
		from, in := s.store.Log.End(), bufio.NewReader(conn)
		if err := json.NewEncoder(conn).Encode(hello{upstream.As, s.identity.System, upstream.Epoch, s.position(from)}); err != nil {
			return err
		}
		var answer welcome
		if err := readJSON(in, &answer); err != nil {
			return err
		} else if answer.Refusal != "" {
			return errors.New(answer.Refusal)
		}
		s.standby.streaming.Store(true)
		defer s.standby.streaming.Store(false)
		group.Go(func() error { return s.acknowledge(ctx, conn, &s.store.Log.Flushed, answer.Flushed) })
		group.Go(func() error { return s.acknowledge(ctx, conn, &s.store.Visible, answer.Flushed) })
		records := wal.NewScanner(in, from)
		records.Step = s.store.Log.Stir
		return errors.Join(errors.New("the stream ended"), records.Each(func(_ wal.LSN, record []byte) error {
			const mostUnflushed = 32 << 20
			end := s.store.Log.End()
			s.store.Receive(record)
			return s.store.Log.Flushed.Wait(ctx, end-min(end, mostUnflushed))
		}))
	})
	return group.Wait()
}

// acknowledge reports the standby's positions whenever mark has moved. The
// node is current once it has replayed up to caughtUp.
func (s *server) acknowledge(ctx context.Context, conn net.Conn, mark *wal.Mark, caughtUp wal.LSN) error {
	for ack := make([]byte, ackSize); ; {
		reported, replayed := mark.Load(), s.store.Visible.Load()
		if replayed >= caughtUp {
			s.current.Store(true)
		}
		binary.BigEndian.PutUint64(ack, s.store.Log.Flushed.Load())
		binary.BigEndian.PutUint64(ack[8:], replayed)
		if _, err := conn.Write(ack); err != nil {
			return err
		}
		if err := mark.Wait(ctx, reported+1); err != nil {
			return err
		}
	}
}

package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/shared/wait"
)

// reloadMargin is time for every sender of log to act on a signal that it has been sent.
const reloadMargin = 100 * time.Millisecond

// Promote implements engine.Engine.
func (s *Server) Promote(ctx context.Context, epoch uint64, quorum cluster.Quorum) (cluster.History, error) {
	settled := s.settled
	if settled == nil || settled.Epoch >= epoch {
		return nil, fmt.Errorf("the server is not settled in an epoch before %d", epoch)
	}
	if err := s.prepareFounding(ctx, *settled, epoch); err != nil {
		return nil, err
	}
	if err := s.slots.EndEarlyReaders(ctx); err != nil {
		return nil, err
	}
	s.slots.Promoting.Store(true)
	defer s.slots.Promoting.Store(false)
	s.settled = nil
	s.setRole(epoch, 0)
	if err := cmp.Or(s.checkShelves(*settled), s.endAdoption(), s.wal.WriteHistories(nil, epoch-1), s.slots.MarkStandbySlots()); err != nil {
		return nil, err
	}
	if err := s.readyShelves(ctx); err != nil {
		return nil, err
	}
	s.carrySpares(*settled, settled.LSN, epoch) // the server syncs their directory for its history file
	s.Sharing.TakeOverSettings()
	byCheckpoint, err := s.needsCheckpoint(ctx)
	if err != nil {
		return nil, err
	}
	leading, err := s.hush(role{quorum: &quorum, epoch: epoch})
	if err != nil {
		return nil, err
	}
	if err := s.endRecovery(ctx, leading); err != nil {
		return nil, err
	}
	s.spendShelves()
	s.Sharing.TendBar()
	// The worker that copies failover slots has had until now to make another.
	if err := cmp.Or(s.slots.MarkStandbySlots(), s.forgetCrash(), s.listRunning(ctx, byCheckpoint)); err != nil {
		return nil, err
	}
	history, err := s.wal.ReadHistory(epoch)
	if err != nil {
		return nil, fmt.Errorf("the server chose a timeline other than %d: %w", epoch, err)
	}
	if last := len(history) - 1; last < 1 || (cluster.Position{Epoch: history[last-1].Epoch, LSN: history[last].Start}) != *settled {
		return nil, fmt.Errorf("the server was settled at %s, but its history is %v", settled, history)
	}
	return history, nil
}

func (s *Server) endRecovery(ctx context.Context, r role) error {
	if s.isClosed() {
		if err := s.promoteClosed(ctx, r); err != nil {
			return err
		}
		return s.applyRole(ctx, r)
	}
	if err := s.applyRole(ctx, r); err != nil {
		return err
	}
	// A server that archives waits for this process to read the end of the log, and it sleeps for up to 30 s.
	summarizer, err := s.processOf(ctx, "walsummarizer")
	if err != nil {
		return err
	}
	// Waiting inside pg_promote would poll only ten times a second.
	if err := s.ops.Exec(ctx, "select pg_promote(false)"); err != nil {
		return err
	}
	return s.ops.Urge(ctx, "select not pg_is_in_recovery()", summarizer)
}

func (s *Server) applyRole(ctx context.Context, r role) error {
	if err := s.enforce(ctx, r); err != nil {
		return err
	}
	return s.ops.Await(ctx, "select current_setting('synchronous_standby_names') = "+pgconf.Literal(r.standbyNames()))
}

// SetQuorum implements engine.Engine.
func (s *Server) SetQuorum(ctx context.Context, quorum cluster.Quorum) error {
	var before string
	if err := s.ops.Row(ctx, "select current_setting('synchronous_standby_names')", &before); err != nil {
		return err
	}
	r := role{quorum: &quorum, epoch: s.Leads()}
	if err := s.slots.WithoutChosenStandbys(ctx, func() error { return errors.Join(s.applyRole(ctx, r), wait.Sleep(ctx, reloadMargin)) }); err != nil {
		return err
	}
	if before == "" && quorum.Need > 0 {
		// Commits begin to wait only once the checkpointer has read the setting.
		return s.ops.Exec(ctx, "checkpoint")
	}
	return nil
}

// Brake implements engine.Braker.
func (s *Server) Brake(quorum cluster.Quorum, delay time.Duration) {
	r := role{quorum: &quorum, epoch: s.Leads(), brake: delay}
	if err := errors.Join(s.writeRole(r), s.Reload()); err != nil {
		s.Opts.Log.Warn("cannot change the delay of commits", "error", err)
	}
}

// Barrier implements engine.Engine.
func (s *Server) Barrier(ctx context.Context) error {
	instance := s.Instance()
	err := s.commitBarrier(ctx)
	if err == nil {
		_ = s.barTablespaces(s.Opts.SharesFiles()) // ahead of the first client; Status tries again, and reports
		s.unhush(instance)
	}
	return err
}

func (s *Server) commitBarrier(ctx context.Context) error {
	s.raiseWhileHushed(ctx)
	own := pgnode.Session{Config: s.Login, Rescue: s.Rescue, Spares: s.spares}
	defer own.Close()
	if err := s.slots.DropStaleSlots(ctx, &own); err != nil {
		return err
	}
	if _, err := s.slots.ListSlots(ctx); err != nil {
		return err
	}
	return own.Use(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		_, err := pgservices.Confirm(ctx, conn.PgConn(), pgnode.EmptyCommit)
		return err
	})
}

// ListSlots implements engine.SlotCarrier.
func (s *Server) ListSlots(ctx context.Context) (cluster.Slots, error) { return s.slots.ListSlots(ctx) }

// Overrides implements engine.Heir.
func (s *Server) Overrides() cluster.Overrides { return s.Sharing.Overrides() }

// Inherit implements engine.Heir.
func (s *Server) Inherit(o cluster.Overrides) { s.Sharing.Inherit(o) }

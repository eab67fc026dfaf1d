package postgres

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/logicalslot"
)

// A logical slot does not follow a failover. Its consumer does, so the slot would keep all log on the former primary
// for ever. A primary's slots are therefore marked when it restarts, and the logical ones go once another node has taken over.
// Those are also the only ones that a new primary may keep: see package logicalslot.

// The marks are files in a slot's directory, and go with it.
const (
	primaryMark = "holdfast.primary"
	staleMark   = "holdfast.stale" // its consumer may have read another node's log
)

// markSlots comes before a stopped server is made a standby.
func (s *Server) markSlots() error {
	if exists(s.dataPath(standbySignal)) {
		return nil
	}
	return s.addMarks(primaryMark, s.slotsWith("state"))
}

// markOutlivedSlots comes before a former primary takes log from another node.
func (s *Server) markOutlivedSlots() error { return s.addMarks(staleMark, s.slotsWith(primaryMark)) }

// markStandbySlots is for a promotion. Those were made on this standby, or copied to it.
func (s *Server) markStandbySlots() error {
	own := s.slotsWith(primaryMark)
	return s.addMarks(staleMark, slices.DeleteFunc(s.slotsWith("state"), func(slot string) bool { return slices.Contains(own, slot) }))
}

// slotsWith names the slots that have such a file, apart from the agent's own.
func (s *Server) slotsWith(file string) (slots []string) {
	paths, _ := filepath.Glob(s.dataPath("pg_replslot", "*", file)) // fails only on a bad pattern
	for _, path := range paths {
		if slot := filepath.Base(filepath.Dir(path)); !strings.HasPrefix(slot, slotPrefix) && slot != archiveSlot {
			slots = append(slots, slot)
		}
	}
	return slots
}

func (s *Server) addMarks(mark string, slots []string) error {
	for _, slot := range slots {
		if path := s.dataPath("pg_replslot", slot, mark); !exists(path) {
			if err := s.tools.write(path, nil); err != nil && !errors.Is(err, fs.ErrNotExist) { // it has just been dropped
				return err
			}
		}
	}
	return nil
}

// dropStaleSlots comes before a barrier, so that no epoch opens with one, whichever agent has promoted the server.
func (s *Server) dropStaleSlots(ctx context.Context, own *session) error {
	stale := s.slotsWith(staleMark)
	if stale == nil {
		return nil
	}
	err := own.use(ctx, func(ctx context.Context, conn *pgx.Conn) error { return logicalslot.Drop(ctx, conn, s.opts.Log, stale) })
	for _, physical := range stale {
		if err == nil {
			err = removeIfExists(s.dataPath("pg_replslot", physical, staleMark))
		}
	}
	return err
}

// dropStrandedSlots leaves one that is in use, as a standby allows from PostgreSQL 16 on.
func (s *Server) dropStrandedSlots(ctx context.Context) (err error) {
	if s.opts.Leader() == nil {
		return nil
	}
	for _, slot := range s.slotsWith(primaryMark) {
		var physical, dropped bool
		failure := once(ctx, s.admin, `select count(*) filter (where slot_type = 'physical') > 0,
			count(case when slot_type = 'logical' and not active then pg_drop_replication_slot(slot_name)::text end) > 0
			from pg_replication_slots where pg_is_in_recovery() and slot_name = `+literal(slot), &physical, &dropped)
		if physical {
			failure = removeIfExists(s.dataPath("pg_replslot", slot, primaryMark))
		} else if dropped {
			s.opts.Log.Warn("dropped a logical slot that was left from this node's time as the primary", "slot", slot)
		}
		err = errors.Join(err, failure)
	}
	return err
}

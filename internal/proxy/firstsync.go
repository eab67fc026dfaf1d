package proxy

import (
	"context"
	"log/slog"
	"regexp"
	"time"
)

// A subscriber makes a slot for a table's first synchronization, copies the table, and sends COMMIT. Until that is answered it would
// begin again after a break. From then on it cannot do without the slot. So the COMMIT waits until the standbys have copied the slot.

// firstSyncPatience is longer than an agent waits for its standbys.
const firstSyncPatience = 15 * time.Second

// liftTimeouts keeps the server from ending the transaction during that wait, upon which the subscriber would copy the table again.
const liftTimeouts = "SET LOCAL idle_in_transaction_session_timeout = 0; SET LOCAL transaction_timeout = 0"

var firstSyncSlot = regexp.MustCompile(`^CREATE_REPLICATION_SLOT "(pg_\d+_sync_\d+_\d+)" LOGICAL pgoutput \(.*FAILOVER`)

// firstSync follows the commands of one replication connection.
type firstSync struct {
	awaitCopies func(ctx context.Context, slot string) error
	log         *slog.Logger
	slot        string
}

func (s *firstSync) note(command []byte) {
	if made := firstSyncSlot.FindSubmatch(command); made != nil {
		s.slot = string(made[1])
	}
}

// hold comes before a COMMIT, and fails if the connection cannot go on.
func (s *firstSync) hold(c *conversation) error {
	slot := s.slot
	if s.slot = ""; slot == "" {
		return nil
	}
	if _, err := c.run(liftTimeouts, unseen); err != nil {
		return err
	}
	waiting, cancel := context.WithTimeout(c.ctx, firstSyncPatience)
	defer cancel()
	if err := s.awaitCopies(waiting, slot); err != nil && c.ctx.Err() == nil { // the subscriber is as exposed as with any publisher
		s.log.Warn("a failover may strand a subscriber's first synchronization of a table", "error", err)
	}
	return c.ctx.Err()
}

package proxy

import (
	"context"
	"regexp"
	"time"
)

// A subscriber makes a slot for a table's first synchronization, copies the table, and sends COMMIT. Until that is answered it would
// begin again after a break. From then on it cannot do without the slot. So the COMMIT waits until the standbys have copied the slot.

// firstSyncPatience is longer than an agent waits for its standbys.
const firstSyncPatience = 15 * time.Second

var firstSyncSlot = regexp.MustCompile(`^CREATE_REPLICATION_SLOT "(pg_\d+_sync_\d+_\d+)" LOGICAL pgoutput \(.*FAILOVER`)

// firstSync follows the commands of one replication connection.
type firstSync struct {
	awaitCopies func(ctx context.Context, slot string) error
	slot        string
}

// hold takes a command before the server gets it. After an error the subscriber is as exposed as with any publisher.
func (s *firstSync) hold(ctx context.Context, command []byte) error {
	if made := firstSyncSlot.FindSubmatch(command); made != nil {
		s.slot = string(made[1])
	}
	if s.slot == "" || string(command) != "COMMIT\x00" {
		return nil
	}
	slot := s.slot
	s.slot = ""
	ctx, cancel := context.WithTimeout(ctx, firstSyncPatience)
	defer cancel()
	return s.awaitCopies(ctx, slot)
}

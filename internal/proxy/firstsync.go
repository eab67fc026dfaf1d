package proxy

import (
	"bytes"
	"context"
	"io"
	"regexp"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/wire"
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
	server      io.Writer
	replies     <-chan []byte // the server's, with nil for the end
	slot        string
}

// hold takes a command before the server gets it, and says whether the connection can go on.
// If it goes on after an error, the subscriber is as exposed as with any publisher.
func (s *firstSync) hold(ctx context.Context, command []byte) (open bool, err error) {
	if made := firstSyncSlot.FindSubmatch(command); made != nil {
		s.slot = string(made[1])
	}
	if s.slot == "" || string(command) != "COMMIT\x00" {
		return true, nil
	}
	slot := s.slot
	s.slot = ""
	if !s.runUnseen(ctx, liftTimeouts) {
		return false, nil
	}
	waiting, cancel := context.WithTimeout(ctx, firstSyncPatience)
	defer cancel()
	err = s.awaitCopies(waiting, slot)
	return ctx.Err() == nil, err
}

// runUnseen drops the reply to a statement that returns no rows, and reports whether it has come.
func (s *firstSync) runUnseen(ctx context.Context, sql string) bool {
	query, _ := (&pgproto3.Query{String: sql}).Encode(nil) // fails only for a gigabyte
	if _, err := s.server.Write(query); err != nil {
		return false
	}
	ready := wire.AppendReady(nil, 'T')[:wire.HeaderSize]
	for reply := []byte{}; len(reply) == 0 || !bytes.HasSuffix(reply[:len(reply)-1], ready); {
		select {
		case chunk := <-s.replies:
			if chunk == nil {
				return false
			}
			reply = append(reply, chunk...)
		case <-ctx.Done():
			return false
		}
	}
	return true
}

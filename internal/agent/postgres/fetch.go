package postgres

import (
	"context"

	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/shared/cluster"
)

// fetcherName is in no quorum, whatever runs at the source's address by then.
const fetcherName = "holdfast-fetch"

// Fetch implements engine.Fetcher.
func (s *Server) Fetch(ctx context.Context, addr string, until cluster.LSN) error {
	s.settled = nil
	if err := s.slots.MarkOutlivedSlots(); err != nil {
		return err
	}
	if err := s.writeRole(role{conninfo: s.conninfo(addr, fetcherName)}); err != nil {
		return err
	}
	if err := s.Reload(); err != nil {
		return err
	}
	return s.ops.Await(ctx, "select (pg_last_wal_receive_lsn() >= "+pgconf.Literal(until.String())+") is true")
}

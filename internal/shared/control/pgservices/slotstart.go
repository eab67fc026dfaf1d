package pgservices

import "context"

// Decoding passes over changes until it has a snapshot. It finds one saved at the slot's restart_lsn, or builds one from the
// records of running transactions. A copy of a slot's state comes without the saved one, and may not have built its own in time.

// SlotSnapshot is SQL for the path of the snapshot at restart_lsn.
const SlotSnapshot = `'pg_logical/snapshots/' || upper(to_hex((restart_lsn - '0/0')::int8 >> 32) || '-' || to_hex((restart_lsn - '0/0')::int8 & 4294967295)) || '.snap'`

// slotStartQuery reads only so much log, since the epoch waits for it.
const slotStartQuery = `select saved, case when not saved and restart_lsn < confirmed_flush_lsn then (
    select json_agg(json_build_object('Next', m[1]::int8, 'Oldest', m[2]::int8) order by start_lsn)
      from pg_temp.wal_records(restart_lsn, least(confirmed_flush_lsn, restart_lsn + (64 << 20), pg_current_wal_flush_lsn())),
           regexp_match(description, '^nextXid (\d+) .*oldestRunningXid (\d+)') m where record_type = 'RUNNING_XACTS' and m is not null) end
  from pg_replication_slots, lateral (select (pg_stat_file(` + SlotSnapshot + `, true)).size is not null as saved) file where slot_name = $1`

// runningXacts is such a record.
type runningXacts struct{ Next, Oldest uint32 }

// buildsSnapshot wants a record with no transaction, or two turns in each of which all that were running have ended.
func buildsSnapshot(records []runningXacts) bool {
	turns, awaited := 0, uint32(0)
	for _, r := range records {
		if turns == 0 || int32(r.Oldest-awaited) >= 0 {
			turns, awaited = turns+1, r.Next
		}
		if r.Oldest == r.Next || turns > 2 {
			return true
		}
	}
	return false
}

// SlotIsWhole reports whether a primary's logical slot is proved to send all of each transaction that its consumer has not confirmed.
func (s *Services) SlotIsWhole(ctx context.Context, slot string) (bool, error) {
	var saved bool
	var records []runningXacts
	err := s.askScanner(ctx, slotStartQuery, slot, &saved, &records)
	return err == nil && (saved || buildsSnapshot(records)), err
}

package pgservices

import (
	"context"
	"errors"
	"slices"
	"time"

	"holdfast/internal/shared/wait"
)

// endingQuery lists the transactions that may be between their commit's release of its locks and its signals: they have yet
// to end, and have neither an xid nor a snapshot. It does so for the database of each backend in $1.
const endingQuery = `with activity as materialized (select * from pg_stat_get_activity(null)),
ending as (
  select datid, json_agg(concat(pid, ' ', extract(epoch from xact_start))) as transactions from activity
  where backend_xid is null and backend_xmin is null and (xact_start is not null or state = 'disabled')
    and wait_event is distinct from 'ClientRead' and coalesce(wait_event_type, '') not in ('Lock', 'Activity', 'Extension')
    and backend_type not in ('autovacuum worker', 'walsender')
  group by datid)
select json_object_agg(pid, transactions) from activity join ending using (datid) where pid = any($1::int8[])`

// endings is the result of that.
type endings = map[uint32][]string

// signalPatience is about how long AwaitSignals waits.
const signalPatience = time.Second / 2

// AwaitSignals implements server.Witness.
func (s *Services) AwaitSignals(ctx context.Context, listener uint32) error {
	first, _, err := s.endings.Ask(ctx, listener)
	awaited := slices.Clone(first[listener])
	for pause := time.Millisecond; err == nil && len(awaited) > 0; pause *= 2 {
		if pause > signalPatience || wait.Sleep(ctx, pause) != nil {
			return errors.New("a commit is slow to end")
		}
		var now endings
		now, _, err = s.endings.Ask(ctx, listener)
		awaited = slices.DeleteFunc(awaited, func(transaction string) bool { return !slices.Contains(now[listener], transaction) })
	}
	return err
}

func (s *Services) listEndings(listeners []uint32) (found endings, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), 10*signalPatience)
	defer cancel()
	err = s.general.QueryRow(ctx, endingQuery, listeners).Scan(&found)
	return found, err
}

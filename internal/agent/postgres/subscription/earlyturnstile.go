package subscription

import (
	"context"
	"fmt"
	"maps"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
)

// A server that somebody else promotes cannot be hushed, and its workers would pass over a table's rows before MendSlots has
// run. A standby can take no lock that they wait for. But a session of it can ask for one the moment that recovery ends, which
// is two new processes and a login to the publisher ahead of the first row. So a turnstile is set up on the standby.

const (
	// SyncingQuery gives those that have a table in its first synchronisation, as JSON for Subscription.
	SyncingQuery = `select json_agg(json_build_object('database', datname, 'name', subname)) from pg_subscription s join pg_database d on d.oid = subdbid
  where subenabled and exists (select from pg_replication_origin where starts_with(roname, format('pg_%s_', s.oid)))`

	// Each round is a transaction, so that no snapshot holds up replay, and the last is not read-only.
	barAtPromotion = `begin while pg_is_in_recovery() loop perform pg_sleep(0.001); commit; end loop; commit; execute %s; end`
)

// HoldFromPromotion keeps the subscription's workers on a standby from starting, until ctx ends or the server ends its sessions.
func (sub Subscription) HoldFromPromotion(ctx context.Context, config *pgx.ConnConfig) error {
	config = config.Copy()
	config.Database = sub.Database
	maps.Copy(config.RuntimeParams, turnstileSettings)
	config.RuntimeParams["client_connection_check_interval"] = "100" // the loop does not read its connection
	share, bar := pgnode.Session{Config: config}, pgnode.Session{Config: config}
	defer share.Close()
	defer bar.Close()
	if err := share.Exec(ctx, fmt.Sprintf(shareSubscription, pgconf.Literal(sub.Name))); err != nil {
		return err
	}
	return bar.Exec(ctx, "do "+pgconf.Literal(fmt.Sprintf(barAtPromotion, pgconf.Literal(fmt.Sprintf(barSubscription, pgx.Identifier{sub.Name}.Sanitize())))))
}

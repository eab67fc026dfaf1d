package pgservices

import (
	"context"
	"errors"
	"sync"

	"github.com/jackc/pgx/v5"
)

const (
	// The databases are no more than the connections that watchers have yet to open.
	subscribersQuery = `select distinct datname from pg_subscription join pg_database d on d.oid = subdbid where subenabled limit $1`
	// A worker reads this catalog before its first change of each table. A standby cannot lock it.
	holdWorkers = `begin; lock pg_catalog.pg_subscription_rel`

	awaitPromotion = `select pg_is_in_recovery() from pg_sleep(0.001)`
)

// HoldWorkers implements server.Subscriber.
func (s *Services) HoldWorkers(ctx context.Context) error {
	rows, _ := s.general.Query(ctx, subscribersQuery, watchConnections) // the rows carry the error
	databases, err := pgx.CollectRows(rows, pgx.RowTo[string])
	failures := make([]error, len(databases))
	var holds sync.WaitGroup
	for i, database := range databases {
		holds.Go(func() { failures[i] = s.holdWorkersOf(ctx, database) })
	}
	holds.Wait()
	return errors.Join(append(failures, err)...)
}

func (s *Services) holdWorkersOf(ctx context.Context, database string) error {
	conn, err := s.connect(ctx, database)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	for standby := true; standby; {
		if err := conn.QueryRow(ctx, awaitPromotion).Scan(&standby); err != nil {
			return err
		}
	}
	if _, err = conn.Exec(ctx, holdWorkers); err == nil {
		<-ctx.Done()
	}
	return err
}

package pgservices

import (
	"context"
	"errors"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/control"
)

// A reservation is kept as the name of a replication origin that is never used. That
// catalog is in the log and is shared by all databases, and no dump or schema shows it.
const (
	reservationName = `concat_ws(' ', 'holdfast reservation', d.oid, sequence, span)`

	reservationsQuery = `select datname::text, m[2]::oid, m[3]::int8
from pg_replication_origin, regexp_match(roname, '^holdfast reservation (\d{1,10}) (\d{1,10}) (\d{1,6})$') m
  join pg_database d on d.oid::text = m[1]`

	// reserveQuery leaves alone a sequence that would miss the values, and one that starts anew after a failover.
	reserveQuery = `select coalesce(pg_replication_origin_oid(name), pg_replication_origin_create(name))
from (values ($1::oid, $2::int8)) r (sequence, span) join pg_sequence on seqrelid = sequence join pg_class c on c.oid = sequence,
  pg_database d, ` + reservationName + ` name
where datname = current_database() and relpersistence = 'p' and 256 * span::numeric <= case when seqincrement > 0
  then seqmax::numeric - pg_sequence_last_value(sequence) else pg_sequence_last_value(sequence)::numeric - seqmin end`

	unreserveQuery = `select count(pg_replication_origin_drop(roname)) from (select roname from pg_replication_origin
  where starts_with(roname, 'holdfast reservation ')
  except select ` + reservationName + ` from unnest($1::text[], $2::oid[], $3::int8[]) r (database, sequence, span)
    join pg_database d on datname::text = database) lapsed`

	// startQuery gives a last value to each sequence that has none, as after a restart or a setval that is not "called".
	startQuery = `select count(nextval(seqrelid)) from (select seqrelid from unnest($1::oid[]) r (sequence) join pg_sequence on seqrelid = sequence offset 0) found
where pg_sequence_last_value(seqrelid) is null`

	// sealQuery draws the values, which needs no lock and cannot take a sequence back.
	sealQuery = `select count(nextval(seqrelid))
from (select seqrelid, least(ceil(span / abs(seqincrement::numeric)),
    case when not seqcycle then floor((case when seqincrement > 0 then seqmax else seqmin end::numeric - last) / seqincrement) end)::int as draws
  from unnest($1::oid[], $2::int8[]) r (sequence, span) join pg_sequence on seqrelid = sequence, pg_sequence_last_value(seqrelid) last
  where last is not null offset 0) owed, generate_series(1, draws)`

	// A Barrier follows, and a migration's lock must not keep other sequences' reservations waiting.
	visitSettings = `set synchronous_commit = local; set lock_timeout = '100ms'`

	lockNotAvailable = "55P03"
)

// Reservations implements server.Reserver.
func (s *Services) Reservations(ctx context.Context) ([]control.Reservation, error) {
	rows, _ := s.general.Query(ctx, reservationsQuery) // the rows carry the error
	return pgx.CollectRows(rows, pgx.RowToStructByPos[control.Reservation])
}

// Reserve implements server.Reserver.
func (s *Services) Reserve(ctx context.Context, r control.Reservation) (added bool, err error) {
	err = s.visit(ctx, r.Database, func(conn *pgx.Conn) error {
		if _, err := conn.Exec(ctx, visitSettings); err != nil {
			return err
		}
		done, err := conn.Exec(ctx, reserveQuery, r.Sequence, r.Span)
		added = done.RowsAffected() == 1
		return err
	})
	if errors.Is(err, control.ErrNoDatabase) || sqlState(err) == lockNotAvailable {
		return false, nil
	}
	return added, err
}

// KeepReservations implements server.Reserver.
func (s *Services) KeepReservations(ctx context.Context, keep []control.Reservation) error {
	databases, sequences, spans := columnsOf(keep)
	_, err := s.general.Exec(ctx, unreserveQuery, databases, sequences, spans)
	return err
}

// Seal implements server.Reserver.
func (s *Services) Seal(ctx context.Context, database string, reserved []control.Reservation) error {
	_, sequences, spans := columnsOf(reserved)
	return s.visit(ctx, database, func(conn *pgx.Conn) error {
		if _, err := conn.Exec(ctx, visitSettings); err != nil {
			return err
		}
		err := moveOn(ctx, conn, sequences, spans)
		if err == nil || len(sequences) == 1 {
			return err
		}
		var failure error
		for i := range sequences { // one that fails must not keep the others from moving
			failure = errors.Join(failure, moveOn(ctx, conn, sequences[i:i+1], spans[i:i+1]))
		}
		return failure
	})
}

func moveOn(ctx context.Context, conn *pgx.Conn, sequences []uint32, spans []int64) error {
	var both pgx.Batch
	both.Queue(startQuery, sequences)
	both.Queue(sealQuery, sequences, spans)
	return conn.SendBatch(ctx, &both).Close()
}

func columnsOf(all []control.Reservation) (databases []string, sequences []uint32, spans []int64) {
	for _, r := range all {
		databases, sequences, spans = append(databases, r.Database), append(sequences, r.Sequence), append(spans, r.Span)
	}
	return databases, sequences, spans
}

package pgservices

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/server"
)

// A reservation is kept as the names of two replication origins that are never used: one has its span, and the
// other its floor too. That catalog is in the log and is shared by all databases, and no dump or schema shows it.
const (
	reservationNames = `unnest(array[concat_ws(' ', 'holdfast reservation', d.oid, sequence, span),
    concat_ws(' ', 'holdfast reservation', d.oid, sequence, span, nullif(file, 0), case when file <> 0 then floor end)]) name`

	reservationsQuery = `select datname::text, m[2]::oid, m[3]::int8, coalesce(m[4], '0')::oid, coalesce(m[5], '0')::int8
from (select m, count(m[4]) over (partition by m[1:3]) as floors
    from pg_replication_origin, regexp_match(roname, '^holdfast reservation (\d{1,10}) (\d{1,10}) (\d{1,6})(?: (\d{1,10}) (-?\d{1,19}))?$') m) found
  join pg_database d on d.oid::text = m[1]
where m[4] is not null or floors = 0`

	// reserveQuery leaves alone a sequence that would miss the values, and one that starts anew after a failover.
	reserveQuery = `select coalesce(pg_replication_origin_oid(name), pg_replication_origin_create(name))
from (values ($1::oid, $2::int8, $3::oid, $4::int8)) r (sequence, span, file, floor) join pg_sequence on seqrelid = sequence join pg_class c on c.oid = sequence,
  pg_database d, ` + reservationNames + `
where datname = current_database() and relpersistence = 'p' and 256 * span::numeric <= case when seqincrement > 0
    then seqmax::numeric - pg_sequence_last_value(sequence) else pg_sequence_last_value(sequence)::numeric - seqmin end
  and (file = 0 or (pg_sequence_last_value(seqrelid)::numeric - floor) * seqincrement >= 0)`

	keepQuery = `select count(case when roname is null then pg_replication_origin_create(name) end), count(case when name is null then pg_replication_origin_drop(roname) end)
from (select roname from pg_replication_origin where starts_with(roname, 'holdfast reservation ')) held
  full join (select distinct name from unnest($1::text[], $2::oid[], $3::int8[], $4::oid[], $5::int8[]) r (database, sequence, span, file, floor)
    join pg_database d on datname::text = database, ` + reservationNames + `) kept on name = roname`

	// startQuery gives a last value to each sequence that has none, as after a restart or a setval that is not "called".
	startQuery = `select count(nextval(seqrelid)) from (select distinct seqrelid from unnest($1::oid[]) r (sequence) join pg_sequence on seqrelid = sequence offset 0) found
where pg_sequence_last_value(seqrelid) is null`

	// setBackQuery finds the sequences that are behind a floor, and have not merely cycled. For each it gives the
	// statement that keeps others from drawing until the transaction ends. Any other ALTER SEQUENCE makes a new file.
	setBackQuery = `select format('alter sequence %s owner to %s', seqrelid::regclass, relowner::regrole), seqrelid, floor
from unnest($1::oid[], $2::oid[], $3::int8[]) r (sequence, file, floor) join pg_sequence on seqrelid = sequence
  join pg_class c on c.oid = sequence and relfilenode = file
where (floor::numeric - pg_sequence_last_value(seqrelid)) * sign(seqincrement::numeric)
  between 1 and (seqmax::numeric - seqmin) / case when seqcycle then 2 else 1 end`

	// raiseQuery takes a sequence to the first of its values that is at the floor $2 or past it.
	raiseQuery = `select setval(seqrelid, least(greatest(last + draws * seqincrement, seqmin), seqmax)::int8)
from pg_sequence, pg_sequence_last_value(seqrelid) last, ceil(($2::int8::numeric(40, 20) - last) / seqincrement) draws
where seqrelid = $1 and draws > 0`

	// sealQuery draws the values, which needs no lock and cannot take a sequence back.
	sealQuery = `select count(nextval(seqrelid))
from (select seqrelid, least(ceil(span / abs(seqincrement::numeric)),
    case when not seqcycle then floor((case when seqincrement > 0 then seqmax else seqmin end::numeric - last) / seqincrement) end)::int as draws
  from (select sequence, max(span) as span from unnest($1::oid[], $2::int8[]) r (sequence, span) group by sequence) widest
    join pg_sequence on seqrelid = sequence, pg_sequence_last_value(seqrelid) last
  where last is not null offset 0) owed, generate_series(1, draws)`

	// A Barrier follows, and a migration's lock must not keep other sequences' reservations waiting.
	visitSettings = `set synchronous_commit = local; set lock_timeout = '100ms'`

	// beginUnannounced keeps event triggers quiet, ours too.
	beginUnannounced = `begin; set local session_replication_role = replica; set local holdfast.node = agent`

	lockNotAvailable = "55P03"
)

// lifeQuery tells each run of a server from the next, also after a crash that its postmaster has survived.
const lifeQuery = `select backend_start from pg_stat_activity where backend_type = 'checkpointer'`

var errAnotherLife = errors.New("the server has started again since its reservations were read")

// Reservations implements server.Reserver.
func (s *Services) Reservations(ctx context.Context) ([]control.Reservation, error) {
	var life time.Time
	if err := s.general.QueryRow(ctx, lifeQuery).Scan(&life); err != nil {
		return nil, err
	}
	s.reservedIn.Store(&life)
	rows, _ := s.general.Query(ctx, reservationsQuery) // the rows carry the error
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (r control.Reservation, err error) {
		err = row.Scan(&r.Database, &r.Sequence, &r.Span, &r.Floor.File, &r.Floor.Value)
		return r, err
	})
}

// Reserve implements server.Reserver.
func (s *Services) Reserve(ctx context.Context, r control.Reservation) (added bool, err error) {
	err = s.visit(ctx, r.Database, func(conn *pgx.Conn) error {
		if _, err := conn.Exec(ctx, visitSettings); err != nil {
			return err
		}
		done, err := conn.Exec(ctx, reserveQuery, r.Sequence, r.Span, r.Floor.File, r.Floor.Value)
		added = done.RowsAffected() > 0
		return err
	})
	if errors.Is(err, control.ErrNoDatabase) || sqlState(err) == lockNotAvailable {
		return false, nil
	}
	return added, err
}

// KeepReservations implements server.Reserver.
func (s *Services) KeepReservations(ctx context.Context, keep []control.Reservation) error {
	c := columnsOf(keep)
	return s.general.AcquireFunc(ctx, func(conn *pgxpool.Conn) error { // which ends with that run
		var life time.Time
		if err := conn.QueryRow(ctx, lifeQuery).Scan(&life); err != nil {
			return err
		}
		if read := s.reservedIn.Load(); read == nil || !read.Equal(life) {
			return errAnotherLife
		}
		_, err := conn.Exec(ctx, keepQuery, c.databases, c.sequences, c.spans, c.files, c.floors)
		return err
	})
}

// Seal implements server.Reserver.
func (s *Services) Seal(ctx context.Context, database string, reserved []control.Reservation) error {
	bySequence := map[uint32][]control.Reservation{}
	for _, r := range reserved {
		bySequence[r.Sequence] = append(bySequence[r.Sequence], r)
	}
	return s.visit(ctx, database, func(conn *pgx.Conn) error {
		if _, err := conn.Exec(ctx, visitSettings); err != nil {
			return err
		}
		err := moveOn(ctx, conn, columnsOf(reserved))
		if err != nil && len(bySequence) > 1 {
			err = nil
			for _, its := range bySequence { // one that fails must not keep the others from moving
				err = errors.Join(err, moveOn(ctx, conn, columnsOf(its)))
			}
		}
		if err != nil && ctx.Err() == nil && !conn.IsClosed() {
			return fmt.Errorf("%w: %w", server.ErrSealRefused, err)
		}
		return err
	})
}

// setBack is a row of setBackQuery.
type setBack struct {
	Lock     string
	Sequence uint32
	Floor    int64
}

func moveOn(ctx context.Context, conn *pgx.Conn, c reservationColumns) error {
	var first pgx.Batch
	var behind []setBack
	first.Queue(startQuery, c.sequences)
	first.Queue(setBackQuery, c.sequences, c.files, c.floors).Query(func(rows pgx.Rows) (err error) {
		behind, err = pgx.CollectRows(rows, pgx.RowToStructByPos[setBack])
		return err
	})
	if err := conn.SendBatch(ctx, &first).Close(); err != nil {
		return err
	}
	for _, s := range behind {
		if err := s.raise(ctx, conn); err != nil {
			return err
		}
	}
	var last pgx.Batch
	last.Queue(sealQuery, c.sequences, c.spans)
	last.Queue(flushQuery) // which tells listeners' claims that this commit is no direct connection's
	return conn.SendBatch(ctx, &last).Close()
}

// raise uses setval, since the floor may be too far to draw up to. The rollback leaves that standing.
func (s setBack) raise(ctx context.Context, conn *pgx.Conn) error {
	tx, err := conn.BeginTx(ctx, pgx.TxOptions{BeginQuery: beginUnannounced})
	if err != nil {
		return err
	}
	if _, err = tx.Exec(ctx, s.Lock); err == nil {
		_, err = tx.Exec(ctx, raiseQuery, s.Sequence, s.Floor)
	}
	return errors.Join(err, tx.Rollback(ctx))
}

type reservationColumns struct {
	databases        []string
	sequences, files []uint32
	spans, floors    []int64
}

func columnsOf(all []control.Reservation) (c reservationColumns) {
	for _, r := range all {
		c.databases, c.sequences, c.spans = append(c.databases, r.Database), append(c.sequences, r.Sequence), append(c.spans, r.Span)
		c.files, c.floors = append(c.files, r.Floor.File), append(c.floors, r.Floor.Value)
	}
	return c
}

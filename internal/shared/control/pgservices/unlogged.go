package pgservices

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/semaphore"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/server"
)

// No standby has what is in an unlogged table or sequence, and every start empties it. So a primary that ends by plan makes them logged,
// and notes that in a setting of the agents' role, which pg_upgrade keeps.
// Whoever serves next turns them back first. See journal/unlogged-tables.md.

const (
	// MostUnlogged bounds the bytes that are rewritten while the traffic is held.
	MostUnlogged = 256 << 20
	// relationCost is about how many bytes can be rewritten in the time that any relation takes.
	relationCost = 64 << 10

	// A name need not be valid in our encoding. The short deadlock_timeout has autovacuum give way.
	unloggedSettings = `set synchronous_commit = local; set lock_timeout = '1s'; set deadlock_timeout = '10ms'; set client_encoding = 'SQL_ASCII'`

	thisDatabase  = `(select oid from pg_database where datname = current_database())`
	relationLocks = `pg_locks where locktype = 'relation' and database = ` + thisDatabase

	// A prepared transaction with an exclusive lock may have made its relation unlogged.
	cargoQuery = `select id, coalesce(relnamespace::regnamespace || '.' || quote_ident(relname), id::text), prepared is not null,
  exists (select from pg_constraint where conrelid = id and contype = 'f' and confrelid <> id),
  case when exclusive then false else coalesce(pg_relation_size(id), 0) = 0 end, case when exclusive then 0 else coalesce(pg_total_relation_size(id), 0) end
from pg_class c full join (select relation as prepared, bool_or(mode = 'AccessExclusiveLock') as exclusive from ` + relationLocks + ` and pid is null group by 1) l on prepared = c.oid,
  coalesce(c.oid, prepared) id
where relpersistence = 'u' and relkind in ('r', 'S') or exclusive`

	endLockers = `select count(pg_terminate_backend(pid)) from ` + relationLocks + ` and pid <> pg_backend_pid() and relation in (select oid from pg_class where relpersistence = 'u')`

	notesQuery = `select setdatabase from pg_db_role_setting, unnest(setconfig) s
where pg_get_userbyid(setrole) = session_user and starts_with(s, 'holdfast.unlogged=') and not pg_is_in_recovery()`
)

//go:embed persistence.sql
var persistenceTemplate string

// persistenceChange takes OIDs with commas between them. The way back takes those of the note.
func persistenceChange(relations string, logged bool) string {
	return strings.NewReplacer("LOGGED", strconv.FormatBool(logged), "RELATIONS", "{"+relations+"}").Replace(persistenceTemplate)
}

// ErrUnloggedData means that a handover would empty a relation, and that another attempt would too.
var ErrUnloggedData = errors.New("unlogged tables or sequences cannot be kept")

// A Carriage makes unlogged relations logged for the end of an epoch.
type Carriage struct {
	// Databases lists those that may have any.
	Databases func() []uint32
	// Anyway is for a server that stops whatever the outcome. It ends the sessions that are in the way, and keeps what it can.
	Anyway bool
	// Busy says that transactions are running, so that an empty table may not stay so.
	Busy bool
	// Room is how many bytes may be rewritten.
	Room int64
}

// unloggedKeeper keeps relations from being turned back during a handover.
type unloggedKeeper struct {
	turn    *semaphore.Weighted
	carried bool
}

type unloggedRelation struct {
	OID                     uint32
	Name                    string
	Prepared, Refers, Empty bool
	Size                    int64
	database                uint32
}

// CheckUnlogged changes nothing. It returns ErrUnloggedData if CarryUnlogged would.
func (s *Services) CheckUnlogged(ctx context.Context, c Carriage) error {
	found, err := s.findUnlogged(ctx, c)
	_, _, left := chooseUnlogged(found, c.Room)
	return cmp.Or(left, err)
}

// CarryUnlogged reports whether it has changed anything, which a Barrier must then follow. It does so until EndCarriage, and an error names what is not kept.
func (s *Services) CarryUnlogged(ctx context.Context, c Carriage) (changed bool, err error) {
	if err := s.unlogged.turn.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer s.unlogged.turn.Release(1)
	s.unlogged.carried = true
	// A session that no proxy holds may fill another table meanwhile.
	for room := c.Room; ; {
		found, err := s.findUnlogged(ctx, c)
		chosen, rest, left := chooseUnlogged(found, room)
		if err = errors.Join(left, err); err != nil && !c.Anyway {
			return changed, err
		}
		done := 0
		for database, relations := range chosen {
			failure := s.makeLogged(ctx, database, relations)
			if failure != nil && c.Anyway && len(relations) > 1 {
				failure = s.makeEachLogged(ctx, database, relations)
			}
			if changed, err = true, errors.Join(err, failure); failure == nil {
				done++
			}
		}
		if room = rest; done == 0 || err != nil {
			return changed, err
		}
	}
}

// EndCarriage lets RestoreUnlogged work again.
func (s *Services) EndCarriage() {
	_ = s.unlogged.turn.Acquire(context.Background(), 1) // that context does not end
	defer s.unlogged.turn.Release(1)
	s.unlogged.carried = false
}

func (s *Services) findUnlogged(ctx context.Context, c Carriage) (all []unloggedRelation, err error) {
	for _, oid := range c.Databases() {
		err = errors.Join(err, s.visitUnlogged(ctx, oid, func(conn *pgx.Conn, database string) error {
			if c.Anyway {
				if _, err := conn.Exec(ctx, endLockers); err != nil {
					return err
				}
			}
			rows, _ := conn.Query(ctx, cargoQuery) // the rows carry the error
			found, err := pgx.CollectRows(rows, pgx.RowToStructByPos[unloggedRelation])
			for _, r := range found {
				if r.Name, r.database = r.Name+" in the database "+database, oid; !r.Empty || c.Busy {
					all = append(all, r)
				}
			}
			return err
		}))
	}
	return all, err
}

const mayRefer = ", which may refer to one of those"

// chooseUnlogged takes the smallest relations that fit, by database, and returns the room that remains. The error names the others.
// Beside one that is left, no table with a foreign key is kept, since its rows might refer to none.
func chooseUnlogged(all []unloggedRelation, room int64) (chosen map[uint32][]unloggedRelation, rest int64, err error) {
	slices.SortStableFunc(all, func(a, b unloggedRelation) int { return cmp.Compare(a.rank(), b.rank()) })
	chosen, partial := map[uint32][]unloggedRelation{}, map[uint32]bool{}
	var left []string
	whole := room
	for _, r := range all {
		switch cost := r.Size + relationCost; {
		case !r.Prepared && cost <= room:
			chosen[r.database], room = append(chosen[r.database], r), room-cost
		case r.Empty:
		case r.Prepared:
			left, partial[r.database] = append(left, r.Name+", which a prepared transaction has locked"), true
		default:
			left, partial[r.database] = append(left, fmt.Sprintf("%s, with which they pass %d MB", r.Name, whole>>20)), true
		}
	}
	for database := range partial {
		if chosen[database] = slices.DeleteFunc(chosen[database], func(r unloggedRelation) bool {
			if r.Refers && !r.Empty {
				left = append(left, r.Name+mayRefer)
			}
			return r.Refers
		}); len(chosen[database]) == 0 {
			delete(chosen, database)
		}
	}
	if left != nil {
		err = fmt.Errorf("%w: %s", ErrUnloggedData, strings.Join(left, "; "))
	}
	return chosen, room, err
}

// rank puts the empty tables last.
func (r unloggedRelation) rank() int64 {
	if r.Empty {
		return math.MaxInt64
	}
	return r.Size
}

func (s *Services) makeLogged(ctx context.Context, database uint32, relations []unloggedRelation) error {
	var oids, names []string
	for _, r := range relations {
		oids, names = append(oids, fmt.Sprint(r.OID)), append(names, r.Name)
	}
	err := s.visitUnlogged(ctx, database, func(conn *pgx.Conn, _ string) error {
		return commitUnannounced(ctx, conn, persistenceChange(strings.Join(oids, ","), true))
	})
	if err != nil && sqlState(err) != lockNotAvailable {
		err = fmt.Errorf("%w: %s: %w", ErrUnloggedData, strings.Join(names, "; "), err)
	} else if err != nil {
		err = fmt.Errorf("one of these unlogged relations is in use: %s: %w", strings.Join(names, "; "), err)
	}
	return err
}

// makeEachLogged saves what it can of relations of which one is in the way.
func (s *Services) makeEachLogged(ctx context.Context, database uint32, relations []unloggedRelation) (err error) {
	for _, r := range relations {
		if !r.Refers {
			err = errors.Join(err, s.makeLogged(ctx, database, []unloggedRelation{r}))
		}
	}
	referring := slices.DeleteFunc(relations, func(r unloggedRelation) bool { return !r.Refers })
	if err == nil && len(referring) > 0 {
		return s.makeLogged(ctx, database, referring)
	}
	for _, r := range referring {
		err = errors.Join(err, errors.New(r.Name+mayRefer))
	}
	return err
}

// RestoreUnlogged implements server.UnloggedCarrier.
func (s *Services) RestoreUnlogged(ctx context.Context) (err error) {
	if err := s.unlogged.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.unlogged.turn.Release(1)
	if s.unlogged.carried {
		return nil
	}
	rows, _ := s.general.Query(ctx, notesQuery) // the rows carry the error
	noted, err := pgx.CollectRows(rows, pgx.RowTo[uint32])
	for _, database := range noted {
		visited := false
		failure := s.visitUnlogged(ctx, database, func(conn *pgx.Conn, _ string) error {
			visited = true
			return commitUnannounced(ctx, conn, persistenceChange("", false))
		})
		if code := sqlState(failure); visited && code != "" && code != lockNotAvailable && code != deadlockDetected && !strings.HasPrefix(code, interventionClass) {
			failure = fmt.Errorf("%w: %w", server.ErrStaysLogged, failure)
		}
		err = errors.Join(err, failure)
	}
	return err
}

const deadlockDetected, interventionClass = "40P01", "57"

// commitUnannounced sends the commit by itself, so that work which ctx has given up cannot take effect later.
func commitUnannounced(ctx context.Context, conn *pgx.Conn, statement string) error {
	if err := conn.PgConn().Exec(ctx, beginUnannounced+";"+statement).Close(); err != nil {
		return err
	}
	return conn.PgConn().Exec(context.WithoutCancel(ctx), "commit").Close()
}

// visitUnlogged passes over a database that is gone.
func (s *Services) visitUnlogged(ctx context.Context, oid uint32, f func(conn *pgx.Conn, database string) error) error {
	var database string
	if err := s.general.QueryRow(ctx, `select coalesce((select datname::text from pg_database where oid = $1 and datconnlimit <> -2), '')`, oid).Scan(&database); err != nil || database == "" {
		return err
	}
	err := s.visit(ctx, database, func(conn *pgx.Conn) error {
		if err := conn.PgConn().Exec(ctx, unloggedSettings).Close(); err != nil {
			return err
		}
		return f(conn, database)
	})
	if errors.Is(err, control.ErrNoDatabase) {
		return fmt.Errorf("%w: the database %s takes no connections", ErrUnloggedData, database)
	} else if err != nil {
		return fmt.Errorf("the database %s: %w", database, err)
	}
	return nil
}

package pgservices

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/control/server"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wait"
)

// The event trigger cannot write to the agent, since its transaction is open. But one session sees the advisory locks
// of all databases, and the trigger sees that session's application_name. The locks' first keys count from ddlLockClass:
//
//	+0      the second key is the xid. It is held to the end of the transaction.
//	+1      the number of words, or zero if the changes cannot be named. It is held while the trigger waits.
//	+2 ...  the words, which list the objects. They are taken before their number.
const (
	ddlLockClass   = 0x68664400
	mostWords      = 256
	ddlWatcherName = "holdfast ddl"
	schemaMark     = "\x00\x00\x00\x01" // in place of an OID. An older agent takes the schema for one more name
)

// The trigger's transaction has an xid, so the locks are not read while nobody has one.
var ddlLocksQuery = fmt.Sprintf(`select (select datname::text from pg_database where oid = database), array_agg(classid::int8 - %[1]d), array_agg(objid)
from pg_locks where locktype = 'advisory' and objsubid = 2 and granted and classid::int8 - %[1]d between 0 and %[2]d + 1
  and (select age(pg_snapshot_xmin(pg_current_snapshot())::xid) > 0)
group by database, virtualtransaction`, ddlLockClass, mostWords)

// The trigger finds the secret in a file, which only a superuser can read. Backups and pg_rewind leave its directory out.
const (
	secretFile   = "pg_stat_tmp/holdfast_ddl"
	secretLength = 26
	writeSecret  = `do $$ begin
  if starts_with(pg_read_file('` + secretFile + `', 0, 99, true), current_setting('holdfast.secret')) then return; end if; -- a reader would find it empty meanwhile
  execute format('copy (select current_setting(''holdfast.secret'')) to %L', current_setting('data_directory') || '/` + secretFile + `');
exception when insufficient_resources or undefined_file or io_error then null; -- the trigger then holds more, or trusts holdfast.node
end $$`
)

// DDLSecret implements server.Triggered.
func (s *Services) DDLSecret() string { return s.ddlSecret }

// givingSecret writes that file. A standby has it too, since replays that are lent their time can come ahead of WatchDDL.
func (s *Services) givingSecret() *pgx.Batch {
	var batch pgx.Batch
	batch.Queue("select set_config('holdfast.secret', $1, true)", s.ddlSecret)
	batch.Queue(writeSecret)
	return &batch
}

// WatchDDL implements server.Triggered.
func (s *Services) WatchDDL(ctx context.Context, announce func([]server.DirectDDL) error) error {
	// The locks are read more often while DDL keeps coming. A reading stops all who need a lock, so it is allowed one part in duty of the time.
	const (
		idlePause, idleDuty = 25 * time.Millisecond, 50
		busyPause, busyDuty = time.Millisecond, 2
		busyFor             = 100 * time.Millisecond
	)
	conn, err := s.connect(ctx, s.admin.Database)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	if err := conn.SendBatch(ctx, s.givingSecret()).Close(); err != nil {
		return err
	}
	var asked time.Time
	for round := 0; ; round++ {
		began := time.Now()
		open, err := readDDLLocks(ctx, conn, round)
		took := time.Since(began)
		if err == nil {
			err = announce(open)
		}
		if err != nil {
			return err
		}
		for _, ddl := range open {
			if ddl.Waits {
				asked = time.Now()
			}
		}
		pause := max(idlePause, min(idleDuty*took, time.Second/4))
		if time.Since(asked) < busyFor {
			pause = min(pause, max(busyPause, busyDuty*took))
		}
		if err := wait.Sleep(ctx, pause); err != nil {
			return err
		}
	}
}

func readDDLLocks(ctx context.Context, conn *pgx.Conn, round int) (open []server.DirectDDL, err error) {
	var batch pgx.Batch
	batch.Queue("select set_config('application_name', $1, false), set_config('client_encoding', 'SQL_ASCII', true)", fmt.Sprint(ddlWatcherName, " ", round))
	batch.Queue(ddlLocksQuery).Query(func(rows pgx.Rows) error {
		var database string
		var places []int
		var keys []uint32
		_, err := pgx.ForEachRow(rows, []any{&database, &places, &keys}, func() error {
			if ddl := decodeDDL(places, keys); ddl.XID != 0 {
				ddl.Database = database
				open = append(open, ddl)
			}
			return nil
		})
		return err
	})
	err = conn.SendBatch(ctx, &batch).Close()
	return open, err
}

// decodeDDL reads one transaction's locks. Any role can take such locks, so what makes no sense stands for everything.
func decodeDDL(places []int, keys []uint32) (ddl server.DirectDDL) {
	var words uint32
	var room [4 * mostWords]byte
	var seen [mostWords + 2]bool
	repeats := false
	for i, place := range places {
		switch repeats, seen[place] = repeats || seen[place], true; place {
		case 0:
			ddl.XID = max(ddl.XID, keys[i])
		case 1:
			ddl.Waits, words = true, keys[i]
		default:
			binary.BigEndian.PutUint32(room[4*(place-2):], keys[i])
		}
	}
	if !ddl.Waits {
		return ddl
	}
	ddl.Changes.All = repeats || words == 0 || int(words) != len(places)-2
	for list := room[:4*min(words, mostWords)]; len(list) > 4 && !ddl.Changes.All; {
		var schema []byte
		name, rest, _ := bytes.Cut(list[4:], []byte{0})
		if after, placed := bytes.CutPrefix(rest, []byte(schemaMark)); placed {
			schema, rest, _ = bytes.Cut(after, []byte{0})
		}
		if ddl.Objects, list = append(ddl.Objects, binary.BigEndian.Uint32(list)), rest; len(name) > 0 {
			ddl.Changes = ddl.Changes.Add(effects.ChangeIn(string(schema), string(name))).Add(effects.Changes{All: !utf8.Valid(name)})
		}
	}
	return ddl
}

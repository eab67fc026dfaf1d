package observe

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control/pgservices"
)

// lookLimit is long, since giving up on the connection costs an epoch.
const lookLimit = 5 * time.Second

// lookQuery names a server's history by its cluster, its timeline and that
// timeline's ancestry, since two promotions can choose the same number. A
// standby has one only while it streams. $1 asks about the checkpointer.
const lookQuery = `with t as (
  select pg_is_in_recovery() as standby, pid, sender_host, sender_port, flushed_lsn, case when pg_is_in_recovery() then received_tli
    else ('x' || left(pg_walfile_name(pg_current_wal_lsn()), 8))::bit(32)::int end as timeline
  from (select) one left join pg_stat_wal_receiver on status = 'streaming')
select not standby, coalesce(timeline, 0),
  coalesce((select system_identifier from pg_control_system()) || '/' || timeline || '/' || md5(ancestry), ''),
  ancestry, case when standby then '0/0' else pg_current_wal_flush_lsn() end::text, coalesce(pg_last_wal_replay_lsn(), '0/0')::text,
  current_setting('synchronous_standby_names'),
  case when $1 then exists (select from pg_stat_activity where wait_event in ('CheckpointerMain', 'CheckpointWriteDelay')) else false end,
  case when current_setting('fsync') = 'off' then 'fsync is off, so a power loss can destroy acknowledged commits'
    when current_setting('full_page_writes') = 'off' then 'full_page_writes is off, so a power loss can corrupt the database'
    when current_setting('server_version_num')::int < 150000 then 'the server is older than PostgreSQL 15'
    when not current_setting('is_superuser')::bool then 'agent.patroni_user is not a superuser'
    else '' end,
  exists (select from pg_subscription), current_setting('max_prepared_transactions') <> '0',
  concat(pg_conf_load_time(), array(select xmin from pg_db_role_setting where setrole in (0, to_regrole(quote_ident(session_user))))),
  coalesce(regexp_replace(substring(current_setting('primary_conninfo') from $$(?:^| )application_name='?((?:[^'\\ ]|\\.)+)$$), $$\\(.)$$, $$\1$$, 'g'), ''),
  coalesce(pid, 0), coalesce(sender_host, ''), coalesce(sender_port, 0)::text, coalesce(flushed_lsn - '0/0', 0)::int8,
  (checkpoint_lsn - '0/0')::int8, (split_part(next_xid, ':', 1)::int8 << 32) + split_part(next_xid, ':', 2)::int8, pg_snapshot_xmin(pg_current_snapshot())::text::int8
from t, pg_control_checkpoint(), coalesce(pg_read_binary_file('pg_wal/' || lpad(upper(to_hex(timeline)), 8, '0') || '.history', 0, 16777216, true), '') ancestry`

// sighting is what one look at the local server found.
type sighting struct {
	Up, Primary bool
	Timeline    uint32
	History     string
	Unsafe      string // a setting that breaks a promise
	Detail      string // why it is not Up
	Prepares    bool   // it allows prepared transactions
	StreamsAs   string `json:",omitempty"` // a standby's name at its primary, which is its name in Patroni

	ancestry   []byte      // the timeline's history file
	flushed    cluster.LSN // of a primary
	replayed   cluster.LSN // of a standby
	receiver   receiver    // likewise
	checkpoint checkpoint
	oldestXID  uint64 // that is running
	rule       string
	quorum     int
	subscribed bool
	loaded     string // differs when a new login may get other settings
	// waits says that commits are known to wait for standbys. They do so only once
	// the checkpointer has taken up the setting, which it has when it next sleeps.
	waits bool
	// life ends when the connection does, so it never spans a restart of the server.
	life context.Context
}

// lookout watches a PostgreSQL server over one lasting connection.
type lookout struct {
	config *pgx.ConnConfig
	latest atomic.Pointer[sighting]
	// triggers says that the server has login triggers. It is a guess until the first login.
	triggers atomic.Bool

	mu   sync.Mutex
	conn *pgx.Conn
	life context.Context
	end  context.CancelCauseFunc
}

// look reads the server's state. When it returns, the life of any server that
// has been replaced has ended.
func (s *lookout) look() *sighting {
	s.mu.Lock()
	defer s.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), lookLimit)
	defer cancel()
	seen, err := s.query(ctx)
	if err != nil {
		s.disconnect(err)
		seen = &sighting{Detail: err.Error()}
	}
	s.latest.Store(seen)
	return seen
}

func (s *lookout) query(ctx context.Context) (_ *sighting, err error) {
	if s.conn == nil {
		if s.conn, err = s.connect(ctx); err != nil {
			return nil, err
		}
		s.life, s.end = context.WithCancelCause(context.Background())
	}
	before, seen := s.latest.Load(), &sighting{Up: true, life: s.life}
	var flushed, replayed string
	var slept bool
	err = s.conn.QueryRow(ctx, lookQuery, before.quorum > 0 && !before.waits).
		Scan(&seen.Primary, &seen.Timeline, &seen.History, &seen.ancestry, &flushed, &replayed, &seen.rule, &slept, &seen.Unsafe, &seen.subscribed, &seen.Prepares, &seen.loaded, &seen.StreamsAs,
			&seen.receiver.pid, &seen.receiver.host, &seen.receiver.port, (*uint64)(&seen.receiver.flushed),
			(*uint64)(&seen.checkpoint.record), &seen.checkpoint.nextXID, &seen.oldestXID)
	if err == nil {
		seen.flushed, err = cluster.ParseLSN(flushed)
	}
	if err == nil {
		seen.replayed, err = cluster.ParseLSN(replayed)
	}
	seen.quorum = quorumOf(seen.rule)
	seen.waits = seen.quorum > 0 && (before.waits || slept)
	return seen, err
}

// connect logs in. A login trigger may refuse a login that does not turn triggers off, and
// a server too old to have them refuses one that does. So the first logins try each in turn.
func (s *lookout) connect(ctx context.Context) (*pgx.Conn, error) {
	conn, err := pgx.ConnectConfig(ctx, s.admin())
	if err == nil {
		var major int
		_, err := fmt.Sscanf(conn.PgConn().ParameterStatus("server_version"), "%d", &major)
		s.triggers.Store(err == nil && major >= pgservices.FirstWithLoginTriggers)
	} else if s.life == nil {
		s.triggers.Store(!s.triggers.Load())
	}
	return conn, err
}

// admin is the settings of a further connection.
func (s *lookout) admin() *pgx.ConnConfig {
	config := s.config.Copy()
	s.skipTriggers(config)
	return config
}

func (s *lookout) skipTriggers(config *pgx.ConnConfig) {
	if s.triggers.Load() {
		pgservices.HardenRecent(config)
	}
}

func (s *lookout) disconnect(cause error) {
	if s.conn != nil {
		s.end(cause)
		s.conn.PgConn().Conn().Close()
		s.conn = nil
	}
}

func (s *lookout) close() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.disconnect(errors.New("the agent is stopping"))
}

var ruleCount = regexp.MustCompile(`(?i)^\s*(?:first|any)?\s*(\d+)\s*\(`)

// quorumOf returns the number of standbys that a value of synchronous_standby_names waits for.
func quorumOf(rule string) int {
	if m := ruleCount.FindStringSubmatch(rule); m != nil {
		n, _ := strconv.Atoi(m[1]) // the server has parsed it
		return n
	}
	return min(len(rule), 1)
}

package assess

import (
	"context"
	"errors"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"holdfast/internal/agent/postgres/sharing"
	"holdfast/internal/shared/effects"
)

type weight int

const (
	note weight = iota
	obstacle
	aboutLog // a note that matters only if a log is read
)

// A check is a query for the names of whatever is in the way.
type check struct {
	weight       weight
	what, remedy string
	query        string
}

var serverChecks = []check{
	{obstacle, "The release is not one of PostgreSQL 15 to 19", "Upgrade it first.",
		`select current_setting('server_version') where current_setting('server_version_num')::int not between 150000 and 199999`},
	{obstacle, "These roles are a managed service's, where no agent can run beside the server", "Move the database to hosts of your own.",
		`select rolname from pg_roles where rolname in ('rds_superuser', 'cloudsqlsuperuser', 'azure_pg_admin', 'alloydbsuperuser', 'neon_superuser')`},
	{obstacle, "These databases have a name that leads to the proxy's console", "Rename them.",
		`select datname from pg_database where datname in ('holdfast', 'pgbouncer')`},
	{obstacle, "These settings bear on answers, and are on the server's command line", "Put them in [agent.settings].",
		`select name from pg_settings where source = 'command line' and name in (select unnest(known) from (` + effects.ForGuest(sharing.NamesQuery) + `) names (known, custom))
			and name <> 'synchronous_commit'`},
	{obstacle, "These settings archive or load a library, and are on the server's command line", "Put them in [agent.settings].",
		`select name from pg_settings where source = 'command line' and name ~ '^(archive_(mode|command|library|timeout)|shared_preload_libraries)$' and setting not in ('', 'off', '0', '(disabled)')`},
	{note, "These lines of pg_hba.conf may keep somebody out, whom a proxy would admit", "Copy them to the proxy's hba_file. 'holdfast check --offline' names those that stop an adoption.",
		`select concat('line ', line_number, ': ', auth_method) from pg_hba_file_rules where auth_method = 'reject' or type <> 'local'
			and (type <> 'host' or user_name <> '{all}' or not database <@ '{all,replication}' or address not in ('127.0.0.1', '::1', 'samehost', 'all', '0.0.0.0', '::'))`},
	{note, "Commit timestamps are on", "Keep track_commit_timestamp in postgresql.conf or [agent.settings], or the adoption is refused.",
		`select name from pg_settings where name = 'track_commit_timestamp' and setting = 'on'`},
	{obstacle, "These lines of pg_hba.conf have a method that a proxy lacks", "Give their clients a method of the proxy's hba_file, or admit them to the servers in agent.hba.",
		`select concat('line ', line_number, ': ', auth_method) from pg_hba_file_rules where type <> 'local' and database <> '{replication}'
			and auth_method not in ('reject', 'scram-sha-256', 'md5', 'password', 'cert', 'ldap', 'oauth', 'trust') and address not in ('127.0.0.1', '::1')`},
	{note, "These lines of pg_hba.conf have a method that the agents must be given", "Describe it in [agent.logins], and grant its users holdfast_ldap, holdfast_oauth or holdfast_trust.",
		`select concat('line ', line_number, ': ', auth_method) from pg_hba_file_rules where type <> 'local' and auth_method in ('ldap', 'oauth', 'trust')`},
	{note, "This server is a standby, which has no rows of unlogged tables", "Assess the primary too.", `select 'in recovery' where pg_is_in_recovery()`},
	{note, "Commits do not wait for a standby now", "Each will wait for a majority of the nodes, which takes a round trip and a flush.",
		`select name from pg_settings where not pg_is_in_recovery() and (name = 'synchronous_standby_names' and setting = '' or name = 'synchronous_commit' and setting in ('off', 'local'))`},
	{note, "These logical slots have consumers, which the servers will not admit directly", "Point them at a proxy, or admit them in agent.hba.",
		`select slot_name from pg_replication_slots where slot_type = 'logical'`},
	{note, "These roles load login_hook, so each of their sessions keeps a backend and ends at a failover", "Allow for them in backends.",
		`select coalesce(rolname, '(all)') from pg_db_role_setting left join pg_roles r on r.oid = setrole, unnest(setconfig) s where s like 'session\_preload\_libraries=%login\_hook%'`},
	{aboutLog, "These settings log single statements, which are counted as transactions and skew the shares", "Turn them off while you sample.",
		`select name from pg_settings where name = 'log_statement' and setting in ('ddl', 'mod') or name = 'log_min_duration_statement' and setting not in ('-1', '0')
			or name = 'log_min_duration_sample' and setting <> '-1'`},
}

var databaseChecks = []check{
	{note, "These unlogged tables have been used, and a failover empties them", "ALTER TABLE ... SET LOGGED, if their rows matter.",
		`select oid::regclass::text from pg_class where relpersistence = 'u' and relkind = 'r' and pg_relation_size(oid) > 0`},
	{note, "These sequences are unlogged, and start again at a failover", "ALTER SEQUENCE ... SET LOGGED, if a logged table has their values.",
		`select oid::regclass::text from pg_class where relpersistence = 'u' and relkind = 'S'`},
	{note, "With these login triggers each session keeps a backend, and ends at a failover", "Drop them, or allow for every session in backends.",
		`select evtname from pg_event_trigger where evtevent = 'login' and evtenabled <> 'D'`},
	{note, "These call inet_client_addr() or inet_client_port(), and will get the proxy's", "Pass the address from the statement, where those functions give the client's.",
		storedCalls(`inet_client_(addr|port)`)},
	{note, "These call system_user or sslinfo, and get 0A000 where the proxy's connection is not like the client's", "Use session_user, and demand TLS in the proxy's hba_file.",
		storedCalls(`system_user|ssl_(is_used|version|cipher|client_\w+|issuer_\w+)|pg_stat_ssl`)},
	{note, "These extensions may connect to the server directly, which it will refuse", "Point them at a proxy, or admit them in agent.hba.",
		`select extname from pg_extension where extname in ('pg_cron', 'dblink', 'postgres_fdw', 'pgagent')`},
}

// storedCalls returns a query for the defaults, policies, checks, views and functions that have such a name in them.
func storedCalls(names string) string {
	return `select pg_describe_object(class, oid, 0) from (
		select tableoid, oid, pg_get_expr(adbin, adrelid) from pg_attrdef
		union all select tableoid, oid, concat(pg_get_expr(polqual, polrelid), ' ', pg_get_expr(polwithcheck, polrelid)) from pg_policy
		union all select tableoid, oid, pg_get_constraintdef(oid) from pg_constraint where contype = 'c' and oid >= 16384
		union all select tableoid, oid, pg_get_viewdef(oid) from pg_class where relkind = 'v' and oid >= 16384
		union all select tableoid, oid, concat(prosrc, pg_get_function_sqlbody(oid)) from pg_proc where prolang <> 13 and oid >= 16384
		) stored (class, oid, text) where text ~* '\m(` + names + `)\M'`
}

// apply runs checks. where comes ahead of each name that they find.
func (s *server) apply(ctx context.Context, conn *pgx.Conn, checks []check, where string) error {
	const insufficientPrivilege = "42501"
	for _, c := range checks {
		rows, _ := conn.Query(ctx, `select name::text from (`+c.query+`) found (name) order by 1`)
		names, err := pgx.CollectRows(rows, pgx.RowTo[string])
		if refusal, ok := errors.AsType[*pgconn.PgError](err); ok && refusal.Code == insufficientPrivilege {
			add(&s.notes, "The role lacks a right, so something was not checked", "Grant it, or look for yourself.", where+refusal.Message)
		} else if err != nil {
			return err
		}
		for _, name := range names {
			add([]*[]Finding{note: &s.notes, obstacle: &s.obstacles, aboutLog: &s.logNotes}[c.weight], c.what, c.remedy, where+name)
		}
	}
	return nil
}

func add(findings *[]Finding, what, remedy, name string) {
	i := slices.IndexFunc(*findings, func(f Finding) bool { return f.What == what })
	if i < 0 {
		i, *findings = len(*findings), append(*findings, Finding{What: what, Remedy: remedy})
	}
	if f := &(*findings)[i]; !slices.Contains(f.Names[max(0, len(f.Names)-1):], name) {
		f.Names = append(f.Names, name)
	}
}

package entrance

import (
	"context"
	"net/url"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/engine"
	"holdfast/internal/shared/control/pgservices"
	"holdfast/internal/shared/login"
)

// visitorsQuery leaves out the agents, the Unix socket, and the WAL senders that have no database and so run no SQL.
const visitorsQuery = `select pid, (extract(epoch from backend_start - '2000-01-01 00:00+00') * 1000000)::int8, application_name, backend_type = 'walsender',
  usename::text, datname::text, client_addr, ssl is true, client_dn is not null, array(with recursive above(role) as (
    select usesysid union select roleid from pg_auth_members join above on member = role) select pg_get_userbyid(role)::text from above)
from pg_stat_activity left join pg_stat_ssl using (pid)
where client_addr is not null and datname is not null and usename <> '` + engine.AgentRole + `' order by pid`

// Visitor is a session that has come over TCP, from a proxy or directly.
type Visitor struct {
	login.Visitor
	PID         uint32
	Started     int64
	Application string
	Streams     bool // it is a logical replication connection
}

// Visitors lists those of the server at addr, whichever release its agent is of.
func Visitors(ctx context.Context, addr, agentPassword string) ([]Visitor, error) {
	u := url.URL{Scheme: "postgres", User: url.UserPassword(engine.AgentRole, agentPassword), Host: addr, Path: "postgres", RawQuery: "sslmode=prefer"}
	config, err := pgx.ParseConfig(u.String())
	if err != nil {
		return nil, err
	}
	config.RequireAuth = "scram-sha-256" // which does not give the password away
	return listVisitors(ctx, pgservices.Harden(config))
}

func listVisitors(ctx context.Context, config *pgx.ConnConfig) ([]Visitor, error) {
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	defer conn.Close(ctx)
	rows, _ := conn.Query(ctx, visitorsQuery) // the rows carry the error
	return pgx.CollectRows(rows, func(row pgx.CollectableRow) (v Visitor, err error) {
		err = row.Scan(&v.PID, &v.Started, &v.Application, &v.Streams, &v.User, &v.Database, &v.Addr, &v.Secure, &v.Certified, &v.Roles)
		return v, err
	})
}

package subscription

import (
	"context"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
)

// The agent has its server log in to a publisher, through the module dblink. So the connection string means what it means to
// a worker: the same library reads it, with the same user's files. The functions exist only in a transaction that never commits.

const (
	// Where the owner must give a password, dblink asks the same of the owner. The string stays in the server, whose log could quote a statement.
	openLink = `begin; set local session_replication_role = replica;
create function pg_temp.link(text, text) returns text strict security definer language c as '$libdir/dblink', 'dblink_connect';
create function pg_temp.send(text, text) returns int strict language c as '$libdir/dblink', 'dblink_send_query';
create function pg_temp.busy(text) returns int strict language c as '$libdir/dblink', 'dblink_is_busy';
create function pg_temp.result(text, out text, out text) returns setof record strict language c as '$libdir/dblink', 'dblink_get_result';
alter function pg_temp.link owner to %s;
select pg_temp.link('publisher', case when subconninfo ~ '^postgres(ql)?://'
    then rtrim(subconninfo, '?&') || case when rtrim(subconninfo, '?&') ~ '^\w+://([^/@]*@)?[^?@]*\?' then '&' else '?' end || 'replication=database&connect_timeout=10'
    else 'replication=database connect_timeout=10 ' || subconninfo end)
  from pg_subscription where oid = %d`

	// PostgreSQL 15 has no such column, and asks no owner for a password.
	linkOwner = `select case when (to_jsonb(s) -> 'subpasswordrequired')::bool then subowner::regrole::text else 'current_user' end from pg_subscription s where oid = $1`
)

// publisher is a connection to that of a subscription.
type publisher struct{ link pgnode.Session }

// visitPublisher runs work on a connection that ends with it.
func visitPublisher(ctx context.Context, config *pgx.ConnConfig, subscription uint32, work func(*publisher) error) error {
	p := &publisher{pgnode.Session{Config: config}}
	defer p.link.Close()
	err := p.link.Use(ctx, func(ctx context.Context, conn *pgx.Conn) error {
		var owner string
		err := conn.QueryRow(ctx, linkOwner, subscription).Scan(&owner)
		if err == nil {
			_, err = conn.Exec(ctx, fmt.Sprintf(openLink, owner, subscription))
		}
		return err
	})
	if err == nil {
		_, err = p.any(ctx, "select 'search_path', pg_catalog.set_config('search_path', '', false)")
	}
	if err != nil {
		return err
	}
	return work(p)
}

// any reports whether a query of two columns returns a row. The server is polled, since nothing could end its own wait.
func (p *publisher) any(ctx context.Context, sql string) (found bool, err error) {
	var sent bool
	if err := p.link.Row(ctx, "select pg_temp.send('publisher', "+pgconf.Literal(sql)+") = 1", &sent); err != nil || !sent {
		return false, errors.Join(errors.New("cannot ask the publisher"), err)
	}
	if err := p.link.Await(ctx, "select pg_temp.busy('publisher') = 0"); err != nil {
		return false, err
	}
	const rows = "select count(*) > 0 from pg_temp.result('publisher')"
	if err := p.link.Row(ctx, rows, &found); err != nil {
		return false, err
	}
	return found, p.link.Exec(ctx, rows) // the end of the results
}

package postgres

import (
	"context"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
)

// A script that tightens every role or database, or the dump of another cluster, takes the agents' logins with it, on all nodes at once. Their
// open sessions hide that until a promotion needs a new one. So the primary's agent undoes it, while it still can.

const (
	barredRole     = `exists (select from pg_authid where rolname = session_user and (not rolcanlogin or rolvaliduntil < 'infinity' or rolname <> '` + engine.AgentRole + `'))`
	barredDatabase = `exists (select from pg_database where datname = current_database() and not datallowconn)`
	lockedOut      = `(` + barredRole + ` or ` + barredDatabase + `)`
	ownVerifier    = `(select coalesce(rolpassword, '') from pg_authid where rolname = session_user)`

	// It runs within Status, so it waits for no disk and no standby.
	unbar = `set local synchronous_commit = off; set local lock_timeout = 10; set local log_min_error_statement = panic;
update pg_database set datallowconn = true where datname = current_database() and not datallowconn;
update pg_authid set rolname = '` + engine.AgentRole + `' where rolname = session_user and rolname <> '` + engine.AgentRole + `';
alter role ` + engine.AgentRole + ` login valid until 'infinity' password `
)

func (s *Server) restoreLogin(ctx context.Context) {
	verifier, err := quickVerifier(s.Opts.AgentPassword)
	if err == nil {
		err = s.status.Exec(ctx, unbar+pgconf.Literal(verifier))
	}
	if err != nil {
		s.Opts.Log.Debug("cannot restore the agents' login", "error", err)
		return
	}
	s.Opts.Log.Warn("the login of " + engine.AgentRole + " was not as this agent sets it, and has been set again, since failover depends on it")
}

// restoreDatabase acts on a primary's refusal of a login, if that is because the database has been dropped or renamed.
func (s *Server) restoreDatabase(refusal error) {
	const noSuchDatabase = "3D000"
	if s.Leads() == 0 || !pgnode.HasCode(refusal, noSuchDatabase) || !s.restoring.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer s.restoring.Store(false)
		config := s.Admin()
		config.Database, config.RuntimeParams["synchronous_commit"] = "template1", "local"
		err := pgnode.Once(context.Background(), config, "create database postgres template template0") // it ends with the server at the latest
		s.Opts.Log.Warn("creating the database postgres again, since the agents work in it", "error", err)
		time.Sleep(pgnode.RetryPause)
	}()
}

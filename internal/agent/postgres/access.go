package postgres

import (
	"context"
	"time"

	"holdfast/internal/agent/engine"
)

// A script that tightens every role or database takes the agents' logins with it, on all nodes at once. Their
// open sessions hide that until a promotion needs a new one. So the primary's agent undoes it, while it still can.

const (
	barredRole     = `exists (select from pg_authid where rolname = session_user and (not rolcanlogin or rolvaliduntil < 'infinity'))`
	barredDatabase = `exists (select from pg_database where datname = current_database() and not datallowconn)`
	lockedOut      = `(` + barredRole + ` or ` + barredDatabase + `)`

	// It runs within Status, so it waits for no disk and no standby.
	unbar = `set local synchronous_commit = off; set local lock_timeout = 10;
alter role ` + engine.AgentRole + ` login valid until 'infinity';
update pg_database set datallowconn = true where datname = current_database() and not datallowconn`
)

func (s *Server) restoreLogin(ctx context.Context) {
	if err := s.status.exec(ctx, unbar); err != nil {
		s.opts.Log.Debug("cannot restore the agents' login", "error", err)
		return
	}
	s.opts.Log.Warn("undid a change that kept " + engine.AgentRole + " from logging in to the database postgres, since failover depends on that")
}

// restoreDatabase acts on a primary's refusal of a login, if that is because the database has been dropped or renamed.
func (s *Server) restoreDatabase(refusal error) {
	const noSuchDatabase = "3D000"
	s.mu.Lock()
	primary := s.epoch != 0
	s.mu.Unlock()
	if !primary || !hasCode(refusal, noSuchDatabase) || !s.restoring.CompareAndSwap(false, true) {
		return
	}
	go func() {
		defer s.restoring.Store(false)
		config := s.Admin()
		config.Database, config.RuntimeParams["synchronous_commit"] = "template1", "local"
		err := once(context.Background(), config, "create database postgres template template0") // it ends with the server at the latest
		s.opts.Log.Warn("creating the database postgres again, since the agents work in it", "error", err)
		time.Sleep(slotRetry)
	}()
}

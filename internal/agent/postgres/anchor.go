package postgres

import (
	"context"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/postgres/pgnode"
)

// Once their role is dropped, as by the output of pg_dumpall --clean, the agents' sessions have no rights with which to undo that.
// But PostgreSQL refuses to drop a role that has a privilege, so it is given one that is of no use and that no dump has.
// DROP OWNED revokes only what an object's owner has granted. Hence another grantor, whose members have a superuser's power anyway.

const (
	anchorGrantor = "pg_execute_server_program"

	// anchor is one line, for runAlone.
	anchor = `grant create on tablespace pg_global to ` + anchorGrantor + ` with grant option; set local role ` + anchorGrantor +
		`; grant create on tablespace pg_global to ` + engine.AgentRole

	anchoredQuery = `select exists (select from pg_tablespace, aclexplode(spcacl)
  where spcname = 'pg_global' and grantor = '` + anchorGrantor + `'::regrole and grantee = to_regrole('` + engine.AgentRole + `'))`
)

// anchorRole is for a primary whose database an earlier release has created or adopted. It looks once after each start of the server.
func (s *Server) anchorRole(ctx context.Context, conn *pgnode.Session, instance string) error {
	k := &s.notes
	if k.anchoredIn == instance {
		return nil
	}
	var anchored bool
	err := conn.Row(ctx, anchoredQuery, &anchored)
	if err == nil && !anchored {
		err = conn.Exec(ctx, "set local synchronous_commit = local; set local lock_timeout = 1000; "+anchor)
	}
	if err == nil {
		k.anchoredIn = instance
	}
	return err
}

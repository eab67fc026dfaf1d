package block

import (
	"fmt"
	"slices"

	"holdfast/internal/proxy/session"
	"holdfast/internal/shared/effects"
	"holdfast/internal/shared/wire"
)

// From PostgreSQL 18, whatever follows an Execute without a Sync runs in an implicit block.
// A Query of one statement does not end that. A Sync, an error, COMMIT, ROLLBACK or a longer Query does.

// Pipeline is where an attempt outside a block stands in that.
type Pipeline struct {
	completed bool // an Execute of the client's has run
}

// HasPipelines reports whether the server that has reported those values is such a one.
func HasPipelines(reported *session.Parameters) bool {
	var major int
	_, _ = fmt.Sscanf(reported.Get("server_version"), "%d", &major)
	return major >= 18
}

// commitsAtOnce is the tags of the commands whose Execute ends the transaction. VACUUM's does not.
var commitsAtOnce = []string{
	"COMMIT PREPARED", "ROLLBACK PREPARED", "CREATE DATABASE", "DROP DATABASE", "CREATE TABLESPACE", "DROP TABLESPACE", "ALTER SYSTEM",
}

// Completed reports whether an Execute of the client's has run in the present transaction.
func (p *Pipeline) Completed() bool { return p.completed }

// Complete takes the CommandComplete or PortalSuspended of a client's message of type sent. flags are the attempt's.
func (p *Pipeline) Complete(sent byte, msg []byte, flags effects.Flags) {
	if tag := wire.Body(msg); sent == wire.Execute {
		p.completed = flags&effects.OwnTransaction == 0 || !slices.Contains(commitsAtOnce, string(tag.String()))
	}
}

// CompleteLocally follows an Execute that the proxy has run itself, while a backend has the transaction.
func (p *Pipeline) CompleteLocally() { p.completed = true }

package slots

import (
	"context"
	"fmt"
	"strings"

	"holdfast/internal/agent/postgres/pgconf"
	"holdfast/internal/agent/postgres/pgnode"
)

// The server counts any WAL sender that has a standby's name. The gate lets no such sender begin. But one may have begun before
// that node had a vote, and a server may have no gate.

const namesakesQuery = `select string_agg(application_name, ' ') filter (where pg_terminate_backend(pid)) from pg_stat_replication
 where lower(application_name) in (%s) and usename <> current_user`

// endNamesakes terminates the senders that would pass for a member's. Only the agents log in as their role.
func (k *Keeper) endNamesakes(ctx context.Context, members []string) {
	epoch, _ := k.Epochs()
	if epoch == 0 {
		return
	}
	var names []string
	for _, member := range members {
		names = append(names, pgconf.Literal(strings.ToLower(pgnode.StandbyName(member, epoch))))
	}
	var ended *string
	if err := k.host.Status.Row(ctx, fmt.Sprintf(namesakesQuery, strings.Join(names, ",")), &ended); err != nil {
		k.Opts.Log.Debug("cannot list the WAL senders", "error", err)
	} else if ended != nil {
		k.Opts.Log.Warn("ended a replication connection that has a standby's name", "application_name", *ended)
	}
}

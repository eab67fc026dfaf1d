package observe

import (
	"slices"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/agent/logicalslot"
)

// permanentSlots names the logical slots that Patroni makes again if they are missing. It takes any with a plugin for one.
func (c *dynamicConfig) permanentSlots() (names []string) {
	if c == nil {
		return nil
	}
	for name, slot := range c.Slots {
		if fields, _ := slot.(map[string]any); fields["plugin"] != nil {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

// dropLogicalSlots is for a server that takes over from another. A permanent slot
// stays, since its consumer would find a new one, and silently miss even more.
func (r *reign) dropLogicalSlots() error {
	conn, err := pgx.ConnectConfig(r.ctx, r.Agent.server.admin())
	if err != nil {
		return err
	}
	defer conn.Close(r.ctx)
	return logicalslot.DropOthers(r.ctx, conn, r.log, r.dynamic.Load().permanentSlots())
}

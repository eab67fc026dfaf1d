package server

import (
	"context"
	"maps"
	"slices"
	"sync"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/effects"
)

// announceElsewhere repeats a change of roles in the other databases that are watched, since all have the same roles.
// It returns the generation that has that, or zero.
func (c *catalogs) announceElsewhere(ctx context.Context, change control.SchemaChange) uint64 {
	var watches []*watch
	switch {
	case slices.Contains(change.Changes.Names, effects.Roles):
		c.mu.Lock()
		watches = slices.Collect(maps.Values(c.watches))
		c.mu.Unlock()
	case change.Over && change.Changes.All: // it may have committed by itself, before it could be asked
		watches = c.differingInRoles(c.watch(change.Database).store.Load().RoleNames())
	default:
		return 0
	}
	var looks sync.WaitGroup
	for _, w := range watches {
		there := control.SchemaChange{Database: w.database, ID: change.ID, Changes: effects.Changes{Names: []string{effects.Roles}}, Early: change.Early}
		switch {
		case w.database == change.Database:
		case change.Over:
			looks.Go(func() { _, _ = w.end(ctx, there) }) // it may have been dropped; otherwise the announcement runs out
		default:
			w.begin(there)
		}
	}
	looks.Wait()
	return c.term.frontier.catalogValue()
}

// differingInRoles returns the watches whose proxies have been told other names of roles.
func (c *catalogs) differingInRoles(names uint64) (watches []*watch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, w := range c.watches {
		if w.roleNames != names {
			watches = append(watches, w)
		}
	}
	return watches
}

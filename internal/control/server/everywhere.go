package server

import (
	"context"
	"maps"
	"slices"
	"sync"

	"holdfast/internal/control"
	"holdfast/internal/effects"
)

// announceElsewhere repeats a change of roles in the other databases that are watched, since all have the same roles.
// It returns the generation that has that, or zero.
func (c *catalogs) announceElsewhere(ctx context.Context, change control.SchemaChange) uint64 {
	if !slices.Contains(change.Changes.Names, effects.Roles) {
		return 0
	}
	c.mu.Lock()
	watches := slices.Collect(maps.Values(c.watches))
	c.mu.Unlock()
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

package judgement

import (
	"holdfast/internal/proxy/relay/catalog"
	"holdfast/internal/shared/effects"
)

// Unchanged returns the queries that the attempt relies on, or nil if the catalog has changed under any.
func (j *Attempt) Unchanged(db *catalog.Copy) (queries []*effects.Query) {
	for _, on := range j.Relied() {
		if on.Changed(db) {
			return nil
		}
		queries = append(queries, on.Query())
	}
	return queries
}

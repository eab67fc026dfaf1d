package observe

import (
	"context"
	"errors"
	"fmt"

	"holdfast/internal/agent/postgres/sharing"
)

// checkCollations refuses a primary that sorts text otherwise than the last did, for as long as an index may be in the old order.
// It would miss rows that are there, and let duplicates in. Patroni does not ask whom to promote.
func (a *Agent) checkCollations(ctx context.Context, last watermark) error {
	own := a.settings.last()
	if last.Primary == a.self.Name || last.Collations.Libc+last.Collations.ICU == "" {
		return nil
	}
	if own.Values == nil {
		return errors.New("the server's collations are not known yet")
	}
	difference := own.Collations.Difference(last.Collations)
	if difference == "" {
		return nil
	}
	outdated, err := sharing.OutdatedCollation(ctx, a.server.admin())
	if outdated == "" {
		return err
	}
	return fmt.Errorf("indexes on text may miss rows here, since %s as on %s; promote a server that has those, "+
		"or connect directly, REINDEX, and refresh the version of %s", difference, last.Primary, outdated)
}

package agent

import (
	"context"
	"errors"
	"fmt"
	"time"
)

// lateRowPatience is how long a switchover holds the traffic to look at unlogged tables again.
const lateRowPatience = time.Second

const allowEmptying = "give --empty-unlogged"

var errUnloggedData = errors.New("a switchover would empty an unlogged table or sequence")

// spareUnlogged fails unless a promotion is seen to discard nothing. A cluster with no unlogged page pays no login for that.
func (a *Agent) spareUnlogged(ctx context.Context, patience time.Duration) error {
	m, ok := a.database.(*managed)
	if !ok {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for _, database := range m.server.DatabasesWithUnloggedPages() {
		if found, err := m.UnloggedData(ctx, database); err != nil {
			return fmt.Errorf("unlogged tables, which a switchover empties, could not be read (%w); try again, or %s", err, allowEmptying)
		} else if found != "" {
			return fmt.Errorf("%w, %s; finish any prepared transaction that has changed it, make it LOGGED if it is not, or %s", errUnloggedData, found, allowEmptying)
		}
	}
	return nil
}

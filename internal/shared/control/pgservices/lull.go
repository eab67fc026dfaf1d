package pgservices

import (
	"context"
	"fmt"
	"time"
)

// A proxy discards a backend if the catalog of defaults was written to during its
// login. So that a stream of ALTER ROLE cannot keep it from ever having one, the
// writers are made to wait now and then. Readers, and so logins, do not.

const (
	// lullLength leaves room for a few logins. Writers then get at least as long.
	lullLength = 200 * time.Millisecond
	// lullPatience is the wait for a transaction that has written to the catalog.
	lullPatience = 50 * time.Millisecond
)

var lullCommand = fmt.Sprintf("set local lock_timeout = %d; lock pg_db_role_setting in share mode; select pg_sleep(%g)",
	lullPatience.Milliseconds(), lullLength.Seconds())

// lulls is when the catalog was last found changed by a backend's lookup, and when the next lull may begin.
type lulls struct{ changed, next time.Time }

// noteChange begins a lull at the second change in a short time.
func (s *Services) noteChange(l *lulls) {
	now := time.Now()
	if now.Sub(l.changed) < lullLength && now.After(l.next) {
		l.next = now.Add(2*lullLength + lullPatience)
		go func() {
			ctx, cancel := context.WithTimeout(context.Background(), 5*lullLength)
			defer cancel()
			_, _ = s.general.Exec(ctx, lullCommand) // if it fails, so may the next login, and another is tried
		}()
	}
	l.changed = now
}

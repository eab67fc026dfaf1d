package observe

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"time"

	"github.com/jackc/pgx/v5"

	"holdfast/internal/shared/wait"
)

// While a standby's agent is silent, the primary's does the work of keepLog on that server, through a slot of its own.

const (
	standInSlot = "holdfast_archive_by_primary"
	// standInOverlap lets an agent that has returned make its own slot.
	standInOverlap = 3 * keepInterval
	// standInPatience bounds a round, since that host may have been lost.
	standInPatience = time.Minute
)

func (a *Agent) standIn(ctx context.Context, n Node) {
	for logged := ""; ctx.Err() == nil && n.Name != a.self.Name; wait.Sleep(ctx, archiveInterval) {
		if u, heard := a.backlogFor(n); u.Keep == 0 || heard {
			logged = ""
		} else if err := a.keepLogOn(ctx, n); err != nil && ctx.Err() == nil {
			if err.Error() != logged {
				a.log.Warn("cannot keep the log that the archive lacks on a standby whose agent is silent", "node", n.Name, "error", err)
			}
			logged = err.Error()
			wait.Sleep(ctx, keepInterval)
		}
	}
}

// backlogFor returns zero unless this agent reigns and the cluster archives.
func (a *Agent) backlogFor(n Node) (u unarchived, heard bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if _, heard = a.heard(n.Name); a.reign != nil {
		u = a.reign.watermark.Unarchived
	}
	return u, heard
}

func (a *Agent) keepLogOn(ctx context.Context, n Node) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	limit := time.AfterFunc(lookLimit, cancel)
	defer limit.Stop()
	config := a.adminOf(n)
	config.RuntimeParams["idle_session_timeout"] = fmt.Sprint(standInPatience.Milliseconds()) // the slot must not outlast this host for long
	conn, err := pgx.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer conn.PgConn().Conn().Close()
	for silentAt := time.Now(); time.Since(silentAt) < standInOverlap; wait.Sleep(ctx, keepInterval) {
		limit.Reset(standInPatience)
		u, heard := a.backlogFor(n)
		if u.Keep == 0 {
			break
		}
		needed, _ := setAside(ctx, conn, u, &sighting{}) // the slot holds what could not be copied
		if _, err := conn.Exec(ctx, fmt.Sprintf(keepQuery, standInSlot, len(a.cfg.Nodes), needed)); err != nil {
			return err
		}
		if !heard {
			silentAt = time.Now()
		}
	}
	return nil
}

// adminOf is this agent's login, at another member's server.
func (a *Agent) adminOf(n Node) *pgx.ConnConfig {
	config := a.server.admin()
	host, digits, _ := net.SplitHostPort(a.route(n.SQLAddr)) // checked with the configuration
	port, _ := strconv.ParseUint(digits, 10, 16)
	config.Host, config.Port = host, uint16(port)
	for _, fallback := range config.Fallbacks {
		fallback.Host, fallback.Port = config.Host, config.Port
	}
	return config
}

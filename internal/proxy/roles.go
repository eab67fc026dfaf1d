package proxy

import (
	"context"
	"time"

	"holdfast/internal/admin"
	"holdfast/internal/control"
	"holdfast/internal/netloop"
)

// roleRedial is the pause after an attempt to open the stream of roles.
const roleRedial = 250 * time.Millisecond

// roleDesk looks roles up for logins without leaving the loop, to which it belongs.
type roleDesk struct {
	control.RoleStream
	dialling bool
	redial   time.Duration // when it may dial again
}

// askRole is login.Config.Ask. The stream is opened for the logins that follow the first.
func (w world) askRole(user, database string, answer func(*control.Role)) {
	if admin.IsConsole(database) {
		answer(nil)
		return
	}
	if d := &w.roles; !d.Up() && !d.dialling && w.Now() >= d.redial {
		w.dialRoles()
	}
	w.roles.Ask(user, database, answer)
}

func (w world) dialRoles() {
	d := &w.roles
	d.dialling = true
	w.call(feedTimeout, func(ctx context.Context) func() {
		conn, err := w.agents.DialRoles(ctx, netloop.Dial)
		return func() {
			if d.dialling, d.redial = false, w.Now()+roleRedial; err != nil {
				return
			}
			if link, err := w.loop.Adopt(conn, d); err == nil {
				d.Connected(link)
			}
		}
	})
}

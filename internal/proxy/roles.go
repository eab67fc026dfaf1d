package proxy

import (
	"context"
	"time"

	"holdfast/internal/proxy/admin"
	"holdfast/internal/proxy/netloop"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/control/client"
)

// roleRedial is the pause after an attempt to open the stream of roles.
const roleRedial = 250 * time.Millisecond

// roleDesk looks roles up for logins without leaving the loop, to which it belongs.
type roleDesk struct {
	client.RoleStream
	dialling bool
	redial   time.Duration // when it may dial again
}

// askRole is login.Config.Ask.
func (w world) askRole(user, database string, answer func(*control.Role)) {
	if admin.IsConsole(database) {
		answer(nil)
		return
	}
	w.askStream(control.Login{User: user, Database: database}, answer)
}

// askStream opens the stream for the lookups that follow the first.
func (w world) askStream(login control.Login, answer func(*control.Role)) {
	if d := &w.roles; !d.Up() && !d.dialling && w.Now() >= d.redial {
		w.dialRoles()
	}
	w.roles.Ask(login, answer)
}

func (w world) LookUp(login control.Login, done func(*control.Role)) {
	w.askStream(login, func(role *control.Role) {
		if role != nil {
			done(role)
			return
		}
		w.call(hold, func(ctx context.Context) func() {
			if found, err := w.agents.RoleFor(ctx, login); err == nil {
				role = &found
			}
			return func() { done(role) }
		})
	})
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

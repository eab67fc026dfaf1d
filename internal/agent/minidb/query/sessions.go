package query

import (
	"encoding/json"
	"fmt"
	"slices"

	"holdfast/internal/agent/minidb/sqlerr"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wire"
)

// PostgreSQL is sent stand-ins for the views and functions that speak of PIDs, which
// are beyond this subset. Here they read by themselves what a proxy has lent the statement.

// lent decodes a setting of the proxy's. Without one it gives the zero value.
func lent[T any](c *Context, setting string) (v T) {
	if text, _ := c.Settings.Lookup(setting); text != "" && json.Unmarshal([]byte(text), &v) != nil {
		sqlerr.Raise("22023", `invalid value for parameter "%s"`, setting)
	}
	return v
}

// shownPID gives the PID that clients see in place of a backend's.
func shownPID(owners []control.Owner, pid uint32) uint32 {
	switch i := slices.IndexFunc(owners, func(o control.Owner) bool { return o.Backend == pid }); {
	case i < 0:
		return pid
	case owners[i].Session == 0:
		return pid + probe.SparePIDs
	default:
		return owners[i].Session
	}
}

// activity lists the proxies' sessions in place of the backends that they have.
func (c *Context) activity() (list []Activity) {
	owners := lent[[]control.Owner](c, probe.OwnersSetting)
	for _, a := range c.Host.Activity() {
		switch shown := shownPID(owners, a.PID); shown {
		case a.PID:
			list = append(list, a)
		case a.PID + probe.SparePIDs:
			a.PID, a.Application = shown, "holdfast"
			list = append(list, a)
		}
	}
	for _, s := range lent[[]control.Activity](c, probe.ActivitySetting) {
		list = append(list, Activity{PID: s.PID, User: s.User, Database: s.Database, Application: s.Application, State: s.State.State, Started: s.Client.Start})
	}
	return list
}

// signal is pg_cancel_backend and pg_terminate_backend.
func (c *Context) signal(pid int64, terminate bool) bool {
	verdict := lent[map[int64]string](c, probe.TargetsSetting)[pid]
	if verdict == "" && c.Host.Signal(uint32(pid), terminate) {
		return true
	}
	if verdict != "" && terminate { // see probe.Asking
		pid = -(pid ^ probe.TerminateBit)
	} else if verdict != "" {
		pid = -pid
	}
	c.Notify(wire.SeverityWarning, "01000", fmt.Sprintf("PID %d is not a PostgreSQL backend process", pid))
	switch verdict {
	case "refused":
		sqlerr.Raise("22P02", "the proxy refuses the signal")
	case "own":
		c.Host.Signal(c.Txn.Session, terminate)
	}
	return verdict != ""
}

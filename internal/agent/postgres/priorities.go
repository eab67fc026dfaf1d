package postgres

import (
	"context"
	"errors"
	"slices"
	"time"

	"holdfast/internal/agent/engine"
	"holdfast/internal/agent/loggate"
	"holdfast/internal/agent/postgres/pgnode"
	"holdfast/internal/agent/postgres/subscription"
	"holdfast/internal/agent/priority"
)

// prioritiesInterval is how long a new process can be in the wrong class.
const prioritiesInterval = 200 * time.Millisecond

// The checkpointer, autovacuum and the like take the same locks as the clients' backends, so they share their class.
// So do the backends that answer proxies: the sooner they answer, the more often they are asked.
const urgencyQuery = `
select json_object_agg(pid, backend_type in ('startup', 'walreceiver', 'walwriter')
       or usesysid is not distinct from '` + engine.AgentRole + `'::regrole
          and (application_name = '` + pgnode.AgentName + `' or backend_type = 'walsender' and application_name <> '` + rebuildName + `'))
  from pg_stat_get_activity(null) where usesysid is not null or backend_type not in ('client backend', 'walsender')`

// priorities is what the agent has done about the classes of its server's processes.
type priorities struct {
	at       time.Time
	instance string
	done     map[int]bool // false for those that are confined until the kernel takes their class
	warned   bool
}

// hasAll reports whether every process has its class.
func (p *priorities) hasAll(postmaster int) bool {
	children := engine.Children(postmaster)
	return len(children) > 0 && p.done[postmaster] && !slices.ContainsFunc(children, func(pid int) bool { return !p.done[pid] })
}

// tendPriorities gives each new process its class.
func (s *Server) tendPriorities(ctx context.Context, instance string) {
	p, postmaster := &s.priorities, s.Process.PID()
	if postmaster == 0 || time.Since(p.at) < prioritiesInterval {
		return
	}
	if p.at = time.Now(); p.instance == instance && p.hasAll(postmaster) {
		return
	}
	var classes map[int]priority.Class
	if s.status.Row(ctx, urgencyQuery, &classes) != nil { // the next Status fails too
		return
	}
	var trouble error
	if p.instance != instance {
		p.instance, p.done, trouble = instance, nil, priority.KeepFromChildren(postmaster)
	}
	gate := loggate.Above(postmaster)
	if classes[postmaster] = priority.Urgent; gate != 0 {
		classes[gate] = priority.Urgent
	}
	done := make(map[int]bool, len(classes))
	for pid, class := range classes {
		if done[pid] = true; p.done[pid] || pid != postmaster && pid != gate && !subscription.IsChild(pid, postmaster) {
			continue
		}
		err := priority.Set(pid, class)
		_, waited := p.done[pid]
		waits := errors.Is(err, priority.ErrLater)
		if waits != waited && class == priority.Ordinary {
			priority.Confine(pid, postmaster, waits)
		}
		if waits {
			done[pid], p.at = false, time.Now().Add(-prioritiesInterval/2)
		} else if err != nil && subscription.IsChild(pid, postmaster) {
			trouble = err
		}
	}
	if p.done = done; trouble != nil && !p.warned {
		p.warned = true
		s.Opts.Log.Warn("cannot set the priority of the server's processes, so a busy server can starve this agent; run it as the server's user, or with CAP_SYS_NICE", "error", trouble)
	}
}

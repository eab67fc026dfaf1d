package server

import (
	"context"
	"errors"

	"holdfast/internal/control"
	"holdfast/internal/wait"
)

// CONNECTION LIMIT counts the clients of all proxies. The agent keeps no count, which every failure
// would spoil. It polls the proxies for each batch of limited logins, and decides those in order.

var errUncounted = errors.New("a proxy's clients cannot be counted yet")

// admitted is the applicants that have been let in, and that no poll has yet shown as sessions, by ID.
type admitted map[string]bool

func (f *fleet) offerAdmissions() {
	earlier := admitted{}
	batches := &wait.Batcher[control.Admission, map[string]control.Full]{Run: func(batch []control.Admission) (map[string]control.Full, error) {
		limited := &control.Limited{Roles: map[uint32]bool{}, Databases: map[uint32]bool{}}
		for _, a := range batch {
			limited.Roles[a.RoleOID], limited.Databases[a.DatabaseOID] = true, true
		}
		reply, err := f.poll(context.Background(), control.Question{Clients: limited})
		if err != nil {
			return nil, err
		}
		if f.awaitsRedial() {
			return nil, errUncounted
		}
		return earlier.decide(batch, reply.Answers)
	}}
	handle(f.server, control.PathAdmit, func(ctx context.Context, a control.Admission) (control.Full, error) {
		decisions, _, err := batches.Ask(ctx, a)
		full, decided := decisions[a.ID]
		if err == nil && !decided {
			err = errUncounted
		}
		return full, err
	})
}

// awaitsRedial reports whether a proxy has lost its link, and has not yet been given up.
func (f *fleet) awaitsRedial() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, m := range f.members {
		if m.conn == nil && m.addr != "" && m.present.Err() == nil {
			return true
		}
	}
	return false
}

// decide leaves out an applicant whose own proxy was not polled.
func (earlier *admitted) decide(batch []control.Admission, answers []control.Answer) (map[string]control.Full, error) {
	roles, databases, in := map[uint32]int{}, map[uint32]int{}, admitted{}
	count := func(role, database uint32, n int) {
		roles[role] += n
		databases[database] += n
	}
	for _, answer := range answers {
		if answer.Moving {
			return nil, errUncounted
		}
		for _, c := range answer.Clients {
			count(c.RoleOID, c.DatabaseOID, c.Count)
		}
		for _, a := range answer.Applicants {
			if in[a.ID] = (*earlier)[a.ID]; in[a.ID] {
				count(a.RoleOID, a.DatabaseOID, 1)
			}
		}
	}
	decisions := map[string]control.Full{}
	for _, a := range batch {
		already, listed := in[a.ID]
		full := control.Full{
			Role:     !already && a.Limits.Role > 0 && roles[a.RoleOID] >= a.Limits.Role,
			Database: !already && a.Limits.Database > 0 && databases[a.DatabaseOID] >= a.Limits.Database,
		}
		if !listed {
			continue
		}
		if decisions[a.ID] = full; !already && full == (control.Full{}) {
			in[a.ID] = true
			count(a.RoleOID, a.DatabaseOID, 1)
		}
	}
	*earlier = in
	return decisions, nil
}

package server

import (
	"context"
	"errors"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/wait"
)

// CONNECTION LIMIT counts the clients of all proxies. The agent keeps no exact count, which every failure
// would spoil. It polls the proxies for each batch of limited logins, and decides those in order.

var errUncounted = errors.New("a proxy's clients cannot be counted yet")

// admissions is what one batch leaves for the next.
type admissions struct {
	admitted map[string]bool // applicants that no poll has yet shown as sessions
	most     clientCounts    // the last whole count, and all who have been admitted since
}

func (f *fleet) offerAdmissions() {
	all := admissions{most: newClientCounts()}
	batches := &wait.Batcher[control.Admission, map[string]control.Full]{Run: func(batch []control.Admission) (map[string]control.Full, error) {
		limited := &control.Limited{Roles: map[uint32]bool{}, Databases: map[uint32]bool{}}
		for _, a := range batch {
			limited.Roles[a.RoleOID], limited.Databases[a.DatabaseOID] = true, true
		}
		reply, err := f.poll(context.Background(), control.Question{Clients: limited})
		if err != nil {
			return nil, err
		}
		return all.decide(batch, reply.Answers, !f.mayLackProxy()), nil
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

// mayLackProxy reports whether a link has ended lately. Its proxy's next worker is given as long as a silent one.
func (f *fleet) mayLackProxy() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return time.Since(f.unlinkedAt) < control.SilenceLimit
}

// decide leaves out an applicant whose own proxy was not polled. If the answers may lack
// clients, it admits those for whom the last whole count has left room, and leaves out the others.
func (all *admissions) decide(batch []control.Admission, answers []control.Answer, whole bool) map[string]control.Full {
	counted, in := newClientCounts(), map[string]bool{}
	for _, answer := range answers {
		whole = whole && !answer.Moving
		for _, c := range answer.Clients {
			counted.add(c.RoleOID, c.DatabaseOID, c.Count)
		}
		for _, a := range answer.Applicants {
			if in[a.ID] = all.admitted[a.ID]; in[a.ID] {
				counted.add(a.RoleOID, a.DatabaseOID, 1)
			}
		}
	}
	most, decisions := all.most, map[string]control.Full{}
	for _, a := range batch {
		if whole {
			most.roles[a.RoleOID], most.databases[a.DatabaseOID] = counted.roles[a.RoleOID], counted.databases[a.DatabaseOID]
		}
	}
	for _, a := range batch {
		_, knowsRole := most.roles[a.RoleOID]
		_, knowsDatabase := most.databases[a.DatabaseOID]
		switch already, listed := in[a.ID]; {
		case !listed:
		case already:
			decisions[a.ID] = control.Full{}
		case counted.full(a) != control.Full{}:
			decisions[a.ID] = counted.full(a)
		case knowsRole && knowsDatabase && most.full(a) == control.Full{}:
			decisions[a.ID], in[a.ID] = control.Full{}, true
			counted.add(a.RoleOID, a.DatabaseOID, 1)
			most.add(a.RoleOID, a.DatabaseOID, 1)
		}
	}
	all.admitted = in
	return decisions
}

type clientCounts struct{ roles, databases map[uint32]int }

func newClientCounts() clientCounts { return clientCounts{map[uint32]int{}, map[uint32]int{}} }

func (c clientCounts) add(role, database uint32, n int) {
	c.roles[role] += n
	c.databases[database] += n
}

func (c clientCounts) full(a control.Admission) control.Full {
	return control.Full{
		Role:     a.Limits.Role > 0 && c.roles[a.RoleOID] >= a.Limits.Role,
		Database: a.Limits.Database > 0 && c.databases[a.DatabaseOID] >= a.Limits.Database,
	}
}

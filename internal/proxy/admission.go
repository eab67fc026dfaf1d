package proxy

import (
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"
	"time"

	"holdfast/internal/proxy/netloop"
	"holdfast/internal/shared/control"
	"holdfast/internal/shared/login"
	"holdfast/internal/shared/wire"
)

// arrivalGap is the longest that a worker is expected to wait for the next session of another's.
const arrivalGap = time.Second

// admissions is what a count of the fleet's clients needs besides the relay's sessions. It is for the loop.
type admissions struct {
	applicants map[control.Applicant]struct{}
	arrivedAt  time.Time // when a session last came from another worker, or this one began to expect some
}

// adoptWithinLimits is adopt, if the connection limits of the role and the database leave room. Otherwise it tells the client.
func (p *Proxy) adoptWithinLimits(d *netloop.Dialogue, c *login.Client) error {
	if c.Role.Limits != (control.ConnectionLimits{}) {
		a := control.Applicant{ID: rand.Text(), RoleOID: c.Role.Outset.RoleOID, DatabaseOID: c.Role.Outset.DatabaseOID}
		p.admissions.applicants[a] = struct{}{}
		defer delete(p.admissions.applicants, a) // in the turn in which it becomes a session, so that it always counts once
		var refusal *wire.Error
		if d.Aside(func() { refusal = p.askAdmission(a, c) }); refusal != nil {
			_, _ = c.Conn.Write(refusal.Append(nil)) // it may have gone
			c.Conn.Close()
			return refusal
		}
	}
	return p.adopt(d, c)
}

func (p *Proxy) askAdmission(a control.Applicant, c *login.Client) *wire.Error {
	ctx, stop := context.WithTimeout(p.life, hold)
	defer stop()
	refusal := *errNoRoom
	switch full, err := p.agents.Admit(ctx, control.Admission{Applicant: a, Limits: c.Role.Limits}); {
	case err != nil:
		p.log.Warn("cannot check a connection limit", "error", err)
		refusal.Code, refusal.Message = "57P03", "the database system is not accepting connections"
		refusal.Detail = "The clients of all proxies could not be counted against the connection limit."
	case full.Role:
		refusal.Message = fmt.Sprintf(`too many connections for role "%s"`, c.User)
	case full.Database:
		refusal.Message = fmt.Sprintf(`too many connections for database "%s"`, c.Database)
	default:
		return nil
	}
	return &refusal
}

// complete adds to the relay's answer to a question about clients.
func (all *admissions) complete(a *control.Answer) {
	a.Applicants = slices.Collect(maps.Keys(all.applicants))
	a.Moving = a.Moving || time.Since(all.arrivedAt) < arrivalGap
}

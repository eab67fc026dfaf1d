package lifecycle

import (
	"errors"
	"time"

	"holdfast/internal/proxy/pool"
	"holdfast/internal/proxy/relay/standin"
	"holdfast/internal/shared/wire"
)

// Greeting is what a backend said when it was opened.
type Greeting struct {
	PID        uint32
	Started    int64
	Parameters map[string]string
	Isolation  string // default_transaction_isolation
	EndToEnd   bool   // the server sees the proxy's own address and port, so no relay can have closed the connection in its name
	Loopback   bool   // so no packet is lost

	RoleOID, DatabaseOID uint32 // zero if the Identity has none
	Rows                 uint64 // on a standby, as in control.Outset
	Connection           standin.Connection
	Notices              []byte
}

// Dials is how a class's logins have fared.
type Dials struct {
	failedAt        time.Duration // when one last failed
	primaryFailedAt time.Duration // the same on the primary, or zero if one has succeeded since
}

// FailedAt returns when one last failed.
func (d *Dials) FailedAt() time.Duration { return d.failedAt }

// PrimaryFailedAt returns when one last failed on the primary, or zero if one has succeeded since.
func (d *Dials) PrimaryFailedAt() time.Duration { return d.primaryFailedAt }

// Succeeded follows a login.
func (d *Dials) Succeeded(replica bool) {
	if !replica {
		d.primaryFailedAt = 0
	}
}

// Failed follows one that has not, and has its node rest. It reports whether that is
// worth a line in the log, and gives the primary's refusal if the server has sent one.
func (d *Dials) Failed(n *pool.Node, replica bool, err error, now time.Duration) (isNews bool, refusal *wire.Error) {
	isNews = d.failedAt == 0 || now > d.failedAt+time.Second
	if d.failedAt = now; replica {
		n.Rest(now + 10*DialRetry)
		return isNews, nil
	}
	d.primaryFailedAt = now
	if n.Rest(now + DialRetry); errors.As(err, &refusal) {
		n.Bar(now + DialRetry)
	}
	return isNews, refusal
}

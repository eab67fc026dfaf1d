package server

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"

	"holdfast/internal/shared/control"
	"holdfast/internal/shared/probe"
	"holdfast/internal/shared/wait"
)

// ClaimEvidence is what a Judge needs for claims, besides its Evidence.
type ClaimEvidence interface {
	// Events lists those that end after from, and no later than to.
	Events(ctx context.Context, from, to control.LSN) ([]control.Event, error)
	// Pass gives a backend the advisory locks that it asks for in this order. It reports whether nobody else can have had them since the promotion.
	Pass(ctx context.Context, to control.Backend, locks []probe.AdvisoryLock) (bool, error)
}

// longestClaim is the most WAL that is read for a claim, which the fleet may be waiting for.
const longestClaim = 48 << 20

// claimMargin is how much is read at first, and how far before a claim's position in the end.
const claimMargin = 2 << 20

// SettleClaim answers a Doubt that has a Claim. Whatever cannot be proven is refused.
func (j Judge) SettleClaim(ctx context.Context, d control.Doubt, e ClaimEvidence) (v control.Verdict, err error) {
	c := d.Claim
	if c.Retaken {
		if v.Epoch = j.Epoch; d.Backend.Epoch == j.Epoch {
			v.Granted, err = e.Pass(ctx, d.Backend, c.Locks)
		}
		return v, err
	}
	if v, err = j.Settle(ctx, d); err != nil || d.Backend.Epoch == j.Epoch || c.Since.Epoch != d.Backend.Epoch || c.Since.LSN == 0 {
		return v, err
	}
	end := j.FirstBarrier()
	if c.Listens {
		if end, err = j.Barrier(ctx); err != nil {
			return v, err
		}
	}
	// A hub's last commit is most likely near the fork, however old its position. And a commit's marker and rows can lie before that position.
	fork := j.FirstBarrier()
	for reach, from := control.LSN(claimMargin), max(c.Since.LSN, fork-min(fork, claimMargin)); ; from = fork - min(fork, reach) {
		var events []control.Event
		if end > from {
			if events, err = e.Events(ctx, from, end); err != nil {
				v.Refusal = "the search of the log failed: " + err.Error()
				return v, nil
			}
		}
		refusal, missed := c.Judge(d.Backend, from, events)
		if v.Granted, v.Refusal = refusal == "", refusal; v.Granted {
			v.Missed, v.LastHeld = hex.EncodeToString(missed), c.LastHeld(events)
		}
		if v.Granted || reach == longestClaim || from == 0 || from+claimMargin <= c.Since.LSN {
			return v, nil
		}
		reach = min(4*reach, longestClaim, fork+claimMargin-min(fork, c.Since.LSN))
	}
}

// Witness is a Database that has the evidence for claims. On any other they are all refused.
type Witness interface {
	// Events is as in ClaimEvidence. A barrier ends at to.
	Events(ctx context.Context, from, to control.LSN) ([]control.Event, error)
	Placeholder() Placeholder
	// AwaitSignals returns once each commit that has freed its locks has also signalled the listener with this PID, if it is to.
	AwaitSignals(ctx context.Context, listener uint32) error
}

func (s *Server) awaitSignals(ctx context.Context, listener uint32) (none struct{}, _ error) {
	db, able := s.db.(Witness)
	if !able {
		return none, errors.ErrUnsupported
	}
	return none, db.AwaitSignals(ctx, listener)
}

// claims is one term's ClaimEvidence.
type claims struct {
	term  *term
	db    Witness
	scans wait.Batcher[[2]control.LSN, []control.Event]
}

func newClaims(t *term) *claims {
	db, able := t.db.(Witness)
	if !able {
		return nil
	}
	c := &claims{term: t, db: db}
	c.scans.Run, c.scans.Linger = c.scan, control.DoubtLinger
	return c
}

// resolveOne is resolve for a doubt that comes by itself, as a claim does.
func (t *term) resolveOne(ctx context.Context, d control.Doubt) (control.Verdict, error) {
	if d.Claim == nil {
		return t.resolve(ctx, d)
	}
	if t.claims == nil {
		return control.Verdict{Epoch: t.epoch}, nil
	}
	return Judge{t.node, t.epoch, t.evidence}.SettleClaim(ctx, d, t.claims)
}

// Pass implements ClaimEvidence.
func (c *claims) Pass(ctx context.Context, to control.Backend, locks []probe.AdvisoryLock) (bool, error) {
	ctx, cancel := context.WithTimeout(ctx, gateLimit)
	defer cancel()
	passed, err := c.db.Placeholder().Pass(ctx, to, locks)
	if !passed {
		c.term.log.Info("another session may have come before a holder of advisory locks", "database", to.Database, "error", err)
	}
	return passed, nil
}

// Events implements ClaimEvidence.
func (c *claims) Events(ctx context.Context, from, to control.LSN) ([]control.Event, error) {
	events, _, err := c.scans.Ask(ctx, [2]control.LSN{from, to})
	outside := func(e control.Event) bool { return e.End <= from || e.End > to && e.Kind != control.GapEvent } // a gap may cover it all
	return slices.DeleteFunc(slices.Clone(events), outside), err
}

func (c *claims) scan(ranges [][2]control.LSN) ([]control.Event, error) {
	from, to := ranges[0][0], ranges[0][1]
	for _, r := range ranges {
		from, to = min(from, r[0]), max(to, r[1])
	}
	ctx, cancel := context.WithTimeout(c.term.ctx, idlePatience)
	defer cancel()
	events, err := c.db.Events(ctx, from, to)
	if err != nil {
		c.term.log.Warn("the search of the log failed", "claims", len(ranges), "error", err)
	}
	return events, err
}

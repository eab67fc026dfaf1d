package postgres_test

import (
	"context"
	"testing"

	"holdfast/internal/agent/engine"
	"holdfast/internal/tools/testkit"
)

// A primary's gate holds ALTER SYSTEM until Status has seen it, so Status cannot run one.
func TestAPromotedStandbyGetsItsDelayBackAndKeepsAnswering(t *testing.T) {
	t.Parallel()
	a := newNode(t, testkit.Versions[0], "a", func(o *engine.Options) {
		o.Carry = func(context.Context, engine.Proposal) error { return nil }
	})
	testkit.Must(t, a.Init(a.ctx))
	testkit.Must(t, a.Start(a.ctx))
	testkit.Must(t, a.LiftDelay(a.ctx, "1h"))
	a.promote(2)
	a.await("current_setting('recovery_min_apply_delay') = '1h'")
}

package control_test

import (
	"context"
	"fmt"
	"syscall"
	"testing"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/tools/testkit"
)

func TestRepliesAreHeldForAsLongAsAnExposureLasts(t *testing.T) {
	onEachEngine(t, testkit.Patient, func(t *testing.T, r *modeRig) {
		b := primaryBackend(t, r.Cluster, r.standIn)
		holds := func(f control.Frontier) bool { return f.Hold && f.Demand != 0 && f.Written >= f.Fresh }

		// This proxy never quotes the demand.
		asked, lease := time.Now(), r.frontier.ask(t).Lease
		testkit.Must(t, r.askingMeanwhile(func() error { return r.Expose(testkit.Context(t), control.Exposure{Backend: b.id, Serial: 1}) }))
		if waited := time.Since(asked); waited < lease {
			t.Errorf("it was granted %s into a lease of %s without Hold", waited, lease)
		}
		testkit.Must(t, r.Expose(testkit.Context(t), control.Exposure{Backend: b.id, Serial: 2}))
		testkit.Must(t, r.EndExposure(testkit.Context(t), control.Exposure{Backend: b.id, Serial: 1}))
		r.staysFor(200*time.Millisecond, "one of two is open", holds)
		testkit.Must(t, r.EndExposure(testkit.Context(t), control.Exposure{Backend: b.id, Serial: 2}))
		r.awaitSync()

		// A request that its own end has overtaken opens nothing.
		if !outlasts(t, func(ctx context.Context) error { return r.Expose(ctx, control.Exposure{Backend: b.id, Serial: 2}) }) || r.frontier.ask(t).Hold {
			t.Error("an exposure was opened after its end")
		}

		testkit.Must(t, r.askingMeanwhile(func() error { return r.Expose(testkit.Context(t), control.Exposure{Backend: b.id, Serial: 3}) }))
		testkit.Must(t, syscall.Kill(r.PrimaryNode(t).AgentPID, syscall.SIGUSR2))
		testkit.Eventually(t, "the agent has restarted", func() error {
			if _, err := r.frontier.try(); err == nil {
				return fmt.Errorf("the old one answers")
			}
			return nil
		})
		r.Healthy(t)
		r.frontier = r.dialFrontier(t)
		r.staysFor(300*time.Millisecond, "the last agent has granted one", holds)
		b.Close(testkit.Context(t))
		r.awaitSync()
	})
}

// A timeout that fires just as a commit begins would cut its wait short.
func TestTheMarkerLiftsTheTimeouts(t *testing.T) {
	t.Parallel()
	b := startSolo(t, 15, 10).backend(t)
	b.run(t, "begin; create table t (token text); set local statement_timeout = '1h'; set local lock_timeout = '1h'")
	b.mark(t, "x")
	if n := count(t, b.Conn, "select count(*) from pg_settings where name in ('statement_timeout', 'lock_timeout') and setting = '0'"); n != 2 {
		t.Errorf("%d of the two are off", n)
	}
}

func TestCommitsWaitForAsLongAsAStatementSends(t *testing.T) {
	onEachEngine(t, nil, func(t *testing.T, r *modeRig) {
		go r.reportTraffic()
		sender, writer := r.backend(), r.backend()
		writer.run(t, "create table t (token text)")
		earlier, e := r.permit(), control.Exposure{Backend: sender.id, Serial: 1, Sends: true}
		testkit.Must(t, r.Expose(testkit.Context(t), e))
		if !writer.markAsync(t, "x", earlier.AsyncBelow) {
			t.Error("a permit from before still holds")
		}
		writer.run(t, "commit")
		r.staysFor(500*time.Millisecond, "a statement sends", func(f control.Frontier) bool { return f.AsyncBelow == 0 })
		testkit.Must(t, r.EndExposure(testkit.Context(t), e))
		r.permit()
	})
}

func TestStatementsThatSendAndThoseThatSkipTheStandbysTakeTurns(t *testing.T) {
	onEachEngine(t, testkit.Patient, func(t *testing.T, r *modeRig) {
		sender := control.Exposure{Backend: r.backend().id, Serial: 1, Sends: true}
		writer := control.Exposure{Backend: r.backend().id, Serial: 2, Skips: control.Seen}
		later := control.Exposure{Backend: r.backend().id, Serial: 3, Sends: true, SendsUnseen: true}
		waits := func(e control.Exposure, what string) {
			if !outlasts(t, func(ctx context.Context) error { return r.Expose(ctx, e) }) {
				t.Fatalf("%s has not waited", what)
			}
		}
		granted := func(e control.Exposure) {
			testkit.Must(t, r.askingMeanwhile(func() error { return r.Expose(testkit.Context(t), e) }))
		}
		granted(sender)
		waits(writer, "a writer beside a sender")
		waits(later, "a sender behind that writer")
		own := control.Exposure{Backend: sender.Backend, Serial: 4, Skips: control.Seen}
		granted(own)
		for _, e := range []control.Exposure{own, sender} {
			testkit.Must(t, r.EndExposure(testkit.Context(t), e))
		}
		granted(writer)
		waits(later, "a sender beside a writer")
		testkit.Must(t, r.EndExposure(testkit.Context(t), writer))
		granted(later)
		granted(control.Exposure{Backend: writer.Backend, Serial: 5, Skips: control.Unseen})
	})
}

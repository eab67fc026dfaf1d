package control_test

import (
	"testing"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/tools/local"
	"holdfast/internal/tools/testkit"
)

// askingMeanwhile asks for the frontier, as a proxy does, until the call has returned.
func (r *modeRig) askingMeanwhile(call func() error) (err error) {
	done := make(chan error, 1)
	go func() { done <- call() }()
	r.frontier.await(r.t, "the call returns", func(control.Frontier) bool { return len(done) > 0 })
	return <-done
}

// Its clock may have stopped, so that it would still take its leave not to hold for good.
func TestNothingUnsafeIsShownWhileASilentProxyHasBackends(t *testing.T) {
	t.Parallel()
	c := testkit.StartCluster(t, local.Options{Engine: "builtin", Proxies: testkit.None})
	c.Healthy(t)
	r := newModeRig(t, clientConfig(t, c))
	r.Cluster = c
	withLeave := func() (*modeRig, backend) {
		silent := newModeRig(t, clientConfig(t, c))
		silent.Cluster = c
		b := silent.backend()
		silent.awaitSync()
		return silent, b
	}
	lost := func(b backend, what string) {
		t.Helper()
		if b.Ping(testkit.Context(t)) == nil {
			t.Fatalf("%s, and the silent proxy has its backend", what)
		}
	}

	_, b := withLeave()
	exposure := control.Exposure{Backend: r.backend().id, Serial: 1}
	testkit.Must(t, r.askingMeanwhile(func() error { return r.Expose(testkit.Context(t), exposure) }))
	lost(b, "a statement may cut a wait short")
	testkit.Must(t, r.EndExposure(testkit.Context(t), exposure))

	silent, b := withLeave()
	go r.reportTraffic()
	lease := r.frontier.await(t, "replies are held", func(f control.Frontier) bool { return f.Hold }).Lease
	r.staysFor(max(2*lease, time.Second), "a proxy has not heard of that", func(f control.Frontier) bool { return f.AsyncBelow == 0 })
	silent.stop()
	r.permit()
	lost(b, "commits skip the standbys")
}

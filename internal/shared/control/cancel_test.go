package control_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"path"
	"testing"
	"time"

	"holdfast/internal/shared/control"
	"holdfast/internal/tools/testkit"
)

func TestACancelThatAnAgentReadsLateSparesLaterRequests(t *testing.T) {
	t.Parallel()
	const patience = 500 * time.Millisecond // an agent's for a proxy
	h := startSolo(t, 15, 10)
	p, sent := startStandIn(t, h.cfg, "p"), make(chan time.Time, 1)
	ctx, giveUp := context.WithCancel(testkit.Context(t))
	defer giveUp()
	h.before.Store(new(func(r *http.Request) {
		if path.Base(r.URL.Path) == control.PathBroadcast && ctx.Err() == nil {
			body, _ := io.ReadAll(r.Body) // the agent would refuse a part
			r.Body = io.NopCloser(bytes.NewReader(body))
			giveUp()
			sent <- time.Now()
			time.Sleep(patience) // the agent's pause, which may be any longer
		}
	}))
	_ = p.BroadcastCancel(ctx, control.CancelKey{PID: 1, Secret: 2}) // it gives up
	if late := testkit.Receive(t, p.cancels).by.Sub(testkit.Receive(t, sent)); late > patience {
		t.Errorf("it may hit what began %v after it was sent", late)
	}
}

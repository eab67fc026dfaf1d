package agent

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"holdfast/internal/shared/cluster"
	"holdfast/internal/shared/control"
)

func TestAddOutwaitsAnEtcdThatIsTakingInAMember(t *testing.T) {
	identity, err := control.NewIdentity("0123456789abcdef")
	if err != nil {
		t.Fatal(err)
	}
	var asked atomic.Bool
	answer := func(context.Context, request) (cluster.Record, error) {
		if !asked.Swap(true) {
			return cluster.Record{}, errors.New("etcd: context deadline exceeded")
		}
		return cluster.Record{Voters: []string{"db2"}}, nil
	}
	mux := http.NewServeMux()
	handle(mux, readmitPath, answer)
	handle(mux, recordPath, answer)
	agent := httptest.NewUnstartedServer(mux)
	agent.TLS = identity.ServerTLS()
	agent.StartTLS()
	defer agent.Close()
	if err := newClient([]string{agent.Listener.Addr().String()}, identity, nil).Add(t.Context(), "db2"); err != nil {
		t.Error(err)
	}
}

package server

import (
	"context"
	"errors"
	"testing"

	"holdfast/internal/shared/control"
)

// promoted is a node whose epoch never opens, and whose WAL has every marker.
type promoted struct {
	Host
	Database
	searches int
}

func (*promoted) State() (State, <-chan struct{})                   { return State{Epoch: 1, Opening: 2}, nil }
func (*promoted) LocalBarrier(context.Context) (control.LSN, error) { return 9, nil }

func (p *promoted) Search(context.Context, control.Search) (control.Found, error) {
	p.searches++
	return control.Found{Committed: []bool{true}}, nil
}

func TestAnEarlyVerdictDoesNotLeaveAnEpochThatNeverOpens(t *testing.T) {
	node := &promoted{}
	s := New(Config{Node: "b", Host: node, Database: node})
	s.early.Store(s.newEarlyEvidence(t.Context(), 2))
	doubt := control.Doubt{Backend: control.Backend{Node: "a", Epoch: 1}, Token: "token", From: control.Position{Epoch: 1, LSN: 5}}
	if outcomes, err := s.resolveAll(t.Context(), []control.Doubt{doubt}); !errors.Is(err, control.ErrNotServing) || node.searches != 1 {
		t.Errorf("after %d searches it gave %+v, %v", node.searches, outcomes, err)
	}
}

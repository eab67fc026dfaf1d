package server

import (
	"testing"

	"holdfast/internal/shared/control"
)

func TestADrainWaitsForTheProxiesOfTheLastAgent(t *testing.T) {
	f := &fleet{drain: 1, members: map[string]*member{}, inherited: roster{"id": {"proxy1", []control.Backend{{PID: 1}}}}}
	if f.drained() {
		t.Error("drained before the proxy has called")
	}
	m := f.member("id")
	if f.takeRoster(t.Context(), false); f.drained() {
		t.Error("drained when it has called, but not reported")
	}
	if m.lose(); !f.drained() {
		t.Error("not drained once it is given up")
	}
}

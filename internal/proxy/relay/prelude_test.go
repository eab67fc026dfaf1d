package relay

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"holdfast/internal/proxy/relay/bounded"
	"holdfast/internal/shared/wire"
)

func TestSwitchingSettingsDoesNotAllocate(t *testing.T) {
	const sessions, own = 500, 8
	m := newTreadmill(t, sessions, hotRequests["prepared"])
	for i, s := range m.sessions {
		for n := range own {
			s.settings.Set(fmt.Sprint("own", n), fmt.Sprint(i))
			s.settings.Set(fmt.Sprint("app.s", n), fmt.Sprint(i))
		}
		s.eager.Outdate()
	}
	m.round()
	before := m.relay.counters.SettingsApplied
	m.round()
	if applied := m.relay.counters.SettingsApplied - before; applied != sessions*own {
		t.Errorf("%d settings were sent, want %d: all that differ, but for the custom ones, which a replica is spared", applied, sessions*own)
	}
	if perRequest := testing.AllocsPerRun(20, m.round) / sessions; perRequest > 0.05 {
		t.Errorf("%.2f allocations for each request", perRequest)
	}
}

func TestConstantsForCustomSettingsNeedNoBackend(t *testing.T) {
	m := newTreadmill(t, 1, hotRequests["simple"])
	s, link := m.sessions[0], m.links[0]
	link.out = nil
	s.Receive(encode(&pgproto3.Query{String: "set app.a = 'x'; set app.b to 2"}))
	done := wire.AppendText(nil, wire.CommandComplete, "SET")
	if want := wire.AppendReady(bytes.Repeat(done, 2), wire.Idle); !bytes.Equal(link.out, want) {
		t.Errorf("got %q before any server ran, want %q", link.out, want)
	}
	if a, _ := s.settings.Get("app.a"); a != "x" || s.settings.Len() != 2 {
		t.Errorf("app.a is %q, among %d settings", a, s.settings.Len())
	}
}

func TestRememberKeepsToItsLimit(t *testing.T) {
	const limit = 10
	cache := map[int]int{}
	for key := range 3 * limit {
		bounded.Put(cache, limit, key, 0)
		if bounded.Put(cache, limit, key, key+1); cache[key] != key+1 || len(cache) != min(key+1, limit) {
			t.Fatalf("after key %d the cache is %v", key, cache)
		}
	}
}

func TestSettingsThatKeepChangingAreSetOnlyForTheRead(t *testing.T) {
	const sessions = 500
	m := newTreadmill(t, sessions, hotRequests["prepared"])
	holding := func(value func(session int) int) (backends int) {
		for i, s := range m.sessions {
			s.settings.Set("work_mem", fmt.Sprint(value(i)))
			s.eager.Outdate()
		}
		m.round()
		m.round()
		for _, b := range m.relay.backends {
			backends += b.settings.Len()
		}
		return backends
	}
	if n := holding(func(session int) int { return session }); n != 0 {
		t.Errorf("%d backends were left with a value, though each session has another", n)
	}
	if n := holding(func(int) int { return 1 }); n == 0 {
		t.Error("no backend kept the value that all sessions have")
	}
}

package relay

import "testing"

func TestPromisesHoldWhileReadsAreGroupedByTenant(t *testing.T) {
	simulate(t, true, func(apps []*application) {
		for i, a := range apps {
			if a.session != nil {
				a.session.class.manyTenants, a.session.eager.schemas = true, uint32(i)
			}
		}
	})
}

// groupedReads runs rounds of reads, and returns the shares of them that ran on a backend
// of their tenant's group, and that were stacked.
func groupedReads(t *testing.T, tenants int) (atHome, stacked float64) {
	const sessions, rounds = 200, 20
	m := newTreadmill(t, sessions, hotRequests["prepared"])
	for i, s := range m.sessions {
		s.class.manyTenants, s.eagerSettings().schemas = true, uint32(i%tenants)
	}
	m.relay.cfg.ReplicaReads = false // the primary has the backends
	before := m.relay.counters.Stacked
	m.afterTurn = func() {
		for _, b := range m.relay.backends {
			for _, s := range b.users {
				if mask := b.pool.groupMask(); mask >= 3 && s.inGroup(b.group(), mask) {
					atHome++
				}
			}
		}
	}
	for range rounds {
		m.random.Shuffle(sessions, func(i, j int) { m.sessions[i], m.sessions[j] = m.sessions[j], m.sessions[i] })
		m.round()
	}
	return atHome / (sessions * rounds), float64(m.relay.counters.Stacked-before) / (sessions * rounds)
}

// With four groups or more, chance would give a quarter at most.
func TestReadsGoToABackendOfTheirTenantsGroup(t *testing.T) {
	if atHome, stacked := groupedReads(t, 200); atHome < 0.6 || stacked < 0.8 {
		t.Errorf("%.0f%% of reads did, and %.0f%% were stacked", 100*atHome, 100*stacked)
	}
}

func TestOneBusyTenantFillsOtherGroupsBackends(t *testing.T) {
	if _, stacked := groupedReads(t, 1); stacked < 0.9 {
		t.Errorf("%.0f%% of reads were stacked", 100*stacked)
	}
}

// A read that is brought forward and then not taken would begin the next stack, again and again.
func TestGroupingLeavesTheOldestReadAtTheHead(t *testing.T) {
	m := newTreadmill(t, 300, hotRequests["prepared"])
	m.relay.cfg.ReplicaReads = false
	for i, s := range m.sessions {
		s.class.manyTenants, s.eagerSettings().schemas = true, m.random.Uint32()
		if m.now += 1000; i%5 == 4 {
			s.effectsOf(s.statements.Get([]byte("w"))).Cost = maxCost
			s.Receive(hotRequests["write"])
		} else {
			s.Receive(hotRequests["prepared"])
		}
	}
	p := m.sessions[0].class.pool(m.view.Primary)
	idle, lane := p.idle, &p.lanes[normalLane]
	for _, b := range idle { // they come free one at a time
		p.idle = []*Backend{b}
		m.relay.serve(p)
		for i := range lane.len() {
			if lane.at(i).s.w.place < lane.front().s.w.place {
				t.Fatalf("read %d of the queue is older than its head", i)
			}
		}
	}
	if p.slow == 0 {
		t.Fatal("no slow request had its turn")
	}
}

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

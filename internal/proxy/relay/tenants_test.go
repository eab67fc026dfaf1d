package relay

import (
	"fmt"
	"testing"
	"time"
)

func TestTenantsThatTakeTurnsKeepABackendEach(t *testing.T) {
	w := newSimulation(t, 1, 4)
	w.relay.cfg.ReplicaReads = false
	writers := w.newCrowd("u", insertRow, 20)
	writers.perTurn = 20
	w.play(time.Second, writers) // which opens the backends
	w.play(time.Second / 10)
	var tenants []simpleClient
	for i := range 3 {
		c := w.newClient()
		c.s.settings.Set("search_path", fmt.Sprint("tenant", i))
		c.s.eager.Outdate()
		c.s.eagerSettings().Schemas = uint32(1 + i) // the model's catalog has no schemas
		tenants = append(tenants, c)
	}
	for round := range 5 {
		before := w.relay.counters.SettingsApplied
		for _, c := range tenants {
			c.query(readCount)
		}
		w.want(fmt.Sprint("settings are sent in round ", round), w.relay.counters.SettingsApplied > before, round == 0)
	}
}

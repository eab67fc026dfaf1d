package mutants

import "testing"

func TestEachRuleForChangeStreamsHasItsMutant(t *testing.T) {
	const byEngine, byStreams = "./internal/agent/postgres TestACopyIsKept", "./test/streams "
	tryMutants(t, []mutation{
		{"agent/postgres/slots/consumers.go", "if need == 0 {", "if need >= 0 {", byStreams + "TestConsumersGetEveryCommit"},
		{"agent/postgres/slots/consumers.go", "flushed[slot] < max(c.due, 1)", "slot == noStandby", byStreams + "TestConsumersGetEveryCommit"},
		{"agent/postgres/slots/consumers.go", "\t\terr := k.host.Barrier(ctx)\n", "\t\tvar err error\n", byEngine},
		{"agent/postgres/slots/consumers.go", "where failover and", "where false and", byEngine},
		{"agent/postgres/slots/marks.go", "slices.Contains(inherited, slot)", "inherited != nil", byEngine},
		{"agent/postgres/slots/space.go", "if r.limit() > 0 {", "if false {", "./internal/agent/postgres TestAnAbandonedSlot"},
		{"proxy/backend.go", "reached != node.Name", `reached == ""`, "./test/kubernetes TestAProxyRefusesAServer"},
	})
}

package mutants

import "testing"

func TestEachRuleForASlowReplaysTablesHasItsMutant(t *testing.T) {
	const rules, bySlowReplay = "proxy/relay/locks.go", "./test/faults TestASlowReplayKeepsOnlyItsOwnTables/pg18"
	tryMutants(t, []mutation{
		{rules, "on.Query().DependsOn(&kept) ||", "kept.All ||", bySlowReplay},
		{"shared/control/pgservices/neighbours.go", "&& $1`", "&& $1 and false`", bySlowReplay},
		{"shared/control/server/gate.go", "whole || slices.Contains(g.named, proxy)", "true", "./internal/shared/control/server TestANarrowedGate"},
	})
}

package mutants

import "testing"

func TestEachRuleForASlowReplaysTablesHasItsMutant(t *testing.T) {
	const rules, bySlowReplay = "relay/replaytables.go", "./test/faults TestASlowReplayKeepsOnlyItsOwnTables/pg18"
	tryMutants(t, []mutation{
		{rules, "on.query.DependsOn(&kept) ||", "kept.All ||", bySlowReplay},
		{"control/pgservices/neighbours.go", "&& $1`", "&& $1 and false`", bySlowReplay},
		{"control/server/gate.go", "whole || slices.Contains(g.named, proxy)", "true", "./internal/control/server TestANarrowedGate"},
	})
}

package mutants

import "testing"

func TestEachRuleForReadsInBlocksHasItsMutant(t *testing.T) {
	const (
		rules, delegate, analysis = "proxy/relay/blockreads.go", "proxy/relay/delegate.go", "shared/effects/locked.go"

		bySimulation = "./internal/proxy/relay/simulation TestPromisesHoldWhenReplicasAnswerReadsInBlocks"
		byServers    = "./test/protocol TestReplicasAnswerReadsWithinBlocks/pg18/"
		byAnalysis   = "./internal/shared/effects TestWhichTablesAReadLocks"
	)
	tryMutants(t, []mutation{
		{rules, "!slices.Contains(reads.locked, table) })", "false })", bySimulation},
		{rules, "!effects.ProvenRead(st) || ", "", bySimulation},
		{rules, "w.snapshot || ", "", byServers + "snapshots"},
		{rules, " && !relativeTime.Match(bind.Rest)", "", byServers + "time"},
		{rules, "db.changes == s.w.reads.changes && ", "", byServers + "names"},
		{rules, "min(d, limit/200)", "d", byServers + "timeouts"},
		{rules, "s.mayHaveOwnObjects() || ", "", byServers + "names"},
		{delegate, "s.w.reads.delegate == nil || s.primaryShowsEnough()", "true", "./internal/proxy/relay/simulation TestABlockSeesOnThePrimary"},
		{"proxy/relay/proof/visible.go", "floor: s.floor,", "floor: 1,", bySimulation},
		{delegate, " settings: s.settings.Clone(), eager: *s.eagerSettings(),", "", byServers + "replies"},
		{delegate, "own.w == nil && !isWholeResult(d.reply) || ", "", byServers + "replies"},
		{delegate, ", delegated: read.bind", "", byServers + "replies"},
		{analysis, " && !w.leadsToTables", "", byAnalysis},
		{analysis, " && s.Flags == 0", "", byAnalysis},
		{analysis, "if !w.cteReads[n] {", "if true {", byAnalysis},
	})
}

package mutants

import "testing"

func TestEachRuleForReadsInBlocksHasItsMutant(t *testing.T) {
	const (
		rules, delegate, analysis = "proxy/relay/blockreads.go", "proxy/relay/delegate.go", "shared/effects/locked.go"
		block, request, errand    = "proxy/relay/blockread/block.go", "proxy/relay/blockread/request.go", "proxy/relay/blockread/errand.go"

		bySimulation = "./internal/proxy/relay/simulation TestPromisesHoldWhenReplicasAnswerReadsInBlocks"
		byServers    = "./test/protocol TestReplicasAnswerReadsWithinBlocks/pg18/"
		byAnalysis   = "./internal/shared/effects TestWhichTablesAReadLocks"
	)
	tryMutants(t, []mutation{
		{block, "!slices.Contains(reads.locked, table) })", "false })", bySimulation},
		{block, "!effects.ProvenRead(st) || ", "", bySimulation},
		{rules, "w.snapshot || w.OpenedBy().Effects.Isolation == effects.Snapshot || ", "", byServers + "snapshots"},
		{request, "!sqltext.MentionsNow(bind.Rest)", "!sqltext.MentionsNow(nil)", byServers + "time"},
		{block, "changes == reads.changes && ", "", byServers + "names"},
		{block, "min(d, limit/200)", "d", byServers + "timeouts"},
		{rules, "s.mayHaveOwnObjects() || ", "", byServers + "names"},
		{"proxy/relay/enter.go", "(w.delegate != nil || w.reads.Detached()) && !s.take(s.checkVisible()) || ", "", "./internal/proxy/relay/simulation TestABlockSeesOnThePrimary"},
		{"proxy/relay/proof/visible.go", "floor: s.floor,", "floor: 1,", bySimulation},
		{delegate, " settings: s.settings.Clone(), eager: *s.eagerSettings(),", "", byServers + "replies"},
		{"proxy/relay/recover.go", " || w.reads.OnlyLocked()", "", "./internal/proxy/relay/simulation TestABlockThatOnlyLocked"},
		{"proxy/relay/enter.go", "w.reads.Entered()", "", bySimulation},
		{"proxy/relay/replies.go", "msg = s.placeLockError(msg, blame.Position)", "", byServers + "errors"},
		{analysis, "checks != nil && ", "false && ", byAnalysis},
		{errand, "at == Done && !isWholeResult(e.reply) || ", "", byServers + "replies"},
		{delegate, ", Delegated: read.Bind", "", byServers + "replies"},
		{analysis, " && !w.needsItsBlock", "", byAnalysis},
		{analysis, " && s.Flags == 0", "", byAnalysis},
		{analysis, "if !w.cteReads[n] {", "if true {", byAnalysis},
	})
}

package relay

var protocolFates = []fated{
	{byItsParts, "Session: largeRead; work: token", ""},
	{safelyLost, "LargeRead: shape", "it chooses between servers that are both right"},
	{byItsParts, `Session: eager w; work: queuing cursor startPortal checkpoint txn attempt portals analyzed; Place: Client Script; Client: begin; Session: doom request; work: lost; attempt: flight; Set: unnamed;
		txn: placement awaited; attempt: routing train pipeline doubts proof quarantine reads judgement steering schema made tenure draws
		introspection lending restoration before ending marks displacement; txn: respite; ending: naming epilogue triggers holdings`, ""},
	{keptAsIs, "Session: key address encryption since startup settings told greeted unknown unheard; Doom: cause; Request: underWay partlyDone", ""},
	{summedUp, "Session: statements sequences", "State untold"},
	{summedUp, "Session: class", "Login"},
	{summedUp, "Session: inherited", "inherited"},
	{summedUp, "Session: readyAt", "idleSince"},
	{summedUp, "Session: toDrop; work: oversized", "cut"},
	{summedUp, "Session: client", "torn"},
	{endsIt, "Session: listening cursors pin unjudged", ""},
	{summedUp, "Session: locks; Doom: bereft", "doom"},
	{derived, "Session: r kept serial closed backend; work: index wait pumping since reserved", "they are the process's own"},
	{safelyLost, "Session: hub serves retakes", "only the proxy's own sessions have them, and those are not kept"},
	{safelyLost, "Session: seqHome privateBackend hiddenOn pinnedAt codeRuns", "they speak of backends that are gone"},
	{safelyLost, "Session: promptChecks migrating", "they choose among ways that are all right"},
	{keptAsIs, "work: blockAt; Loss: untold failedBefore; Place: skip; Client: status open inherited savepoint", ""},
	{summedUp, "Loss: cause", "lost"},
	{byItsParts, "work: reprieve", ""},
	{summedUp, "work: journal", "input restarts"},
	{summedUp, "work: out; Flight: asked", "owed reply"},
	{summedUp, "work: params; txn: initial", "standing parameters"},
	{summedUp, "Place: pos; Begin: Statement Effects; Script: active stopped msg next total; Unanswered: pos status block savepoint offered; ending: closedBy atCommit", "start live"},
	{derived, "Script: malformed query analyzer spans executed sets counted characters", "the Query is read again"},
	{summedUp, "Set: named; Portal: Statement Query Bind done Local fetched sent Replayed Delegated Values Plan; txn: basis", "restarts"},
	{safelyLost, "Loss: onlyRead; Client: amended", "they only spare a client the error of a lost transaction"},
	{summedUp, "attempt: started snapshot", "acted unmarked sentWhole drawn ran computed"},
	{summedUp, "txn: forgotDraws", "forgotDraws"},
	{summedUp, "attempt: flags delta", "doom doomIfCommitted made mayMake drawn"},
	{summedUp, "ending: commit erred refused", "doubt marked proven uncovered locking replied"},
	{derived, "txn: loginDenials", "a successor counts its own runs"},
	{safelyLost, "txn: values hadError answeredTo firstJudged", "they serve a replay"},
	{safelyLost, `work: sawRow; Pipeline: completed; Naming: owed named; risks: flags Risk; marks: warned rebegun supplied executing checking changedShape; attempt:
		passed cutShort backendBlock backendStatus own query unusual executed snapshotTaken
		rewritten shift; Flight: pending open implicit drain copying; ending: refusal unfollowed paramsFixed ownedSequences; Epilogue: stage retries rollbacks resync;
		Triggers: queryText fired noticed`, "they steer a run that is over"},
	{derived, "signedToken: number text", "it is a copy of the commit's"},
	{safelyLost, "routing: sharesSync", "it steers a run that is over"},
	{summedUp, "ending: discarded", "State"},
	{summedUp, "Triggers: notices", "replied"},
}

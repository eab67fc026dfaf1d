package relay

// What becomes of each field of a session when its worker dies. A move in an upgrade is the same, for a session that has no work.
// Declare a new field here, and ask first what its client could notice if a successor began with the zero value.

type fate uint8

const (
	keptAsIs   fate = iota // the successor has the same value; TestKeptFieldsSurvive needs a scene in which it is set
	summedUp               // the checkpoint has what a successor needs of it, in the fields of Inherited that the note names
	derived                // the successor makes its own
	safelyLost             // the note says why no client is misled
	endsIt                 // a session that has it does not move, and gets 08006 at a death
	byItsParts             // a struct, whose fields are declared
)

// The fields are given as "type: name name; type: name".
var fates = []struct {
	fate         fate
	fields, note string
}{
	{byItsParts, `Session: preamble eager seen w; work: queuing cursor startPortal checkpoint txn attempt portals analyzed;
		queuing: waits arrivals; arrivals: latest; waits: waited earlier; cursor: script; portals: unnamed; txn: placing awaited live; placing: needs;
		attempt: routing train pipeline doubts proof quarantine reads judgement steering schema made tenure draws introspection lending restoration before ending marks displacement; txn: respite;
		tenure: dependencies comparison; dependencies: stored; introspection: tallying; ending: triggers holdings; leftBehind: copies text; freeText: watch mirror; txn: madeEarlier`, ""},

	// Between transactions.
	{keptAsIs, "Session: key address since startup settings told greeted unknown unheard doom midRequest partlyDone", ""},
	{summedUp, "Session: statements sequences", "State untold"},
	{summedUp, "Session: class", "Login"},
	{summedUp, "Session: inherited", "inherited"},
	{summedUp, "Session: readyAt", "idleSince"},
	{summedUp, "Session: toDrop; work: oversized", "cut"},
	{summedUp, "Session: client", "torn"},
	{summedUp, "seen: upTo reign", "seen primary"},
	{endsIt, "Session: listening cursors pin unjudged", ""},
	{summedUp, "Session: locks bereft", "doom"},
	{derived, "Session: r kept serial closed backend; work: index wait pumping since due reserved", "they are the process's own"},
	{derived, "Session: floor", "the successor's ticket is later than any of its commits"},
	{derived, "eagerSettings: Settings analyzer idleTimeout context planned storing aspects agreed schemas isolation; analysis: analyzer text query", "caches"},
	{safelyLost, "Session: hub serves retakes", "only the proxy's own sessions have them, and those are not kept"},
	{safelyLost, "Session: seqHome privateBackend hiddenOn pinnedAt codeRuns compilesAnew", "they speak of backends that are gone"},
	{safelyLost, "Session: hasTempSchema", "it is shown none, as on any other backend; a temporary object is a pin"},
	{safelyLost, "Session: place largeShape reader promptChecks migrating pinnedBefore; work: singly", "they choose among ways that are all right"},
	{summedUp, "preamble: waited waiting whole; waits: request upTo; waited: total queued", "waitingSince"},
	{summedUp, "arrivals: earlier request behind since until; batch: at size; Session: heldAt", "waitingSince backlog"},

	// The conversation.
	{keptAsIs, "work: blockAt untold failedBefore; cursor: skip status block inherited savepoint", ""},
	{summedUp, "work: lost", "lost"},
	{byItsParts, "work: reprieve", ""},
	{safelyLost, "reprieve: until readyAt", "a successor times a lost block by the session's setting"},
	{summedUp, "work: began", "began"},
	{summedUp, "work: cancelOwed cancelSent", "cancelled"},
	{summedUp, "work: journal", "input restarts"},
	{summedUp, "work: out; txn: owed; attempt: asked", "owed reply"},
	{summedUp, "work: params; txn: initial", "standing parameters"},
	{summedUp, `cursor: pos begin beginFx; script: active stopped msg next total; unanswered: pos status block savepoint offered;
		train: joined; ending: closedBy atCommit`, "start live"},
	{derived, "script: malformed query analyzer spans sets counted characters", "the Query is read again"},
	{summedUp, "portals: named; portal: st query bind done local fetched sent replayed delegated values plan; txn: basis", "restarts"},
	{safelyLost, "work: lostReads; cursor: options", "they only spare a client the error of a lost transaction"},

	// The transaction. A successor never replays one: it runs one again only if the client has seen none of it.
	{summedUp, "txn: acted unmarked sentWhole drawn; attempt: started snapshot; doubts: starts", "acted unmarked sentWhole drawn ran computed"},
	{summedUp, "madeNames: made mayMake; doubts: newList", "made mayMake"},
	{summedUp, "mirror: channels read", "doom"},
	{summedUp, "txn: known", "State"},
	{summedUp, "txn: forgotDraws", "forgotDraws"},
	{summedUp, "attempt: flags delta blind opaque; judgement: relied check; leftBehind: read found cursor; freeText: found; doubts: unsettled late", "doom doomIfCommitted made mayMake drawn"},
	{summedUp, "ending: commit erred refused; routing: read; quarantine: released; draws: rowsSince", "doubt marked proven uncovered locking replied"},
	{summedUp, "schemaChange: changes untold besideWrites asked announcement publishing; draws: setsBack justSet", "debts"},
	{derived, "txn: recovered attempts cutShorts misfits loginDenials", "a successor counts its own runs"},
	{derived, `placing: likesFresh opener unstacked givenAll solo cursorUnfit misjudged distrust missed evicted;
		needs: unset noTemp path noPath startup modules spare noTempSchema; queuing: request alias servedFor; train: joinable;
		routing: surveyed stalled onlyReads short callsCode lone replica seat timed overran sentAt queued first shape`, "another run finds its backend by the same checks"},
	{safelyLost, "respite: owed; displacement: showsData signalled", "they steer a wait for a lock, which ends with its backend"},
	{safelyLost, `txn: values caughtUp hadError answeredTo listed firstJudged ran;
		tenure: showsLocks offersLocks xid xidState changesAtWrite sentAbove heldAbove inFlight takenSince atRisk inSavepoint mayBeFreed;
		dependencies: weakest sight tables restarting mayHold firstResting writesBefore suspended suspendedIn lastRowsOwed;
		freshStores: uses tables disguised copied; comparison: owesComparison comparisonRefresh hasGuard replayedNames`, "they serve a replay"},
	{safelyLost, `proof: fresh hopeful node replayed probe quorumAt unprovable schemaThen; quarantine: heldAt lastHold holdFor waitedBefore vouchedBy owesRound;
		draws: round heldFor showsNone late`, "they hold output back, and a successor sends it only with a verdict"},
	{safelyLost, `work: sawRow; pipeline: completed; risks: flags Risk; marks: warned rebegun executing checking changedShape;
		attempt: exposure sending passed pending ahead open implicit drain copying cutShort backendBlock backendStatus own query executed foreseen
			snapshotTaken borrower unreported toRevise rewritten shift;
		blockReads: locked over changes ranAt decided delegate; made: anything tables code; restoration: queried early putOff putOffAt used fetchedEarly;
		judgement: text refresh refreshFor stale searched hasCode mayCommit reliedRoom refreshAfter unchecked owesRefresh owesDomains behindLeaver refreshSince partSince refreshAfterLoss;
		steering: spelt anywhere becomes resets typed; introspection: lastQuery; tallying: flushFrom flushed tallied tally untallied; lending: census targets hiding signed permitted alteredIn;
		ending: refusal epilogue noticed retries rollbacks resync paramsFixed ownedSequences; triggers: defersQueryText`, "they steer a run that is over"},
	{safelyLost, `attempt: triggersMaySet cursorsMaySet; judgement: suspects; introspection: exposed;
		doubts: marked undone others asked fresh running foreign unnamed unnamedUnread unlisted altered spelt madeDeferrable; freeText: ran unasked;
		doubts: readsComputed; textWatch: owed lasting installs offered sown generator restore;
		leftBehind: statements asksMore redefines xactLocks unsure rewritten shown; copies: expected known unfinished within doubted messages;
		draws: unasked byCursors unanswered unreadable drew`, "they choose what is read back; as in a failover, flags and delta say what may have changed"},
	{summedUp, "ending: discarded", "State"},
	{summedUp, "triggers: defersNotices", "replied"},
}

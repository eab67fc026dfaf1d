package relay

var recoveryFates = []fated{
	{byItsParts, "txn: caughtUp listing; attempt: ahead resting; Tenure: dependencies comparison; dependencies: stored", ""},
	{byItsParts, "work: cancel; txn: history frozen; Frozen: live; History: made", ""},
	{summedUp, "Cancel: owed sent", "cancelled"},
	{summedUp, "Frozen: owed", "owed reply"},
	{summedUp, "Frozen: known", "State"},
	{summedUp, "History: acted unmarked sentWhole drawn", "acted unmarked sentWhole drawn"},
	{derived, "History: recovered attempts cutShorts misfits cancels", "a successor counts its own runs"},
	{safelyLost, "History: ran", "it serves a replay"},
	{summedUp, "MadeNames: Made MayMake", "made mayMake"},
	{safelyLost, `Ahead: requests; CatchUp: ticket; Listing: listed Trail; Resting: first writesBefore; Tenure: showsLocks offersLocks askedTime xid xidState changesAtWrite sentAbove heldAbove inFlight takenSince atRisk inSavepoint mayBeFreed;
		dependencies: weakest sight tables restarting mayHold suspended suspendedIn lastRowsOwed; freshStores: uses tables
		disguised copied; comparison: owesComparison comparisonRefresh hasGuard replayedNames`, "they serve a replay"},
}

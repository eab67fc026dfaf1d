package relay

var recoveryFates = []fated{
	{byItsParts, "txn: listing; attempt: resting; Tenure: dependencies comparison; dependencies: stored", ""},
	{summedUp, "MadeNames: Made MayMake", "made mayMake"},
	{safelyLost, `Listing: listed; Resting: first writesBefore; Tenure: showsLocks offersLocks xid xidState changesAtWrite sentAbove heldAbove inFlight takenSince atRisk inSavepoint mayBeFreed;
		dependencies: weakest sight tables restarting mayHold suspended suspendedIn lastRowsOwed; freshStores: uses tables
		disguised copied; comparison: owesComparison comparisonRefresh hasGuard replayedNames`, "they serve a replay"},
}

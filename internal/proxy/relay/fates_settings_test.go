package relay

var settingsFates = []fated{
	{byItsParts, "freeText: watch mirror; Session: user; Needs: Needs; attempt: sets; restoration: putBack; Doubts: soFar", ""},
	{derived, "Settings: Settings Analyzer IdleTimeout Context Planned Storing Aspects agreed Schemas Isolation", "caches"},
	{summedUp, "Doubts: starts", "acted unmarked sentWhole drawn ran computed"},
	{summedUp, "Doubts: newList; madeSoFar: made mayMake", "made mayMake"},
	{summedUp, "freeText: found; Doubts: unsettled late blind opaque", "doom doomIfCommitted made mayMake drawn"},
	{derived, "Needs: Unset NoTemp Path NoPath Kept Startup Modules Spare NoTempSchema likesFresh", "another run finds its backend by the same checks"},
	{safelyLost, "User: hasTempSchema saysTempFirst", "it is shown none, as on any other backend; a temporary object is a pin"},
	{safelyLost, "User: compilesAnew", "it speaks of backends that are gone"},
	{safelyLost, "User: pinnedBefore", "it chooses among ways that are all right"},
	{safelyLost, "User: leftTraces borrowsTypes", "no backend outlives the worker"},
	{safelyLost, "Doubts: foreseen hiding; Restoration: queried early putOff putOffAt; restoration: used fetchedEarly; Attempt: borrower unreported owesHash denied", "they steer a run that is over"},
	{safelyLost, `Doubts: marked undone others asked fresh running foreign unnamed unnamedUnread unlisted altered spelt searched madeDeferrable; freeText: ran unasked; Attempt: triggersMaySet cursorsMaySet;
		Doubts: readsComputed; madeSoFar: unasked asking; Watch: owed lasting seeds unsampled installs offered sowing sown generator restore`, "they choose what is read back; as in a failover, flags and delta say what may have changed"},
}

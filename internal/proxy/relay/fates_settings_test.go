package relay

var settingsFates = []fated{
	{byItsParts, "freeText: watch mirror; Session: user", ""},
	{derived, "eagerSettings: Settings analyzer idleTimeout context planned storing aspects agreed schemas isolation", "caches"},
	{summedUp, "doubts: starts", "acted unmarked sentWhole drawn ran computed"},
	{summedUp, "doubts: newList", "made mayMake"},
	{summedUp, "freeText: found; doubts: unsettled late", "doom doomIfCommitted made mayMake drawn"},
	{derived, "Needs: Unset NoTemp Path NoPath Startup Modules Spare NoTempSchema likesFresh", "another run finds its backend by the same checks"},
	{safelyLost, "User: hasTempSchema", "it is shown none, as on any other backend; a temporary object is a pin"},
	{safelyLost, "User: compilesAnew", "it speaks of backends that are gone"},
	{safelyLost, "User: pinnedBefore", "it chooses among ways that are all right"},
	{safelyLost, "restoration: queried early putOff putOffAt used fetchedEarly", "they steer a run that is over"},
	{safelyLost, `doubts: marked undone others asked fresh running foreign unnamed unnamedUnread unlisted altered spelt madeDeferrable; freeText: ran unasked;
		doubts: readsComputed; textWatch: owed lasting installs offered sown generator restore`, "they choose what is read back; as in a failover, flags and delta say what may have changed"},
}

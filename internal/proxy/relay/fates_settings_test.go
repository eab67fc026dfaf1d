package relay

var settingsFates = []fated{
	{byItsParts, "freeText: watch mirror", ""},
	{derived, "eagerSettings: Settings analyzer idleTimeout context planned storing aspects agreed schemas isolation", "caches"},
	{summedUp, "doubts: starts", "acted unmarked sentWhole drawn ran computed"},
	{summedUp, "doubts: newList", "made mayMake"},
	{summedUp, "freeText: found; doubts: unsettled late", "doom doomIfCommitted made mayMake drawn"},
	{derived, "needs: unset noTemp path noPath startup modules spare noTempSchema", "another run finds its backend by the same checks"},
	{safelyLost, "restoration: queried early putOff putOffAt used fetchedEarly", "they steer a run that is over"},
	{safelyLost, `doubts: marked undone others asked fresh running foreign unnamed unnamedUnread unlisted altered spelt madeDeferrable; freeText: ran unasked;
		doubts: readsComputed; textWatch: owed lasting installs offered sown generator restore`, "they choose what is read back; as in a failover, flags and delta say what may have changed"},
}

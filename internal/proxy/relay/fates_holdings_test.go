package relay

var holdingsFates = []fated{
	{byItsParts, "introspection: tallying; leftBehind: copies text", ""},
	{summedUp, "Mirror: channels read", "doom"},
	{summedUp, "leftBehind: read found cursor", "doom doomIfCommitted made mayMake drawn"},
	{safelyLost, "introspection: lastQuery; tallying: flushFrom flushed tallied tally untallied; lending: census targets signed permitted alteredIn", "they steer a run that is over"},
	{safelyLost, `introspection: exposed; leftBehind: statements asksMore redefines xactLocks unsure rewritten shown; copies: expected known unfinished within
		doubted messages`, "they choose what is read back; as in a failover, flags and delta say what may have changed"},
}

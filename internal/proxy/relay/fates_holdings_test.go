package relay

var holdingsFates = []fated{
	{byItsParts, "introspection: counters; lending: alters named; leftBehind: Account text output; Account: Copies", ""},
	{summedUp, "Mirror: channels read", "doom"},
	{summedUp, "Account: read found; leftBehind: cursor", "doom doomIfCommitted made mayMake drawn"},
	{safelyLost, "introspection: lastQuery; Gathered: flushFrom flushed tallied tally untallied; lending: census targets signed; SignOffTime: sentAt; Change: permitted alteredIn", "they steer a run that is over"},
	{safelyLost, `Account: statements asksMore redefines hidesLocks xactLocks codeNotifies unsure; Output: rewritten shown; Copies: expected known unfinished within
		doubted messages`, "they choose what is read back; as in a failover, flags and delta say what may have changed"},
}

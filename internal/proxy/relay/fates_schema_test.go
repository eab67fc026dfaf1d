package relay

var schemaFates = []fated{
	{byItsParts, "attempt: currvals toRevise; introspection: exposed", ""},
	{safelyLost, "Attempt: lent lentForSession unnamed; Unrevised: list from; Exposed: list", "they speak of a backend that is gone"},
	{derived, "analysis: analyzer text lexing query", "caches"},
	{safelyLost, "Reprieve: until readyAt", "a successor times a lost block by the session's setting"},
	{summedUp, "Attempt: relied check", "doom doomIfCommitted made mayMake drawn"},
	{summedUp, "Draws: rowsSince", "doubt marked proven uncovered locking replied"},
	{summedUp, "Change: changes untold besideWrites asked askedPlaces placed expected announcement publishing; Draws: setsBack justSet", "debts"},
	{safelyLost, "Draws: round heldFor showsNone late", "they hold output back, and a successor sends it only with a verdict"},
	{safelyLost, `Made: anything tables code; Attempt: text refresh refreshFor stale searched hasCode mayCommit reliedRoom refreshAfter unchecked
		putOff owesRefresh owesDomains behindLeaver refreshSince partSince refreshAfterLoss; Steering: spelt defined anywhere becomes resets ofTypes typed`, "they steer a run that is over"},
	{safelyLost, "Attempt: suspects; Draws: unasked byCursors unanswered unreadable drew", "they choose what is read back; as in a failover, flags and delta say what may have changed"},
}
